package org.apache.spark.carpool.hooks

import java.util.{Collections, TimerTask}
import java.util.concurrent.{RunnableScheduledFuture, TimeUnit}
import java.util.function.BiConsumer

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.spark.patch.BytecodePatch
import carpool.spark.program.compat.ProgramClassLoader
import com.google.common.collect.MapMaker
import org.apache.spark.carpool.JdkBridge

/**
 * The work that a program has given to a `Timer` or a scheduled executor. It is known by the class of
 * the work itself, and no thread is touched, so a timer that others share goes on. Thread-safe.
 */
private object OwnTimers {
  private val scheduled = new MapMaker().weakKeys.makeMap[ClassLoader, java.util.Set[AnyRef]]()

  def install(): Unit = {
    val note: BiConsumer[AnyRef, AnyRef] = (work, handle) =>
      work.getClass.getClassLoader match {
        case own: ProgramClassLoader => scheduled.computeIfAbsent(own, _ => weakSet()).add(handle)
        case _ =>
      }
    val bridge = new JdkBridge("Timers", Seq("note" -> note))
    val call = s"${bridge.as("BiConsumer", "note")}.accept"
    bridge.change(BytecodePatch.TimerTasks)(_.insertAfter(s"$call($$1, $$1);"))
    bridge.change(BytecodePatch.ScheduledTasks)(_.insertAfter(s"$call($$1, $$_);"))
  }

  def mayHaveAny(loader: ClassLoader): Boolean = scheduled.containsKey(loader)

  /** What was submitted to run once and is due already is left to run. */
  def cancelAll(loader: ClassLoader): Unit =
    Option(scheduled.remove(loader)).iterator.flatMap(_.asScala).foreach {
      case task: TimerTask => Try(task.cancel())
      case task: RunnableScheduledFuture[_]
          if task.isPeriodic || task.getDelay(TimeUnit.NANOSECONDS) > 0 =>
        Try(task.cancel(false))
      case _ =>
    }

  private def weakSet() =
    Collections.newSetFromMap(new MapMaker().weakKeys.makeMap[AnyRef, java.lang.Boolean]())
}
