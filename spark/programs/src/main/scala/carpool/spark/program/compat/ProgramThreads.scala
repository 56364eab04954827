package carpool.spark.program.compat

import java.lang.management.ManagementFactory
import java.util.concurrent.{ExecutionException, FutureTask}

import scala.annotation.nowarn
import scala.jdk.CollectionConverters._

import carpool.spark.patch.{BytecodePatch, Interception}
import org.apache.spark.sql.internal.SQLConf

/** A program's own threads. As under `spark-submit`, the program lasts until the last of them ends. */
object ProgramThreads {
  private val ReportAfterMillis = 10000L

  /**
   * Runs `main`, and then waits for every thread that was started since and is not a daemon. If
   * `main` throws, so does this, at once.
   */
  def runToTheirEnd(main: => Unit): Unit = {
    val ours = nonDaemons
    // On a thread that ends when it returns, because the program's other threads may wait for that.
    val outcome = new FutureTask[Unit](() => main)
    new Thread(outcome, "main").start()
    try outcome.get()
    catch { case failed: ExecutionException => throw failed.getCause }
    // A thread may start others before it ends.
    Iterator.continually(nonDaemons -- ours).takeWhile(_.nonEmpty).foreach { ids =>
      Thread.getAllStackTraces.keySet.asScala.filter(thread => ids(idOf(thread))).foreach(await)
    }
  }

  /**
   * On a thread that has no active session, as is so for each new Python thread, Spark takes the
   * default catalog from blank settings. That thread's tables would then not be the pool's.
   */
  def setDefaultCatalog(name: String, plugin: Class[_], isDefault: () => Boolean): Unit =
    Interception.around(BytecodePatch.DefaultCatalog) { call =>
      val blank = call.proceed().asInstanceOf[SQLConf]
      if (isDefault()) blank.setConf(SQLConf.DEFAULT_CATALOG, name)
      blank.setConfString(s"spark.sql.catalog.$name", plugin.getName)
      blank
    }

  /** Later JDKs deprecate this method, and JDK 17 lacks its replacement. */
  @nowarn private def idOf(thread: Thread): Long = thread.getId

  private def await(thread: Thread): Unit = {
    thread.join(ReportAfterMillis)
    if (thread.isAlive) {
      System.err.println(
        s"carpool: main has returned, and the job ends when its thread '${thread.getName}' does"
      )
      thread.join()
    }
  }

  /**
   * Their ids, at one instant. `Thread.getAllStackTraces` takes two steps, and can miss both a thread
   * that is ending and the one that it has just started.
   */
  private def nonDaemons: Set[Long] = ManagementFactory.getThreadMXBean
    .dumpAllThreads(false, false, 0)
    .collect { case thread if !thread.isDaemon => thread.getThreadId }
    .toSet
}
