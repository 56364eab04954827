package org.apache.spark.sql.execution.carpool

import org.apache.spark.SparkConf
import org.apache.spark.memory.{MemoryConsumer, TaskMemoryManager, UnifiedMemoryManager}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.joins.{HashedRelation, HashedRelationBroadcastMode}

/** Builds the hash tables of broadcast joins, whose classes are private to Spark. */
object JoinTables {

  /**
   * @param rows unsafe rows, each of which need only be valid until the next
   * @param beforeGrowth is told how many bytes the table is about to hold, and may throw
   */
  def build(rows: Iterator[InternalRow], mode: HashedRelationBroadcastMode)(
      beforeGrowth: Long => Unit
  ): AnyRef = {
    // The table outlives the task that builds it, so it cannot use that task's memory.
    val unlimited =
      new UnifiedMemoryManager(new SparkConf(false), Long.MaxValue, Long.MaxValue / 2, 1)
    val memory = new TaskMemoryManager(unlimited, 0) {
      override def acquireExecutionMemory(bytes: Long, consumer: MemoryConsumer): Long = {
        beforeGrowth(getMemoryConsumptionForThisTask + bytes)
        super.acquireExecutionMemory(bytes, consumer)
      }
    }
    HashedRelation(rows, mode.key, taskMemoryManager = memory, isNullAware = mode.isNullAware)
  }
}
