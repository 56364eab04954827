package carpool.spark.host

import java.util.concurrent.TimeoutException

import scala.concurrent.{Await, Promise}
import scala.concurrent.duration._

import org.apache.spark.scheduler.carpool.{PinnedCluster, Pins}

/** Puts one question to the executors of the pod's nodes. */
private[spark] final class ExecutorPoll(podContext: HostContext) {
  import podContext.onLoop

  /** Blocks. True as soon as one says yes, and also if any fails to answer. */
  def mayAny(question: () => Boolean): Boolean =
    ask(podContext.nodesWithExecutors.toIndexedSeq, question, 1.minute).getOrElse(true)

  /** Whether one says yes. None if there is no such answer, and one has failed to answer. */
  private def ask(
      nodes: IndexedSeq[Int],
      question: () => Boolean,
      limit: FiniteDuration
  ): Option[Boolean] = {
    val sc = podContext.session.sparkContext
    val verdict = Promise[Option[Boolean]]()
    val pins = new Pins {
      override def priority: Int = -1
      override def node(task: Int): Int = nodes(task)
      override def cores(node: Int): Int = podContext.pool.spec.node(node).cores
      override def mayLaunch(task: Int): Boolean = true
      override def lost(task: Int, reason: String): Unit = verdict.trySuccess(None)
    }
    if (nodes.isEmpty) None
    else {
      val pinned = PinnedCluster.pin(sc, pins)
      val job = sc.submitJob(
        sc.parallelize(nodes, nodes.size),
        (_: Iterator[Int]) => question(),
        nodes.indices,
        (_, isYes: Boolean) => if (isYes) verdict.trySuccess(Some(true)),
        ()
      )
      job.onComplete(outcome => verdict.trySuccess(Option.when(outcome.isSuccess)(false)))
      try Await.result(verdict.future, limit)
      catch { case _: TimeoutException => None }
      finally {
        job.cancel()
        pinned.close()
      }
    }
  }
}
