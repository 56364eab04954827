package org.apache.spark.sql.carpool

import org.apache.spark.SparkConf
import org.apache.spark.sql.SparkSession

object StaticSettings {

  /** The context's settings, with the static SQL settings that its first session was built with. */
  def of(session: SparkSession): SparkConf = session.sharedState.conf
}
