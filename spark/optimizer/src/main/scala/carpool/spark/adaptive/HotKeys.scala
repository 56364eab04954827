package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.execution.SparkPlan

/**
 * Finds the keys that would fill more than a mean partition of a shuffle. It looks first at the plan,
 * then at a sample of a table's columns, which all jobs share, and only then at the shuffle's own rows.
 *
 * @param rows those that are to be shuffled. The plan still has its exchanges.
 */
final class HotKeys(
    rows: SparkPlan,
    keys: Seq[Expression],
    partitions: Int,
    context: AdaptiveContext
) {
  import HotKeys._

  private val columns = keys.collect { case column: Attribute => column }
  private val maxRows = PlanFacts.maxRows(rows)

  /** The hot keys, largest first. */
  def find: Decision[Seq[FrequentKey]] = bound.flatMap { known =>
    if (known.rowsOfAKey < context.minRows / Slack) Made(Nil)
    else
      counts(known).map { all =>
        val least = (all.rows / partitions).max(context.minRows.toDouble)
        all.frequent.values.filter(_.rows > least).toSeq.sortBy(key => (-key.rows, key.hash))
      }
  }

  /** What can be said without running any of the plan. */
  private[adaptive] def bound: Decision[Bound] =
    if (PlanFacts.isUnique(rows, columns)) Made(Bound(1, isOfWholeKey = true, None))
    else if (maxRows < context.minRows / Slack) Made(Bound(maxRows, isOfWholeKey = false, None))
    else {
      val traced = columns.flatMap(column => PlanFacts.origin(rows, column).map(column -> _))
      traced.headOption.fold[Decision[Bound]](Made(Bound(maxRows, isOfWholeKey = false, None))) {
        case (_, (scan, _)) =>
          val (own, origins) = traced.filter(_._2._1 eq scan).unzip
          KeyCounts
            .ofTable(scan.snapshot, origins.map(_._2), partitions, context)
            .map(boundBy(own, _))
      }
    }

  private[adaptive] def counts(known: Bound): Decision[KeyCounts] = known.counts match {
    case Some(counts) => Made(counts)
    case None =>
      KeyCounts.sample(rows, keys, partitions, context).map(_.getOrElse(KeyCounts.Unknown))
  }

  private def boundBy(own: Seq[Attribute], table: KeyCounts): Bound = {
    val passed = rows.output.filter(column => own.exists(_.exprId == column.exprId))
    val counts = if (passed.exists(_.nullable)) table else table.withoutNulls
    val isOfWholeKey = own.size == keys.size
    Bound(
      counts.maxRowsOfAKey * maxRows / table.rows.max(1),
      isOfWholeKey,
      Option.when(isOfWholeKey && PlanFacts.isWholeTable(rows, own))(counts)
    )
  }
}

object HotKeys {

  /** A bound is rough, so the rows are sampled even if it is this many times below the limit. */
  private[adaptive] val Slack = 5.0

  /**
   * @param rowsOfAKey about the most that any key has
   * @param isOfWholeKey false if it may be far too high, because it ignores some of the key
   * @param counts present if a table's sample is as good as one of the rows themselves
   */
  private[adaptive] final case class Bound(
      rowsOfAKey: Double,
      isOfWholeKey: Boolean,
      counts: Option[KeyCounts]
  )
}
