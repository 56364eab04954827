package carpool.spark.task

import org.apache.spark.sql.execution.UnaryExecNode

/** An operator that passes on all of its child's columns, and is done with a row before it takes the next. */
trait StreamsRows extends UnaryExecNode
