package carpool.spark.driver

import scala.collection.mutable

import org.apache.spark.scheduler.carpool.{KilledTask, PinnedCluster}
import org.slf4j.LoggerFactory

/**
 * Frees the cores of tasks that were killed and do not end. A kill only sets a flag, which a long
 * join or a function that loops never looks at. So the task's thread is interrupted next, and then
 * its executor is replaced. That waits for any other task there that must not be run again. One that
 * holds a jar's static fields stays until its program ends. Used on the pod's loop.
 */
private final class TaskReaper(podContext: PodContext, executors: ExecutorMonitor) {
  import TaskReaper._
  import podContext.{onLoop, pod}

  /** By task id. A node that is paused or cut off has had no chance to end its task. */
  private val ticksSinceKill = mutable.Map.empty[Long, Int].withDefaultValue(0)

  /** Call every [[HealthMonitor.TickMillis]], with the killed tasks of all the driver's pods. */
  def tick(killed: Seq[KilledTask]): Unit = {
    val ids = killed.map(_.id).toSet
    ticksSinceKill.filterInPlace((id, _) => ids(id))
    val heard = killed.filter { task =>
      podContext.nodes.exists(_.id == task.node) && pod.isReachable(task.node) &&
      executors.ailment(task.node).isEmpty
    }
    heard.foreach(task => ticksSinceKill(task.id) += 1)
    for (task <- heard if ticksSinceKill(task.id) == InterruptTicks) {
      podContext.background(task.interrupt())
    }
    val overdue = heard.filter(task => ticksSinceKill(task.id) >= ReplaceTicks)
    for (task <- overdue.distinctBy(_.executorId)) {
      podContext.background(task.replaceExecutor()).foreach { isEnded =>
        if (isEnded) {
          log.warn(s"The executor of ${pod.name(task.node)} is replaced: a killed task did not end")
          if (!pod.sharesAnExecutor && PinnedCluster.isResident(task.executorId))
            executors.expectReplacement(task.node)
        }
      }
    }
  }
}

private object TaskReaper {
  private val log = LoggerFactory.getLogger(classOf[TaskReaper])

  private val InterruptTicks = (5000 / HealthMonitor.TickMillis).toInt
  private val ReplaceTicks = (20000 / HealthMonitor.TickMillis).toInt
}
