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

  /** Some of the numbers that are written in each way: all of them, unless there are over `MaxKept`. */
  private val kept = new ConcurrentHashMap[Decimals, java.util.Set[Double]]

  def add(text: String): Unit = for (way <- decimalsOf(text)) {
    val numbers = kept.computeIfAbsent(way, _ => ConcurrentHashMap.newKeySet[Double])
    if (numbers.size <= MaxKept) text.toDoubleOption.foreach(numbers.add)
  }

  def decimals: Seq[Decimals] = kept.keySet.asScala.toSeq.sortBy(it => (it.significant, it.written))

  /** Whether it takes a pass with [[mayHaveOtherSpelling]] to tell. With fixed decimals it never does. */
  def isInDoubt: Boolean = decimals.exists(one => decimals.exists(one.clashesWith))

  /** Once all texts have been added. Where two ways both had too many numbers to keep, it is true. */
  def mayHaveOtherSpelling(text: String): Boolean = decimalsOf(text).exists { way =>
    kept.keySet.asScala.exists { other =>
      way.clashesWith(other) &&
      (isFull(way) && isFull(other) || text.toDoubleOption.exists(kept.get(other).contains))
    }
  }

  private def isFull(way: Decimals) = Option(kept.get(way)).exists(_.size > MaxKept)
}

private object NumberSpellings {
  private val MaxKept = 2000

  /** None for a whole number, and for one with an exponent. */
  private def decimalsOf(text: String): Option[Decimals] = {
    val fraction = text.substring(text.indexOf('.') + 1).trim
    val significant = fraction.lastIndexWhere(_ != '0') + 1
    Option.when(text.contains('.') && significant > 0 && fraction.forall(_.isDigit))(
      new Decimals(significant, fraction.length)
    )
  }
}
