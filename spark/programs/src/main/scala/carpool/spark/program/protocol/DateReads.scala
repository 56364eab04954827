package carpool.spark.program.protocol

import java.util.concurrent.atomic.LongAdder

import scala.collection.concurrent.TrieMap

import carpool.spark.patch.{BytecodePatch, Interception}

/**
 * Notices when Spark gives today's date to a text such as `08:30`. It counts for the whole process,
 * since the text may be parsed on any thread. So it may blame another job's text, but misses none.
 */
object DateReads {
  private val count = new LongAdder
  private val byRun = TrieMap.empty[Long, () => Boolean]

  /** Gives a test of whether the date has been read since this call. */
  def watch(): () => Boolean = {
    patched
    val before = count.sum
    () => count.sum != before
  }

  /** The same since the run's first call, because its tasks share the tables of broadcast joins. */
  def watchFor(run: Long): () => Boolean = byRun.getOrElseUpdate(run, watch())

  /** For the patched method. */
  def note(): Unit = count.increment()

  private[protocol] lazy val patched: Unit = Interception.change(BytecodePatch.TimeOfDay) {
    SparkClock.redirect(_, before = s"${getClass.getName.stripSuffix("$")}.note();")
  }
}
