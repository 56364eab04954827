package org.apache.spark.scheduler.carpool

import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.Future

import org.apache.spark.SparkEnv
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.scheduler.{ResultTask, Task}
import org.apache.spark.storage.BlockManagerMessages.RemoveBroadcast

/**
 * A job's task binary, carried by each of its tasks. That costs little in a [[TaskStream]]. Left to
 * itself, every executor asks the driver where the binary's broadcast is, and opens a connection to
 * fetch it from the driver or from any other executor, which may be paused. Spark still does that if
 * the binary is large.
 */
private final class InlineBinary(id: Long, bytes: Array[Byte]) extends Broadcast[Array[Byte]](id) {
  override protected def getValue(): Array[Byte] = bytes
  override protected def doUnpersist(blocking: Boolean): Unit = ()
  override protected def doDestroy(blocking: Boolean): Unit = ()
}

private object InlineBinary {

  /** A larger one would not be found in the task before. */
  private val MaxBytes = TaskStream.WindowBytes / 2

  private val binaryField = classOf[ResultTask[_, _]].getDeclaredField("taskBinary")
  binaryField.setAccessible(true)

  /** The ids of the broadcasts that no executor will fetch. */
  private val replaced = ConcurrentHashMap.newKeySet[Long]

  /** In the driver, for all the tasks of one job. */
  def putIn(tasks: Seq[Task[_]]): Unit = {
    val broadcast = binaryField.get(tasks.head).asInstanceOf[Broadcast[Array[Byte]]]
    if (broadcast.value.length <= MaxBytes) {
      val inline = new InlineBinary(broadcast.id, broadcast.value)
      tasks.foreach(binaryField.set(_, inline))
      replaced.add(broadcast.id)
    }
  }

  /** Spark would tell every executor of each such broadcast that it may delete it. */
  def removeQuietly(env: SparkEnv): Unit = BlockRequests.answerHere(env) {
    case RemoveBroadcast(id, true) if replaced.remove(id) =>
      Future.successful(Seq(env.blockManager.removeBroadcast(id, tellMaster = true)))
  }
}
