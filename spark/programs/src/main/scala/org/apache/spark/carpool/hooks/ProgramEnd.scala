package org.apache.spark.carpool.hooks

import java.nio.charset.StandardCharsets.UTF_8
import java.nio.file.{Files, Path}
import java.util.concurrent.ConcurrentHashMap

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Try

import _root_.carpool.node.process.{Child, ProcessTag}
import _root_.carpool.spark.program.compat.ProgramClassLoader
import com.google.common.collect.MapMaker
import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.spark.SparkEnv
import org.apache.spark.api.python.PythonWorkerFactory
import org.apache.spark.util.ShutdownHookManager

/**
 * Ends a program's Python workers and commands in an executor that it shares with other jobs.
 * Thread-safe.
 */
object ProgramEnd {
  private val runs = new MapMaker().weakKeys.makeMap[ProgramClassLoader, Long]()
  private val endedRuns = ConcurrentHashMap.newKeySet[Long]()

  /** For the workers to end by themselves, and for a command to finish with the rows that it was given. */
  val TimeToStop: FiniteDuration = 10.seconds

  /** Call it before a task runs any of the program's code. */
  def expect(run: Long, loader: ProgramClassLoader): Unit = runs.put(loader, run)

  /**
   * A task that outlasts its program may have had its command or its client closed, in the program's
   * own executor by a shutdown hook. It could then end well with a part of its rows, and the program's
   * next try would reuse those.
   */
  def requireRunning(run: Long): Unit =
    if (endedRuns.contains(run) || ShutdownHookManager.inShutdown())
      throw new IllegalStateException("the task's program has ended")

  /** Blocks. Returns how many processes had to be killed. */
  def end(run: Long): Int = {
    endedRuns.add(run)
    val loaders = runs.asScala.toSeq.collect { case (loader, `run`) => loader }
    loaders.foreach(stopPythonWorkers)
    def left = if (loaders.isEmpty) Nil else processesIn(loaders.map(_.environment.folder))
    val deadline = TimeToStop.fromNow
    while (left.nonEmpty && deadline.hasTimeLeft()) Thread.sleep(100)
    left.count(_.destroyForcibly())
  }

  /**
   * Those with this executor's tag that work in one of these folders, or have it in their environment,
   * as all that a Python worker starts do.
   */
  private def processesIn(folders: Seq[Path]): Seq[ProcessHandle] = {
    val real = folders.flatMap(folder => Try(folder.toRealPath()).toOption)
    def isThere(process: Path) = Try {
      val variables = new String(Files.readAllBytes(process.resolve("environ")), UTF_8)
      real.exists(Files.readSymbolicLink(process.resolve("cwd")).startsWith) ||
      variables.split("[\u0000=:]").exists(folders.map(_.toString).contains)
    }.getOrElse(false)
    for {
      process <- new ProcessTag(sys.env(Child.MARK)).processes.asScala.toSeq
      handle <- ProcessHandle.of(s"${process.getFileName}".toLong).toScala if isThere(process)
    } yield handle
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
