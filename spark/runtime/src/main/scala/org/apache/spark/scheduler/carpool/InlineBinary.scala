package org.apache.spark.scheduler.carpool

import java.nio.ByteBuffer
import java.util.concurrent.{ConcurrentHashMap, TimeUnit}

import scala.concurrent.Future

import com.google.common.cache.{CacheBuilder, RemovalNotification}
import org.apache.spark.SparkEnv
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.scheduler.{ResultTask, Task}
import org.apache.spark.storage.{BroadcastBlockId, StorageLevel}
import org.apache.spark.storage.BlockManagerMessages.RemoveBroadcast
import org.apache.spark.util.io.ChunkedByteBuffer

/**
 * Delivers a job's task binary with the first task that each executor gets. Left to itself, every
 * executor asks the driver where the binary's broadcast is, and opens a connection to fetch it from
 * the driver or from any other executor, which may be paused. Spark still does that if the binary is
 * large, or has not arrived.
 *
 * Each executor keeps only the latest, so the driver need not tell them all when a job has ended.
 *
 * @param piece the broadcast's only piece, or null if an earlier task has brought it
 */
private final class InlineBinary(broadcastId: Long, piece: Array[Byte]) extends Serializable {
  import InlineBinary._

  def withoutPiece = new InlineBinary(broadcastId, null)

  /** In the executor, before the task runs. */
  def install(): Unit = {
    val (blocks, id) = (SparkEnv.get.blockManager, pieceOf(broadcastId))
    if (piece != null) {
      val bytes = new ChunkedByteBuffer(ByteBuffer.wrap(piece))
      blocks.putBytes[Any](id, bytes, StorageLevel.MEMORY_AND_DISK_SER, tellMaster = false)
      held.put(broadcastId, piece.length)
    } else {
      held.get(broadcastId, () => MaxBytes)
      // The first task was launched before this one, but on another thread.
      val endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(MaxWaitMillis)
      def isThere = blocks.memoryStore.contains(id) || blocks.diskStore.contains(id)
      while (!isThere && System.nanoTime() - endNanos < 0) Thread.sleep(1)
    }
  }
}

private object InlineBinary {

  /** Far less than one piece of a broadcast. Larger binaries would keep the driver's card busy. */
  private val MaxBytes = 128 << 10

  private val MaxWaitMillis = 1000L

  /** In an executor, the sizes of the binaries that it has. They are some hundreds. */
  private lazy val held = CacheBuilder.newBuilder
    .concurrencyLevel(1)
    .maximumWeight(32L * MaxBytes)
    .weigher[java.lang.Long, Integer]((_, bytes) => bytes)
    .removalListener { (gone: RemovalNotification[java.lang.Long, Integer]) =>
      if (gone.wasEvicted)
        SparkEnv.get.blockManager.removeBroadcast(gone.getKey, tellMaster = false)
    }
    .build[java.lang.Long, Integer]()

  /** In the driver, the ids of the broadcasts that go inline. */
  private val inlined = ConcurrentHashMap.newKeySet[Long]

  /** Spark would send every executor a message for each job, however few of them had its tasks. */
  def removeQuietly(env: SparkEnv): Unit = BlockRequests.answerHere(env) {
    case RemoveBroadcast(id, true) if inlined.remove(id) =>
      Future.successful(Seq(env.blockManager.removeBroadcast(id, tellMaster = true)))
  }

  private val binaryField = classOf[ResultTask[_, _]].getDeclaredField("taskBinary")
  binaryField.setAccessible(true)

  private def pieceOf(broadcastId: Long) = BroadcastBlockId(broadcastId, "piece0")

  /** In the driver. None if the binary is large. */
  def of(task: Task[_]): Option[InlineBinary] = {
    val broadcastId = binaryField.get(task).asInstanceOf[Broadcast[_]].id
    val (blocks, id) = (SparkEnv.get.blockManager, pieceOf(broadcastId))
    blocks.getLocalBytes(id).flatMap { data =>
      try
        Option.when(data.size <= MaxBytes) {
          inlined.add(broadcastId)
          new InlineBinary(broadcastId, JavaUtils.bufferToArray(data.toByteBuffer().duplicate()))
        }
      finally blocks.releaseLockAndDispose(id, data)
    }
  }
}
