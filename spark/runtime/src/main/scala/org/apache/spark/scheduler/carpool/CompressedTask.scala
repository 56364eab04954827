package org.apache.spark.scheduler.carpool

import java.nio.ByteBuffer

import com.github.luben.zstd.Zstd
import org.apache.spark.SparkEnv
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.scheduler.TaskDescription

/**
 * A serialized task, compressed for the link. Most of a task is Java's descriptions of classes, and
 * the rest is a list of similar inputs. Deserializing this gives the task itself, so the executor
 * needs to know nothing of it.
 *
 * @param binary null if Spark is to fetch the job's task binary
 */
private final class CompressedTask(bytes: Array[Byte], length: Int, binary: InlineBinary)
    extends Serializable {
  def readResolve(): AnyRef = {
    if (binary != null) binary.install()
    CompressedTask.serializer.deserialize[AnyRef](
      ByteBuffer.wrap(Zstd.decompress(bytes, length)),
      Thread.currentThread.getContextClassLoader
    )
  }
}

private object CompressedTask {
  private val Level = 1

  private def serializer = SparkEnv.get.closureSerializer.newInstance()

  def in(task: TaskDescription, binary: Option[InlineBinary]): TaskDescription = {
    val plain = JavaUtils.bufferToArray(task.serializedTask)
    val compressed = new CompressedTask(Zstd.compress(plain, Level), plain.length, binary.orNull)
    new TaskDescription(
      task.taskId,
      task.attemptNumber,
      task.executorId,
      task.name,
      task.index,
      task.partitionId,
      task.artifacts,
      task.properties,
      task.cpus,
      task.resources,
      serializer.serialize(compressed)
    )
  }
}
