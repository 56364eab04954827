package carpool.spark.lake

import java.time.Instant
import java.time.temporal.ChronoUnit.MICROS

import scala.collection.mutable

/**
 * The time that each statement of a script sees. In a first try, that is when the script comes to the
 * statement. In a later try the clock stands where the first one stopped, and moves by a microsecond
 * for each statement, so that the statements' stamps keep their order.
 *
 * @param stopped for a later try, a statement's index and its time
 * @param mustKeepDateOf when the run began, if the script has started over. If it has done so on a
 *   later date, no statement may compute with the clock: see [[RunDate]].
 * @param real present if this try has the real time after all
 */
private final class ScriptClock(
    stopped: Option[(Int, Instant)],
    val mustKeepDateOf: Option[Instant],
    val real: Option[RealTime] = None
) {
  private val times = mutable.Map.empty[Int, Instant]

  def timeOf(index: Int): Instant =
    if (real.isEmpty) runsTimeOf(index) else times.getOrElseUpdate(index, Instant.now)

  def withReal(time: Option[RealTime]): ScriptClock = new ScriptClock(stopped, mustKeepDateOf, time)

  private def runsTimeOf(index: Int): Instant = stopped match {
    case Some((statement, time)) => time.plus((index - statement).toLong, MICROS)
    case None => times.getOrElseUpdate(index, Instant.now)
  }

  def standsAt: Option[Instant] = stopped.filter(_ => real.isEmpty).map(_._2)

  /** It has the run's time even in a try with the real one, for a later `--clock run`. */
  def memoOf(index: Int): Memo =
    Memo(index, Memo.Time, (runsTimeOf(index) +: mustKeepDateOf.toSeq).map(_.toString))
}

/**
 * A script has the real time in a retry, as the programs around it have.
 *
 * @param dateToKeep the first attempt's time, unless the user has asked for the real one
 */
final case class RealTime(dateToKeep: Option[Instant])

private object ScriptClock {

  /** @param time that of the first statement, unless the script reads the real clock */
  def fromTheStart(time: Option[Instant], mustKeepDateOf: Option[Instant]): ScriptClock =
    new ScriptClock(time.map(0 -> _), mustKeepDateOf)

  /** Release 0.4.0 recorded none. */
  def recordedIn(memos: Seq[Memo]): Option[ScriptClock] = memos.collectFirst {
    case Memo(index, Memo.Time, time +: began) =>
      new ScriptClock(Some(index -> Instant.parse(time)), began.headOption.map(Instant.parse))
  }
}
