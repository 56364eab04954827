package org.apache.spark.carpool.hooks

import scala.collection.concurrent.TrieMap
import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import carpool.spark.program.compat.ProgramClassLoader
import com.google.common.collect.MapMaker
import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.spark.SparkEnv
import org.apache.spark.api.python.PythonWorkerFactory

/**
 * Does for one program in a shared executor what the end of its own executors would do on a Spark
 * cluster: its shutdown hooks run, and its timers, commands and Python workers end. Thread-safe.
 */
object ProgramEnd {
  private val runs = new MapMaker().weakKeys.makeMap[ProgramClassLoader, Long]()

  /** By run, whether it had work here when it ended. */
  private val endedRuns = TrieMap.empty[Long, Boolean]
  @volatile private var isInExecutor = false

  /** These patches wait for the first program, since plain SQL jobs need none of them. */
  private lazy val patches: Unit = {
    OwnTimers.install()
    OwnCommands.install()
    containFailuresOfThreads()
  }

  /** For an executor. */
  def install(): Unit = {
    OwnShutdownHooks.install()
    isInExecutor = true
  }

  /** Call it before a task runs any of the program's code. */
  def expect(run: Long, loader: ProgramClassLoader): Unit = if (isInExecutor) {
    patches
    runs.put(loader, run)
  }

  /** Whether the run has hooks, timers or commands here, so that its end must be awaited. */
  def hasWorkFor(run: Long): Boolean = loadersOf(run).exists { loader =>
    OwnShutdownHooks.hasAny(loader) || OwnTimers.mayHaveAny(loader) ||
    OwnCommands.running(loader).nonEmpty
  }

  /**
   * A task that outlasts its program may have had its command or its client closed. It could then end
   * well with a part of its rows, and the program's next try would reuse those.
   */
  def requireRunning(run: Long): Unit =
    if (endedRuns.contains(run)) throw new IllegalStateException("the task's program has ended")

  /** Blocks. Returns how many commands had to be stopped. */
  def end(run: Long): Int = {
    endedRuns(run) = hasWorkFor(run)
    val loaders = loadersOf(run)
    OwnShutdownHooks.runAll(loaders)
    loaders.foreach(OwnTimers.cancelAll)
    loaders.foreach(stopPythonWorkers)
    loaders.map(OwnCommands.endAll).sum
  }

  private def loadersOf(run: Long): Seq[ProgramClassLoader] =
    runs.asScala.toSeq.collect { case (loader, `run`) => loader }

  /** A thread may fail when its client or its command has gone, and Spark would end the executor. */
  private def containFailuresOfThreads(): Unit = {
    val sparks = Option(Thread.getDefaultUncaughtExceptionHandler)
    Thread.setDefaultUncaughtExceptionHandler { (thread, failure) =>
      val isContained = NonFatal(failure) && hasEndedWithWork(thread.getContextClassLoader)
      sparks
        .filterNot(_ => isContained)
        .fold(failure.printStackTrace())(_.uncaughtException(thread, failure))
    }
  }

  private def hasEndedWithWork(loader: ClassLoader): Boolean = loader match {
    case own: ProgramClassLoader => runs.asScala.get(own).flatMap(endedRuns.get).contains(true)
    case _ => false
  }

  /** Each program has daemons of its own, which end their workers and the workers' commands. */
  private def stopPythonWorkers(loader: ProgramClassLoader): Unit = {
    val (env, folder) = (SparkEnv.get, s"${loader.environment.folder}")
    val factories = env.synchronized {
      FieldUtils
        .readField(env, "pythonWorkers", true)
        .asInstanceOf[collection.Map[AnyRef, PythonWorkerFactory]]
        .toSeq
    }
    for ((key, factory) <- factories) {
      val variables = MethodUtils.invokeMethod(key, "envVars").asInstanceOf[Map[String, String]]
      if (variables.get("PYTHONPATH").exists(_.split(':').contains(folder))) factory.stop()
    }
  }
}
