package org.apache.spark.scheduler.carpool

import java.nio.ByteBuffer

import org.apache.spark.{InternalAccumulator, TaskContext}
import org.apache.spark.executor.TaskMetrics
import org.apache.spark.util.LongAccumulator

/** What one input of a stage has measured. To a program's listeners, that input is a task. */
final class InputMetrics private (private val values: Array[Long]) {
  def encoded: Array[Byte] = {
    val bytes = ByteBuffer.allocate(InputMetrics.Bytes)
    values.foreach(bytes.putLong)
    bytes.array
  }

  /** @param isOutput whether the input's rows count as written */
  private[carpool] def addTo(metrics: TaskMetrics, isOutput: Boolean): Unit = {
    InputMetrics.countersOf(metrics).lazyZip(values).foreach((counter, value) => counter.add(value))
    val (rows, runMillis, cpuNanos) = InputMetrics.Counters.size match {
      case n => (values(n), values(n + 1), values(n + 2))
    }
    metrics.setExecutorRunTime(metrics.executorRunTime + runMillis)
    metrics.setExecutorCpuTime(metrics.executorCpuTime + cpuNanos)
    if (isOutput)
      metrics.outputMetrics.setRecordsWritten(metrics.outputMetrics.recordsWritten + rows)
  }
}

object InputMetrics {
  private val Counters = Seq(
    InternalAccumulator.input.RECORDS_READ,
    InternalAccumulator.input.BYTES_READ,
    InternalAccumulator.output.RECORDS_WRITTEN,
    InternalAccumulator.output.BYTES_WRITTEN,
    InternalAccumulator.MEMORY_BYTES_SPILLED,
    InternalAccumulator.DISK_BYTES_SPILLED
  )

  /** After the counters come the rows that the input gave, its time, and its CPU time. */
  val Bytes: Int = (Counters.size + 3) * java.lang.Long.BYTES

  /** For an input that was not measured by itself, but is known to have read so much. */
  def ofScan(rows: Long, bytes: Long, cpuNanos: Long): InputMetrics = new InputMetrics(
    Array(rows, bytes).padTo(Counters.size + 1, 0L) :+ cpuNanos / 1000000 :+ cpuNanos
  )

  def decode(bytes: Array[Byte]): InputMetrics = {
    val values = new Array[Long](Bytes / java.lang.Long.BYTES)
    ByteBuffer.wrap(bytes).asLongBuffer.get(values)
    new InputMetrics(values)
  }

  /**
   * Measures one input. A task's inputs share its counters, and Spark's writers set those rather than
   * add to them. So what the earlier inputs have counted is put aside meanwhile.
   */
  final class Meter(task: TaskContext) {
    private val counters = countersOf(task.taskMetrics())
    private val earlier = counters.map(_.sum)
    private val startNanos = System.nanoTime()
    counters.foreach(_.reset())

    def finish(rows: Long, cpuNanos: Long): InputMetrics = {
      val own = counters.map(_.sum)
      counters.lazyZip(earlier).foreach((counter, value) => counter.add(value))
      new InputMetrics(
        (own :+ rows :+ (System.nanoTime() - startNanos) / 1000000 :+ cpuNanos).toArray
      )
    }
  }

  private def countersOf(metrics: TaskMetrics): Seq[LongAccumulator] =
    Counters.map(metrics.nameToAccums(_).asInstanceOf[LongAccumulator])
}
