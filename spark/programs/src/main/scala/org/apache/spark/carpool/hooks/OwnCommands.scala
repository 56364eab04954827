package org.apache.spark.carpool.hooks

import java.util.concurrent.ConcurrentHashMap
import java.util.function.{BiFunction, Consumer}
import java.util.stream.Stream

import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.link.Threads
import carpool.spark.patch.BytecodePatch
import com.google.common.collect.MapMaker
import org.apache.spark.carpool.JdkBridge

/**
 * The commands that a program's own classes have started in an executor. To that program they are the
 * executor's only children. Thread-safe.
 */
private object OwnCommands {
  private val TimeToFinish = 10.seconds
  private val TimeToStop = 2.seconds

  private val started = new MapMaker().weakKeys.makeMap[ClassLoader, java.util.Set[Process]]()

  def install(): Unit = {
    val note: Consumer[Process] = process =>
      for (loader <- CallingProgram.loader) {
        val own = started.computeIfAbsent(loader, _ => ConcurrentHashMap.newKeySet[Process]())
        own.removeIf(!_.isAlive)
        own.add(process)
      }
    val narrow: BiFunction[ProcessHandle, Stream[ProcessHandle], Stream[ProcessHandle]] =
      (parent, found) =>
        CallingProgram.loader.filter(_ => parent == ProcessHandle.current).fold(found) { loader =>
          val own = treesOf(running(loader)).toSet
          found.filter(own(_))
        }
    val bridge = new JdkBridge("Commands", Seq("note" -> note, "narrow" -> narrow))
    bridge.change(BytecodePatch.StartedCommands) {
      _.insertAfter(s"${bridge.as("Consumer", "note")}.accept($$_);")
    }
    bridge.change(BytecodePatch.ChildProcesses) {
      val narrowed = s"${bridge.as("BiFunction", "narrow")}.apply($$0, $$_)"
      _.insertAfter(s"$$_ = (java.util.stream.Stream) $narrowed;")
    }
  }

  def running(loader: ClassLoader): Seq[Process] =
    Option(started.get(loader)).toSeq.flatMap(_.asScala).filter(_.isAlive)

  /**
   * Closes their inputs, as the end of an executor would, and gives them time to finish. Returns how
   * many then had to be stopped, with their descendants.
   */
  def endAll(loader: ClassLoader): Int = {
    // Closing blocks while a command does not read.
    for (it <- running(loader)) Threads.start("end-of-input", () => Try(it.getOutputStream.close()))
    waitUntil(TimeToFinish)(running(loader).isEmpty)
    val left = running(loader)
    val trees = treesOf(left)
    trees.foreach(_.destroy())
    waitUntil(TimeToStop)(!trees.exists(_.isAlive))
    (trees ++ treesOf(running(loader))).foreach(_.destroyForcibly())
    waitUntil(TimeToStop)(running(loader).isEmpty)
    left.size
  }

  private def treesOf(commands: Seq[Process]): Seq[ProcessHandle] =
    commands.flatMap(it => it.toHandle +: it.descendants.toList.asScala)

  private def waitUntil(limit: FiniteDuration)(isDone: => Boolean): Unit = {
    val deadline = limit.fromNow
    while (!isDone && deadline.hasTimeLeft()) Thread.sleep(20)
  }
}
