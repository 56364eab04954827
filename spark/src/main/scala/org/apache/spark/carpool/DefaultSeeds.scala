package org.apache.spark.carpool

import java.util.Random

import org.apache.spark.util.{SparkClassUtils, Utils}

/** The generators from which Spark's API draws a seed where its caller gives none. */
object DefaultSeeds {
  def ofRdds: Random = Utils.random

  def ofDataFrames: Random = SparkClassUtils.random
}
