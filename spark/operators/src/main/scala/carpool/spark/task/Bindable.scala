package carpool.spark.task

import carpool.metadata.spec.StoredFile
import org.apache.spark.sql.execution.SparkPlan

/** An operator that names stored files. */
trait Bindable extends SparkPlan {

  /** Returns a copy that can read them. It runs no task. */
  def bind(source: StoredFile => BlockSource): SparkPlan
}
