package org.apache.spark.scheduler.carpool

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, DataInputStream, DataOutputStream}
import java.io.{FilterInputStream, InputStream}
import java.nio.ByteBuffer

import scala.concurrent.Future
import scala.reflect.ClassTag

import com.github.luben.zstd.{ZstdInputStream, ZstdOutputStream}
import org.apache.spark.SparkConf
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.rpc.{RpcAddress, RpcEndpointRef, RpcTimeout}
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.LaunchTask
import org.apache.spark.util.SerializableBuffer

/**
 * An executor's endpoint, to which the driver sends all tasks as one compressed stream. Most of a task
 * and its code is what earlier ones had too, and on a full link the driver gets only a node's share.
 * Spark delivers messages in order, and ends an executor whose connection breaks. See
 * journal/driver-at-scale.md.
 */
private final class TaskStream(executor: RpcEndpointRef, conf: SparkConf)
    extends RpcEndpointRef(conf)
    with AutoCloseable {
  private val packed = new ByteArrayOutputStream
  private val stream =
    new DataOutputStream(new ZstdOutputStream(packed).setWindowLog(TaskStream.WindowLog))
  private var isClosed = false

  override def address: RpcAddress = executor.address
  override def name: String = executor.name
  override def toString: String = executor.toString

  override def ask[T: ClassTag](message: Any, timeout: RpcTimeout): Future[T] =
    executor.ask[T](message, timeout)

  override def send(message: Any): Unit = message match {
    case LaunchTask(task) => synchronized(if (!isClosed) executor.send(pack(task.value)))
    case other => executor.send(other)
  }

  private def pack(task: ByteBuffer): LaunchTask = {
    stream.writeInt(task.remaining)
    stream.write(JavaUtils.bufferToArray(task))
    stream.flush()
    try LaunchTask(new SerializableBuffer(ByteBuffer.wrap(packed.toByteArray)))
    finally packed.reset()
  }

  /** Frees the compressor, which takes over a megabyte outside the heap. */
  override def close(): Unit = synchronized {
    isClosed = true
    stream.close()
  }
}

private object TaskStream {
  private val WindowLog = 19

  /** How far back a task finds what it repeats. */
  val WindowBytes: Int = 1 << WindowLog

  /** The executor's side. Give it every task, in order. */
  final class Reader {
    private object arrived extends FilterInputStream(InputStream.nullInputStream) {
      def set(bytes: Array[Byte]): Unit = in = new ByteArrayInputStream(bytes)
    }

    private val stream = new DataInputStream(new ZstdInputStream(arrived).setContinuous(true))

    def unpack(task: LaunchTask): LaunchTask = {
      arrived.set(JavaUtils.bufferToArray(task.data.value))
      val plain = new Array[Byte](stream.readInt())
      stream.readFully(plain)
      LaunchTask(new SerializableBuffer(ByteBuffer.wrap(plain)))
    }
  }
}
