package carpool.spark.task

import org.apache.spark.sql.execution.SparkPlan

/** An operator whose code may have side effects, so its stage is never run only to take a sample. */
trait RunsExternalCode extends SparkPlan
