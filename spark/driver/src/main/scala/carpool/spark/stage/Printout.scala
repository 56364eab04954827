package carpool.spark.stage

import scala.collection.mutable

/** What a stage's tasks printed, for the job's log: once for each input, however often it ran. */
private[spark] final class Printout(describe: Int => String) {
  private val heard = mutable.Set.empty[Int]
  private val unread = mutable.Buffer.empty[String]

  def add(input: Int, lines: Seq[String]): Unit =
    if (lines.nonEmpty && heard.size <= Printout.MaxInputs && heard.add(input)) {
      if (heard.size > Printout.MaxInputs) unread += "more tasks printed, which is left out"
      else unread ++= lines.map(line => s"${describe(input)}: $line")
    }

  /** The lines that were added since the last call. */
  def take(): Seq[String] =
    try unread.toSeq
    finally unread.clear()
}

private[spark] object Printout {

  /** A stage may have 100,000, and the log keeps only its end anyway. */
  private val MaxInputs = 50
}
