package org.apache.spark.carpool.hooks

import java.util.function.Consumer

import scala.collection.concurrent.TrieMap
import scala.concurrent.duration._

import carpool.spark.patch.BytecodePatch
import org.apache.spark.carpool.JdkBridge

/**
 * Runs the shutdown hooks of a program's tasks when that program ends, as its own executors would on a
 * Spark cluster. Such a hook often flushes a client. Thread-safe.
 */
private object OwnShutdownHooks {

  /** What Hadoop allows one of its hooks. */
  private val Limit = 30.seconds

  private val owners = TrieMap.empty[Thread, ClassLoader]

  /** For an executor. */
  def install(): Unit = {
    val note: Consumer[Thread] = hook => CallingProgram.loader.foreach(owners(hook) = _)
    val forget: Consumer[Thread] = hook => owners -= hook
    val bridge = new JdkBridge("Hooks", Seq("add" -> note, "remove" -> forget))
    bridge.change(BytecodePatch.ShutdownHooks) { method =>
      method.insertAfter(s"${bridge.as("Consumer", method.getName)}.accept($$1);")
    }
  }

  def hasAny(loader: ClassLoader): Boolean = owners.valuesIterator.contains(loader)

  /** Returns when they have ended, or after [[Limit]]. */
  def runAll(loaders: Seq[ClassLoader]): Unit = {
    val own = owners.toSeq.collect { case (hook, loader) if loaders.contains(loader) => hook }
    val (hooks, deadline) = (own.filter(Runtime.getRuntime.removeShutdownHook), Limit.fromNow)
    for (hook <- hooks) {
      // Spark's own handler would end the executor.
      hook.setUncaughtExceptionHandler((_, failure) => failure.printStackTrace())
      hook.start()
    }
    hooks.foreach(_.join(deadline.timeLeft.toMillis.max(1)))
  }
}
