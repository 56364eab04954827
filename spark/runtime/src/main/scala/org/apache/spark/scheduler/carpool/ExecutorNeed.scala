package org.apache.spark.scheduler.carpool

import scala.concurrent.duration._

/**
 * What a stage asks for if its tasks must not run in the resident executors.
 *
 * @param set names the executors. Stages with the same name share them.
 * @param run the try of the program that it belongs to
 * @param session tells a notebook server's users apart, and is otherwise empty
 */
final case class ExecutorNeed(set: String, kind: ExecutorNeed.Kind, run: Long, session: String)

object ExecutorNeed {

  /**
   * @param endsWithProgram or else it stays for other jobs
   * @param patience for how long it must have had no task before a set that waits gets its room. That
   *   holds only while a program may come back to it.
   * @param maxIdle after this it ends anyway
   * @param keepsState its executors are never replaced to make room, since that could change an answer
   */
  sealed abstract class Kind(
      val endsWithProgram: Boolean,
      val patience: FiniteDuration,
      val maxIdle: Duration,
      val keepsState: Boolean = false
  )

  /**
   * For a jar, or a Python program that ships one. Its tasks may keep state in static fields from one
   * action to the next.
   */
  case object Jar extends Kind(true, 30.seconds, Duration.Inf, keepsState = true)

  /** For the JVM code of one script, or of one session of a notebook server. */
  case object Script extends Kind(true, 10.seconds, 10.minutes)

  /** For all jobs that have the same libraries and settings, and no JVM code of their own. */
  case object Libraries extends Kind(false, 10.seconds, 10.minutes)

  /** For the Java methods that one SQL job calls. */
  case object JavaCalls extends Kind(false, 2.seconds, 10.seconds)

  /** What has become of the static fields that a jar's tasks have set in its executors. */
  sealed trait State
  case object Stateless extends State
  case object Held extends State

  /** @param cause a clause about the program, such as "one of its executors has ended" */
  final case class Lost(cause: String) extends State {
    def message: String =
      s"$cause, and a new executor would lack what its tasks may have kept in " +
        "static fields. Make those fields constants, or run it with --restartable"
  }

  /** @param caller names one run of an SQL job */
  def forJavaCalls(caller: String): ExecutorNeed = ExecutorNeed(caller, JavaCalls, -1, caller)
}
