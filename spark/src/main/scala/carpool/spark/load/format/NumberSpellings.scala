package carpool.spark.load.format

import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._

import carpool.metadata.catalog.FileConventions.Decimals

/**
 * Finds out whether a column of text has one number with and without trailing zeros, as the
 * versions 1.1 and 1.10 are. A whole number is the same with any decimals, and pandas writes it as 5
 * on one day and as 5.0 on the next, so those do not count. Thread-safe.
 */
private[load] final class NumberSpellings {
  import NumberSpellings._

  private val ways = ConcurrentHashMap.newKeySet[Decimals]

  /** For the numbers that have trailing zeros, how many decimals they were first seen with. */
  private val padded = new ConcurrentHashMap[Double, Int]

  def add(text: String): Unit = for (way <- decimalsOf(text)) {
    if (!ways.contains(way)) ways.add(way)
    if (way.written > way.significant && !isFull)
      text.toDoubleOption.foreach(padded.putIfAbsent(_, way.written))
  }

  def decimals: Seq[Decimals] = ways.asScala.toSeq.sortBy(it => (it.significant, it.written))

  /** Whether it takes a pass with [[isSecondSpelling]] to tell. With fixed decimals it never does. */
  def isInDoubt: Boolean = decimals.exists(one => decimals.exists(one.clashesWith))

  /** Once all texts have been added. Where there were too many to keep, any clash counts. */
  def isSecondSpelling(text: String): Boolean = decimalsOf(text).exists { way =>
    if (isFull) ways.asScala.exists(way.clashesWith)
    else text.toDoubleOption.exists(padded.getOrDefault(_, way.written) != way.written)
  }

  private def isFull = padded.size > MaxKept
}

private object NumberSpellings {
  private val MaxKept = 50000

  /** None for a whole number, and for one with an exponent. */
  private def decimalsOf(text: String): Option[Decimals] = {
    val fraction = text.substring(text.indexOf('.') + 1).trim
    val significant = fraction.lastIndexWhere(_ != '0') + 1
    Option.when(text.contains('.') && significant > 0 && fraction.forall(_.isDigit))(
      new Decimals(significant, fraction.length)
    )
  }
}
