package org.apache.spark.scheduler.carpool

import java.lang.ProcessBuilder.Redirect
import java.nio.file.{Files, Path}

import scala.concurrent.duration._
import scala.util.Try

import carpool.link.Threads
import carpool.shuffle.tasks.Reruns
import org.apache.spark.TaskContext
import org.apache.spark.executor.CoarseGrainedExecutorBackend
import org.apache.spark.rpc.RpcTimeout
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.{
  IsExecutorAlive,
  TaskThreadDump
}

/**
 * Keeps a task that may have side effects from running beside the one that replaces it. While it has
 * such tasks, the executor calls its driver every second. If no answer comes for
 * [[ExecutorLease.Length]], because the node is paused or cut off, a watchdog kills the executor and
 * the processes that it has started. Thread-safe.
 */
private final class ExecutorLease(backend: CoarseGrainedExecutorBackend, executorId: String) {
  import ExecutorLease._

  private var holders = 0
  private var isWatched = false

  /** When the latest call that the driver answered was made. */
  @volatile private var renewedAtNanos = System.nanoTime() - Length.toNanos

  /** It has a session of its own, so that it is not paused with the node's process group. */
  private lazy val watchdog: Process = {
    val executor = s"${ProcessHandle.current.pid}"
    val started =
      new ProcessBuilder("setsid", "/bin/sh", "-c", Watch, executor, s"${Length.toSeconds}")
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.INHERIT)
        .start()
    Threads.start("executor-lease", () => keepRenewing())
    started
  }

  def holdFor(task: TaskContext): Unit = {
    // The task may have reached this executor during a pause, and have been replaced since.
    if (System.nanoTime() - renewedAtNanos > Freshness.toNanos) catchUp()
    synchronized {
      if (!isWatched) tellWatchdog(isNeeded = true)
      holders += 1
    }
    task.addTaskCompletionListener[Unit](_ => synchronized(holders -= 1))
    task.killTaskIfInterrupted()
  }

  private def keepRenewing(): Unit = while (true) {
    Thread.sleep(RenewalInterval.toMillis)
    Try {
      if (synchronized(holders > 0)) renew()
      val isLost = isDaemonPaused
      synchronized(if (isWatched && !(isLost && holders > 0)) tellWatchdog(isNeeded = holders > 0))
    }
  }

  /** The driver gives up a node whose daemon is silent, even if its executor answers. */
  private def isDaemonPaused: Boolean = Try {
    val daemon = ProcessHandle.current.parent.get.pid
    Files
      .readAllLines(Path.of(s"/proc/$daemon/status"))
      .stream
      .anyMatch(_.matches("State:.*stop.*"))
  }.getOrElse(false)

  /** It does not ask the driver's scheduler, which may be far behind in a wide pod. */
  private def renew(): Unit = {
    val (askedAtNanos, driver) = (System.nanoTime(), backend.driver.get)
    backend.rpcEnv.setupEndpointRef(driver.address, driver.name)
    renewedAtNanos = askedAtNanos
  }

  private def catchUp(): Unit = {
    val askedAtNanos = System.nanoTime()
    if (!backend.driver.get.askSync[Boolean](IsExecutorAlive(executorId), Timeout))
      throw new IllegalStateException("the driver has given up this executor")
    // Its own answer comes after it has obeyed the driver's earlier orders to kill tasks.
    backend.self.askSync[Any](TaskThreadDump(-1), Timeout)
    renewedAtNanos = askedAtNanos
  }

  private def tellWatchdog(isNeeded: Boolean): Unit = {
    watchdog.getOutputStream.write(if (isNeeded) '+' else '-')
    watchdog.getOutputStream.flush()
    isWatched = isNeeded
  }
}

object ExecutorLease {

  /** It ends before the driver gives the executor's tasks to another. */
  private val Length = Reruns.LOST_AFTER_MILLIS.millis - 1.second

  private val RenewalInterval = 1.second
  private val Freshness = 3.seconds
  private val Timeout = new RpcTimeout(10.minutes, "an executor's lease")

  /**
   * After a `+` the next byte must come in time. `timeout` exits with 124 when the time is up, and
   * takes 0 for no limit. The input ends with the executor. The whole tree is listed before any of it
   * is killed, since an orphan gets another parent.
   */
  private val Watch =
    """limit=0
      |while beat=$(timeout "$limit" head -c 1); status=$?; [ -n "$beat" ]; do
      |  if [ "$beat" = + ]; then limit=$1; else limit=0; fi
      |done
      |[ "$status" = 124 ] || exit 0
      |tree() {
      |  [ "$1" != $$ ] || return
      |  echo "$1"
      |  for child in $(grep -ls "^PPid:[[:space:]]*$1\$" /proc/[0-9]*/status | cut -d/ -f3); do tree "$child"; done
      |}
      |kill -s KILL $(tree "$0") 2>/dev/null
      |echo "The executor was killed: it had tasks that may write, and no word from its driver for $1 s." >&2
      |""".stripMargin

  /** The reference has none, since it replaces no task. */
  @volatile private var ofThisProcess = Option.empty[ExecutorLease]

  private[carpool] def install(backend: CoarseGrainedExecutorBackend, executorId: String): Unit =
    ofThisProcess = Some(new ExecutorLease(backend, executorId))

  /** Call it before any of the task's own code runs. It throws if the task has been given up. */
  def holdFor(task: TaskContext): Unit = ofThisProcess.foreach(_.holdFor(task))
}
