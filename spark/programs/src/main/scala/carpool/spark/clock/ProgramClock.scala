package carpool.spark.clock

import java.time.Instant

import scala.jdk.OptionConverters._
import scala.util.matching.Regex

import carpool.metadata.jobs.Job
import carpool.metadata.jobs.ProgramState.ClockUse
import carpool.metadata.journal.RetryClock
import carpool.spark.program.protocol.SparkClock

/**
 * Gives a Python or JVM program of a retry its run's time. Only Spark's clock can be set. A program
 * that reads another one too would mix two times, so it keeps the real one throughout.
 */
object ProgramClock {

  /**
   * @param record tells the jobs that need the program what it has read
   * @param tell adds a note to the job's report
   */
  def set(
      clock: RetryClock,
      job: Job,
      code: => Iterator[String],
      record: ClockUse => Unit,
      tell: String => Unit
  ): Unit = for (start <- clock.start.toScala) {
    val reason =
      if (clock.mayReadRealClock) Some("--clock real or an earlier retry had it do so")
      else realClockIn(code).map(call => s"its code has $call")
    reason match {
      case Some(why) =>
        record(ClockUse.at(Instant.now, true))
        tell(s"it read the real clock, and not that of its first attempt, because $why")
      case None =>
        ClockGap.of(clock).foreach(_.check(start, job, code))
        val end = start.plus(RetryClock.SPAN)
        record(ClockUse.at(end, false))
        SparkClock.creep(start, end)
    }
  }

  /** The words with which the code reads a clock that cannot be set, or needs Spark's to run. */
  private[clock] def realClockIn(code: => Iterator[String]): Option[String] = {
    def find(words: Regex) = code.flatMap(words.findFirstIn).nextOption()
    find(OtherClock).orElse(find(Waiting).filter(_ => find(ClockUses.DateOrTime.inText).nonEmpty))
  }

  /** Spark's own function is usually called as `F.now()` or `functions.now()`. */
  private val OtherClock =
    ("""\b(?!(?:s?[fF]|functions\$?)\.)[\w$]+\.(?:now|utcnow|today)\b""" +
      """|(?:Timestamp|to_datetime|datetime64)\(['"](?:now|today)""" +
      """|\btime(?:_ns)?\(\)|\btime\.(?:strftime|gmtime|localtime|ctime)\b""" +
      """|System\.currentTimeMillis|Calendar\.getInstance|util\.Date\.<init>\(\)""").r

  /** It may wait for the clock to move, or ask for a snapshot, which has the real time. */
  private val Waiting = """(?i)\bsleep\(|\b(?:timestamp|system_time)\s*as\s*of\b""".r
}
