package carpool.spark.adaptive

import carpool.spark.adaptive.RangeTotals.{over, Rows, RunningRows, Whole}
import carpool.spark.plan.ByList
import carpool.spark.window.{EdgeRowsExec, RouteToRangesExec, WindowRanges}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Sum}
import org.apache.spark.sql.catalyst.optimizer.BuildRight
import org.apache.spark.sql.catalyst.plans.LeftOuter
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.AggUtils
import org.apache.spark.sql.execution.exchange.{EnsureRequirements, ShuffleExchangeExec}
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.execution.window.{WindowExec, WindowExecBase}
import org.apache.spark.sql.types.{BooleanType, IntegerType}

/**
 * A window's input, shuffled into [[WindowRanges]]. It plans the window as ordinary windows over each
 * range. Small stages read the same shuffle first, and broadcast each range's edge rows and totals.
 */
private final class RangedRows(
    input: SparkPlan,
    val keys: Seq[Expression],
    order: Seq[SortOrder],
    ranges: WindowRanges
) {
  private val range = AttributeReference("range", IntegerType, nullable = false)()
  private val isCopy = AttributeReference("is_copy", BooleanType, nullable = false)()
  private val isHot = GreaterThanOrEqual(range, Literal(ranges.partitions))

  private val shuffled = ShuffleExchangeExec(
    ByList(range, ranges.partitionOfEach, ranges.partitions),
    RouteToRangesExec(keys, order, ranges, range, isCopy, input)
  )

  private val hotRows = FilterExec(And(isHot, Not(isCopy)), shuffled)

  /** The window that these ranges were made for. */
  def plan(window: WindowExecBase, needs: WindowNeeds): SparkPlan = {
    val near = needs.bounded.map(Alias(_, "near")())
    val rows =
      if (near.isEmpty) shuffled
      else FilterExec(Not(isCopy), byRange(near, order, withEdgeRows(needs)))
    val result = finish(window, needs, rows, hotRows, needs.bounded.zip(near.map(_.toAttribute)))
    result.setTagValue(RangedRows.HasAllRows, ())
    result
  }

  /**
   * A later window with the same keys, whose frames are all whole partitions.
   *
   * @param rows its input, from [[RangedRows.beneath]]
   */
  def planLater(window: WindowExec, needs: WindowNeeds, rows: SparkPlan): SparkPlan = {
    val isFiltered = rows.collectFirst {
      case _: FilterExec => true
      case window if window.getTagValue(RangedRows.HasAllRows).nonEmpty => false
    }
    val inputs = AttributeSet(needs.calls.flatMap(_.windowFunction.references))
    val skipsWindows = isFiltered.contains(false) && inputs.subsetOf(input.outputSet)
    finish(window, needs, rows, if (skipsWindows) hotRows else FilterExec(isHot, rows), Nil)
  }

  private def finish(
      window: WindowExecBase,
      needs: WindowNeeds,
      rows: SparkPlan,
      rowsToTotal: SparkPlan,
      computed: Seq[(WindowExpression, Expression)]
  ): SparkPlan = {
    val terms = new RangeTotals(window.orderSpec, isHot)
    val values = (computed ++ needs.unbounded.map(call => call -> terms.valueOf(call))).toMap
    // Spark sorts a window's rows even if no frame depends on their order.
    val lacksItsSort = window.orderSpec.nonEmpty && computed.isEmpty
    val local =
      if (terms.locals.nonEmpty) byRange(terms.locals, window.orderSpec, rows)
      else if (!lacksItsSort) rows
      else
        SortExec(
          (range +: keys).map(SortOrder(_, Ascending)) ++ window.orderSpec,
          global = false,
          rows
        )
    val joined =
      if (terms.combined.isEmpty) local
      else {
        val totals = totalsOf(terms, window.orderSpec, rowsToTotal)
        val on = Seq(totals.output.head)
        BroadcastHashJoinExec(Seq(range), on, LeftOuter, BuildRight, None, local, totals)
      }
    val columns = window.windowExpression.map { column =>
      val replaced = column.transformDown { case call: WindowExpression =>
        if (call.nullable) KnownNullable(values(call)) else KnownNotNull(values(call))
      }
      replaced.asInstanceOf[NamedExpression]
    }
    // A projection computes only what is used, but a window fails if any row's sum overflows.
    val checks = window.windowExpression.zip(columns).collect {
      case (asked, column) if asked.exists(_.isInstanceOf[Sum]) && needs.unbounded.nonEmpty =>
        Or(IsNotNull(column.toAttribute), IsNull(column.toAttribute)): Expression
    }
    val withValues: SparkPlan = ProjectExec(window.child.output ++ columns :+ range, joined)
    val checked = checks.reduceOption(And).foldRight(withValues)(FilterExec(_, _))
    val result = ProjectExec(withValues.output.init, checked)
    result.setTagValue(RangedRows.Tag, this)
    EnsureRequirements(optimizeOutRepartition = false)(result)
  }

  private def byRange(columns: Seq[Alias], order: Seq[SortOrder], rows: SparkPlan) =
    WindowExec(columns, range +: keys, order, rows)

  /** A row for each range that has any: its number, and the combined totals. */
  private def totalsOf(terms: RangeTotals, order: Seq[SortOrder], rows: SparkPlan): SparkPlan = {
    val named = keys.map(Alias(_, "key")())
    val ofEachRange = terms.totalsInAnyOrder match {
      case Some(totals) => aggregated(range +: named, totals, rows)
      case None =>
        val (position, size) = (over(Rows, RunningRows), over(Rows, Whole))
        val lastRows = FilterExec(
          EqualTo(position.toAttribute, size.toAttribute),
          byRange(terms.totals :+ position :+ size, order, rows)
        )
        ProjectExec(range +: named :++ terms.totals.map(_.toAttribute), lastRows)
    }
    val combined = WindowExec(
      terms.combined,
      named.map(_.toAttribute),
      Seq(SortOrder(range, Ascending)),
      ShuffleExchangeExec(SinglePartition, ofEachRange)
    )
    ProjectExec(Alias(range, "range")() +: terms.combined.map(_.toAttribute), combined)
  }

  private def aggregated(by: Seq[NamedExpression], totals: Seq[Alias], rows: SparkPlan) = {
    val calls = totals.flatMap(_.collect { case call: AggregateExpression => call })
    val results = totals.map(_.transformDown { case call: AggregateExpression =>
      call.resultAttribute
    }.asInstanceOf[Alias])
    val inputs = (by ++ calls).flatMap(_.collect { case column: Attribute => column })
    val narrowed = ProjectExec(inputs.distinctBy(_.exprId), rows)
    AggUtils
      .planAggregateWithoutDistinct(by, calls, by.map(_.toAttribute) ++ results, narrowed)
      .head
  }

  private def withEdgeRows(needs: WindowNeeds): SparkPlan =
    if (needs.rowsBefore + needs.rowsAfter == 0) shuffled
    else {
      val (position, size) = (over(Rows, RunningRows), over(Rows, Whole))
      val isEdge = Or(
        LessThanOrEqual(position.toAttribute, Literal(needs.rowsAfter)),
        LessThan(Subtract(size.toAttribute, position.toAttribute), Literal(needs.rowsBefore))
      )
      val edges = FilterExec(isEdge, byRange(Seq(position, size), order, hotRows))
      val renamed = shuffled.output.map(column => Alias(column, column.name)())
      // The sort is stable, so each range's rows keep their order.
      val inOrder = SortExec(
        Seq(SortOrder(renamed.init.last.toAttribute, Ascending)),
        global = false,
        ShuffleExchangeExec(SinglePartition, ProjectExec(renamed, edges))
      )
      val (before, after) = (needs.rowsBefore.toInt, needs.rowsAfter.toInt)
      EdgeRowsExec(keys, order, ranges, before, after, shuffled, inOrder)
    }
}

private object RangedRows {

  /** Marks the operator that ends a split window, and drops the column of ranges. */
  private val Tag = TreeNodeTag[RangedRows]("rangedRows")

  /** Marks it too if that window is the first. A filter may lie beneath a later one. */
  private val HasAllRows = TreeNodeTag[Unit]("hasAllRows")

  /** If these rows are still in the ranges of a split window: those, and the rows with their range. */
  def beneath(rows: SparkPlan): Option[(RangedRows, SparkPlan)] = rows match {
    case ProjectExec(list, child) if list.forall(_.deterministic) =>
      val tagged = rows.getTagValue(Tag).filter(it => child.outputSet.contains(it.range))
      tagged.map(_ -> child).orElse(beneath(child)).map { case (ranged, below) =>
        val widened = ProjectExec(list :+ ranged.range, below)
        if (tagged.nonEmpty) widened.copyTagsFrom(rows)
        ranged -> widened
      }
    case FilterExec(test, child) if test.deterministic =>
      beneath(child).map { case (ranged, below) => ranged -> FilterExec(test, below) }
    case _ => None
  }
}
