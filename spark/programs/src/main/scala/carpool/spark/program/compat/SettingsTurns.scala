package carpool.spark.program.compat

import scala.collection.mutable

import org.apache.spark.carpool.SettingsRegistry

/**
 * Lets programs share an executor although their libraries, such as Delta Lake, declare Spark settings.
 *
 * Each program has its own copy of its classes, but Spark has one registry of settings in a JVM. It
 * refuses a second declaration of a name, and a lookup through any declaration but the registered
 * one. So the registry holds one program's settings at a time, and the tasks of such programs take
 * turns, in the order in which they came. Programs that declare no settings never wait. Thread-safe.
 */
object SettingsTurns {
  private val running = mutable.Map.empty[Thread, ProgramClassLoader]
  private val waiting = mutable.ArrayDeque.empty[Thread]

  /** The program whose settings are registered, and the registry as it was without them. */
  private var turn = Option.empty[(ProgramClassLoader, SettingsRegistry.Entries)]

  /** Call before a task runs any of the program's code. Does nothing if the task has done so. */
  def enter(program: ProgramClassLoader, task: Thread): Unit = synchronized {
    if (!running.contains(task)) {
      if (program.settings.nonEmpty) awaitTurn(program, isRunning = false)
      running(task) = program
    }
  }

  def leave(task: Thread): Unit = synchronized {
    running -= task
    notifyAll()
  }

  /** Call before the program loads a class that declares settings. */
  def beforeDeclaring(program: ProgramClassLoader): Unit = synchronized {
    if (program.settings.isEmpty) program.settings = Some(SettingsRegistry.NoEntries)
    awaitTurn(program, isRunning = true)
  }

  /** A task that is running already must not queue during its own program's turn: it prolongs that. */
  private def awaitTurn(program: ProgramClassLoader, isRunning: Boolean): Unit = {
    def hasTurn = turn.exists(_._1 eq program)
    def isTaken = turn.exists { case (holder, _) => running.valuesIterator.contains(holder) }
    def mayGo =
      hasTurn && isRunning || (waiting.head eq Thread.currentThread) && (hasTurn || !isTaken)

    waiting += Thread.currentThread
    try while (!mayGo) wait()
    finally {
      waiting -= Thread.currentThread
      notifyAll()
    }
    if (!hasTurn) {
      turn.foreach { case (holder, before) =>
        holder.settings = Some(SettingsRegistry.removeAllBut(before))
      }
      turn = Some(program -> SettingsRegistry.current)
      program.settings.foreach(SettingsRegistry.add)
    }
  }
}
