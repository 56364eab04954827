package carpool.spark.host

import java.util.concurrent.TimeoutException

import scala.concurrent.{Await, Promise}
import scala.concurrent.duration._

import org.apache.spark.scheduler.carpool.{PinnedCluster, Pins}

/** Puts one question to the executors of all the pod's nodes. */
private[spark] final class ExecutorPoll(podContext: HostContext) {
  import podContext.onLoop

  /** Blocks. True as soon as one says yes, and also if any fails to answer. */
  def mayAny(question: () => Boolean): Boolean = {
    val nodes = podContext.nodesWithExecutors.toIndexedSeq
    val sc = podContext.session.sparkContext
    val verdict = Promise[Boolean]()
    val pins = new Pins {
      override def priority: Int = -1
      override def node(task: Int): Int = nodes(task)
      override def cores(node: Int): Int = podContext.pool.spec.node(node).cores
      override def mayLaunch(task: Int): Boolean = true
      override def lost(task: Int, reason: String): Unit = verdict.trySuccess(true)
    }
    nodes.isEmpty || {
      val pinned = PinnedCluster.pin(sc, pins)
      val job = sc.submitJob(
        sc.parallelize(nodes, nodes.size),
        (_: Iterator[Int]) => question(),
        nodes.indices,
        (_, isYes: Boolean) => if (isYes) verdict.trySuccess(true),
        ()
      )
      job.onComplete(outcome => verdict.trySuccess(outcome.isFailure))
      try Await.result(verdict.future, 1.minute)
      catch { case _: TimeoutException => true }
      finally {
        job.cancel()
        pinned.close()
      }
    }
  }
}
