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
 */
private final class ScriptClock(stopped: Option[(Int, Instant)]) {
  private val times = mutable.Map.empty[Int, Instant]

  def timeOf(index: Int): Instant = stopped match {
    case Some((statement, time)) => time.plus((index - statement).toLong, MICROS)
    case None => times.getOrElseUpdate(index, Instant.now)
  }

  def memoOf(index: Int): Memo = Memo(index, Memo.Time, Seq(s"${timeOf(index)}"))
}

private object ScriptClock {

  /** @param began when the run did, unless this is its first try */
  def fromTheStart(began: Option[Instant]): ScriptClock = new ScriptClock(began.map(0 -> _))

  /** Release 0.4.0 recorded none. */
  def recordedIn(memos: Seq[Memo]): Option[ScriptClock] = memos.collectFirst {
    case Memo(index, Memo.Time, Seq(time)) => new ScriptClock(Some(index -> Instant.parse(time)))
  }
}
