package org.apache.spark.scheduler.carpool

import java.lang.management.ManagementFactory
import java.nio.charset.StandardCharsets.ISO_8859_1
import java.nio.file.{Files, Path}
import java.util.concurrent.{ForkJoinWorkerThread, TimeUnit}

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

import org.apache.spark.{SparkEnv, TaskContext}
import org.apache.spark.executor.CoarseGrainedExecutorBackend
import org.apache.spark.util.ThreadUtils

/** An executor's word that nothing has run on a task's behalf for too long. */
private final case class IdleTask(taskId: Long, reason: String)

/**
 * Fails a task that may have side effects, and so gets no speculative copy, once it is stuck. It is
 * stuck if nothing that could be working for it has run at all: its thread, its program's other
 * threads, and the executor's child processes. A single heartbeat keeps it alive.
 */
object IdleTasks {
  val LimitKey = "spark.carpool.task.idleTimeout"

  private val Looks = 10
  private val TaskIdInThreadName = """\(TID (\d+)\)""".r

  private lazy val timer = ThreadUtils.newDaemonSingleThreadScheduledExecutor("idle-tasks")

  /** The reference has no driver to tell. */
  @volatile private var report = Option.empty[IdleTask => Unit]

  private[carpool] def reportTo(backend: CoarseGrainedExecutorBackend): Unit =
    report = Some(idle => backend.driver.foreach(_.ask[Boolean](idle)))

  /** Call it on the task's thread, once that has its program's settings and class loader. */
  def watch(task: TaskContext): Unit = {
    val limit = SparkEnv.get.conf.getTimeAsSeconds(LimitKey, "1h").seconds
    val thread = Thread.currentThread
    // A program's task has an id of its own, which the driver does not know.
    val sparksId = TaskIdInThreadName.findFirstMatchIn(thread.getName).map(_.group(1).toLong)
    for (tell <- report; id <- sparksId if limit > Duration.Zero) {
      val reason = s"a task did nothing for ${limit.toSeconds} s. It was not run again, since it " +
        s"may have written some of its rows. If it may wait for longer, raise $LimitKey"
      val stop = whenIdle(thread, limit)(() => tell(IdleTask(id, reason)))
      task.addTaskCompletionListener[Unit](_ => stop.close())
    }
  }

  /** It counts looks and not time, so that a pause of the node is not held against the task. */
  private[carpool] def whenIdle(thread: Thread, limit: FiniteDuration)(
      act: () => Unit
  ): AutoCloseable = {
    val loader = thread.getContextClassLoader
    var (last, idleLooks) = (Map.empty[String, Any], 0)
    val look: Runnable = () => {
      val now = workOfThreads(thread, loader) ++ workOfProcesses()
      idleLooks = if (now == last) idleLooks + 1 else 0
      last = now
      if (idleLooks == Looks) act()
    }
    val pauseMillis = limit.toMillis / Looks
    val looking =
      timer.scheduleWithFixedDelay(look, pauseMillis, pauseMillis, TimeUnit.MILLISECONDS)
    () => looking.cancel(false)
  }

  /** A thread inherits the class loader of the one that made it. So do Spark's monitors, which poll. */
  private def workOfThreads(task: Thread, loader: ClassLoader): Map[String, Any] = {
    def mayHelp(other: Thread) = other.isInstanceOf[ForkJoinWorkerThread] ||
      other.getContextClassLoader == loader && !other.getClass.getName.startsWith(
        "org.apache.spark."
      )
    (Thread.getAllStackTraces.keySet.asScala.filter(mayHelp).toSeq :+ task)
      .filter(_ != Thread.currentThread)
      .map(it =>
        s"thread ${it.getId}" -> ManagementFactory.getThreadMXBean.getThreadCpuTime(it.getId)
      )
      .toMap
  }

  /** But for the daemons that fork Python's workers, and for the watchdogs, which have other tags. */
  private def workOfProcesses(): Map[String, Any] = {
    val self = ProcessHandle.current
    def tagOf(process: ProcessHandle) = linesOf(s"/proc/${process.pid}/limits", "Max file locks")
    def isPythonsDaemon(process: ProcessHandle) = process.parent.filter(_ == self).isPresent &&
      process.info.commandLine.orElse("").contains("carpool_daemon")
    def switchesOf(process: ProcessHandle) =
      Using(Files.list(Path.of(s"/proc/${process.pid}/task"))) {
        _.iterator.asScala.flatMap(thread => linesOf(s"$thread/status", "ctxt_switches")).toList
      }.toOption
    self.descendants.iterator.asScala
      .filter(it => tagOf(it) == tagOf(self) && !isPythonsDaemon(it))
      .map(it => s"process ${it.pid}" -> (it.info.totalCpuDuration, switchesOf(it)))
      .toMap
  }

  private def linesOf(file: String, containing: String): Seq[String] =
    Try(Files.readAllLines(Path.of(file), ISO_8859_1).asScala.toSeq)
      .getOrElse(Nil)
      .filter(_.contains(containing))
}
