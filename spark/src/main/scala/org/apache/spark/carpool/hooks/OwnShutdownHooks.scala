package org.apache.spark.carpool.hooks

import java.util.function.Consumer

import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._
import scala.jdk.OptionConverters._

import carpool.spark.program.compat.{BytecodePatch, ProgramClassLoader}
import org.apache.spark.carpool.JdkBridge

/**
 * Runs the shutdown hooks of a program's tasks when that program ends, as its own executors would on a
 * Spark cluster. Such a hook often flushes a client. Thread-safe.
 */
object OwnShutdownHooks {

  /** What Hadoop allows one of its hooks. */
  val Limit: FiniteDuration = 30.seconds

  /** These only pass on their caller's hook. */
  private val Relays = Seq("java.", "scala.", "com.google.common.", getClass.getPackageName)

  private val owners = TrieMap.empty[Thread, ClassLoader]
  private val runs = TrieMap.empty[ClassLoader, Long]

  /** For an executor. */
  def install(): Unit = {
    val note: Consumer[Thread] = hook => callersLoader.foreach(owners(hook) = _)
    val forget: Consumer[Thread] = hook => owners -= hook
    val bridge = new JdkBridge("Hooks", Seq("add" -> note, "remove" -> forget))
    bridge.change(BytecodePatch.ShutdownHooks) { method =>
      method.insertAfter(s"${bridge.as("Consumer", method.getName)}.accept($$1);")
    }
  }

  /** Whether that loader's classes have added any. If so, [[runAll]] will find them by `run`. */
  def keepFor(run: Long, loader: ClassLoader): Boolean =
    owners.valuesIterator.contains(loader) && { runs(loader) = run; true }

  /** Returns when they have ended, or after [[Limit]]. */
  def runAll(run: Long): Unit = {
    val own = owners.toSeq.collect { case (hook, loader) if runs.get(loader).contains(run) => hook }
    runs.filterInPlace((_, other) => other != run)
    val (hooks, deadline) = (own.filter(Runtime.getRuntime.removeShutdownHook), Limit.fromNow)
    for (hook <- hooks) {
      // Spark's own handler would end the executor.
      hook.setUncaughtExceptionHandler((_, failure) => failure.printStackTrace())
      hook.start()
    }
    hooks.foreach(_.join(deadline.timeLeft.toMillis.max(1)))
  }

  /** None for the hook of a library that all jobs share, even if a program made it add that. */
  private def callersLoader: Option[ClassLoader] = StackWalker
    .getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
    .walk[Option[ClassLoader]] {
      _.filter(frame => !Relays.exists(frame.getClassName.startsWith))
        .findFirst()
        .toScala
        .map(_.getDeclaringClass.getClassLoader)
    }
    .filter(_.isInstanceOf[ProgramClassLoader])
}
