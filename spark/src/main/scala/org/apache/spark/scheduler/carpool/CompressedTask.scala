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
 */
private final class CompressedTask(bytes: Array[Byte], length: Int) extends Serializable {
  def readResolve(): AnyRef = CompressedTask.serializer.deserialize[AnyRef](
    ByteBuffer.wrap(Zstd.decompress(bytes, length)),
    Thread.currentThread.getContextClassLoader
  )
}

private object CompressedTask {
  private val Level = 1

  private def serializer = SparkEnv.get.closureSerializer.newInstance()

  def in(task: TaskDescription): TaskDescription = {
    val plain = JavaUtils.bufferToArray(task.serializedTask)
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
      serializer.serialize(new CompressedTask(Zstd.compress(plain, Level), plain.length))
    )
  }
}
