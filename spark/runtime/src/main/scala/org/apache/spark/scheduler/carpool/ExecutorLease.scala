package org.apache.spark.scheduler.carpool

import java.io.IOException
import java.lang.ProcessBuilder.Redirect
import java.nio.charset.StandardCharsets.US_ASCII
import java.util.Locale

import scala.collection.mutable
import scala.concurrent.duration._
import scala.util.Try

import carpool.link.Threads
import carpool.node.process.{Child, ProcessTag}
import org.apache.spark.TaskContext
import org.apache.spark.executor.CoarseGrainedExecutorBackend
import org.apache.spark.rpc.RpcTimeout
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.{
  IsExecutorAlive,
  TaskThreadDump
}

/**
 * Keeps a task that may have side effects from running beside the one that replaces it. While it has
 * such tasks, the executor asks its driver every second for how long they may go on: see
 * [[LeaseGrants]]. If that time runs out, or the executor dies, a watchdog kills the executor and the
 * processes that it has started. Thread-safe.
 */
private final class ExecutorLease(backend: CoarseGrainedExecutorBackend, executorId: String) {
  import ExecutorLease._

  /** The node of each task that holds the lease. An executor may serve several nodes. */
  private val holders = mutable.Buffer.empty[Int]
  private var isWatched = false
  private var watchdog = Option.empty[Process]

  @volatile private var endNanos = System.nanoTime()

  private lazy val grants =
    backend.rpcEnv.setupEndpointRef(backend.driver.get.address, LeaseGrants.EndpointName)

  /**
   * It has a session of its own, so that it is not paused with the node's process group, and a tag of
   * its own, so that it does not kill itself.
   */
  private def startWatchdog(): Process = {
    val (executor, tag) = (ProcessHandle.current.pid, sys.env(Child.MARK))
    val command =
      java.util.List.of("setsid", "/bin/sh", "-c", Watch, s"$executor", tag, ProcessTag.KILL)
    new ProcessBuilder(ProcessTag.random().onto(command))
      .redirectOutput(Redirect.DISCARD)
      .redirectError(Redirect.INHERIT)
      .start()
  }

  def holdFor(task: TaskContext, node: Int): Unit = {
    // The task may have reached this executor during a pause, and have been replaced since.
    if (left < LeaseGrants.Length - Freshness) catchUp(node)
    synchronized {
      if (left <= Duration.Zero) throw new IOException("the executor's lease has ended")
      if (!isWatched) tellWatchdog(Some(left))
      holders += node
    }
    task.addTaskCompletionListener[Unit](_ => synchronized[Unit](holders -= node))
    task.killTaskIfInterrupted()
  }

  private def left: FiniteDuration = (endNanos - System.nanoTime()).nanos

  private def keepRenewing(): Unit = while (true) {
    Thread.sleep(RenewalInterval.toMillis)
    Try {
      val nodes = synchronized(holders.toSet)
      if (nodes.nonEmpty) renew(nodes)
      synchronized(if (isWatched) tellWatchdog(Option.when(holders.nonEmpty)(left)))
    }
  }

  private def renew(nodes: Set[Int]): Unit = {
    val askedAtNanos = System.nanoTime()
    endNanos = askedAtNanos + grants.askSync[Long](LeaseGrants.Renew(nodes), Timeout)
  }

  private def catchUp(node: Int): Unit = {
    if (!backend.driver.get.askSync[Boolean](IsExecutorAlive(executorId), Timeout))
      throw new IllegalStateException("the driver has given up this executor")
    renew(synchronized(holders.toSet) + node)
    // Its own answer comes after it has obeyed the driver's earlier orders to kill tasks.
    backend.self.askSync[Any](TaskThreadDump(-1), Timeout)
  }

  private def tellWatchdog(limit: Option[FiniteDuration]): Unit = {
    val seconds = limit.fold(0.0)(_.toUnit(SECONDS).max(0.1))
    if (watchdog.isEmpty) {
      watchdog = Some(startWatchdog())
      Threads.start("executor-lease", () => keepRenewing())
    } else if (!watchdog.get.isAlive) watchdog = Some(startWatchdog())
    val input = watchdog.get.getOutputStream
    input.write("%04.1f".formatLocal(Locale.ROOT, seconds).getBytes(US_ASCII))
    input.flush()
    isWatched = limit.nonEmpty
  }
}

object ExecutorLease {
  private val RenewalInterval = 1.second
  private val Freshness = 3.seconds
  private val Timeout = new RpcTimeout(10.minutes, "an executor's lease")

  /**
   * Each four bytes give the seconds in which the next must come. `timeout` takes 0 for no limit. The
   * input ends with the executor, whose orphans are then known only by the tag in `$1`. The
   * whole tree is listed before any of it is killed, since an orphan gets another parent.
   */
  private val Watch =
    """limit=00.0
      |while beat=$(timeout "$limit" head -c 4); status=$?; [ -n "$beat" ]; do limit=$beat; done
      |[ "$limit" != 00.0 ] || exit 0
      |tree() {
      |  [ "$1" != $$ ] || return
      |  echo "$1"
      |  for child in $(grep -ls "^PPid:[[:space:]]*$1\$" /proc/[0-9]*/status | cut -d/ -f3); do tree "$child"; done
      |}
      |case $status in
      |  0) ;;
      |  124) kill -s KILL $(tree "$0") 2>/dev/null ;;
      |  *) exit 0 ;;
      |esac
      |/bin/sh -c "$2" "$1" 2>/dev/null
      |[ "$status" = 0 ] || echo "The executor was killed: it had tasks that may write, and its node had lost touch with the driver." >&2
      |""".stripMargin

  /** The reference has none, since it replaces no task. */
  @volatile private var ofThisProcess = Option.empty[ExecutorLease]

  private[carpool] def install(backend: CoarseGrainedExecutorBackend, executorId: String): Unit =
    ofThisProcess = Some(new ExecutorLease(backend, executorId))

  /** Call it before any of the task's own code runs. It throws if the task has been given up. */
  def holdFor(task: TaskContext, node: => Int): Unit = ofThisProcess.foreach(_.holdFor(task, node))
}
