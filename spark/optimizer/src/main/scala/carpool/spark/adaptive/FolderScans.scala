package carpool.spark.adaptive

import carpool.spark.expression.Total
import carpool.spark.plan.{ChunkScan, FixedParts}
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeExec, ShuffleExchangeExec}
import org.apache.spark.sql.execution.joins.BaseJoinExec
import org.apache.spark.sql.execution.python.EvalPythonExec
import org.apache.spark.sql.execution.window.{WindowExecBase, WindowGroupLimitExec}

/** Follows a join's key down to the scans whose partition folders give its value. */
private[spark] object FolderScans extends AliasHelper {

  /**
   * @param value in terms of the rows that have been reached
   * @param sparkPrunes whether Spark may leave folders unread because of this key
   * @param mayThrow whether anything between those rows and the join may throw
   * @param isDirect whether the key's column was only passed on, by operators such as filters and joins
   */
  final case class Key(
      value: Expression,
      sparkPrunes: Boolean,
      mayThrow: Boolean,
      isDirect: Boolean
  ) {
    def needsFilter: Boolean = sparkPrunes && mayThrow
  }

  def reachedIn(plan: SparkPlan, above: Key, fixed: FixedParts): Seq[(SparkPlan, Key)] = {
    val found = Seq.newBuilder[(SparkPlan, Key)]
    changed(plan, above, fixed) { (scan, key) =>
      found += scan -> key
      scan
    }
    found.result()
  }

  /**
   * Changes each scan whose folder columns give the key, if dropping the scan's rows with some value of
   * the key changes only the plan's rows with that value.
   */
  def changed(plan: SparkPlan, above: Key, fixed: FixedParts)(
      change: (SparkPlan, Key) => SparkPlan
  ): SparkPlan = {
    val (key, columns) = (above.value, above.value.references)
    def beneath(child: SparkPlan, value: Expression = key, isDirect: Boolean = true) = {
      val next =
        Key(value, above.sparkPrunes, above.mayThrow || mayThrow(plan), above.isDirect && isDirect)
      changed(child, next, fixed)(change)
    }
    def through(lists: Seq[NamedExpression]*) = {
      val value = lists.foldLeft(key)((it, list) => replaceAlias(it, getAliasMap(list)))
      plan.mapChildren(beneath(_, value, value.map(_.getClass) == key.map(_.getClass)))
    }
    def ifAmong(passed: Seq[Expression]) =
      if (!columns.forall(column => passed.exists(column.semanticEquals))) plan
      else plan.mapChildren(beneath(_, isDirect = false))
    plan match {
      case _ if columns.isEmpty || !columns.subsetOf(plan.outputSet) || fixed.contains(plan) =>
        plan
      case _ if !plan.expressions.forall(_.deterministic) => plan
      case scan @ (_: LeafExecNode | _: ColumnarToRowExec) =>
        if (columns.subsetOf(folderColumns(scan))) change(scan, above) else scan
      case ProjectExec(list, _) => through(list)
      case _: FilterExec | _: SortExec | _: ShuffleExchangeExec => plan.mapChildren(beneath(_))
      case _: BroadcastExchangeExec => plan.mapChildren(beneath(_, isDirect = false))
      case union: UnionExec =>
        union.mapChildren { child =>
          val own = AttributeMap(union.output.zip(child.output))
          beneath(child, key.transformUp { case column: Attribute => own(column) })
        }
      case aggregate: BaseAggregateExec =>
        val grouped = replaceAlias(key, getAliasMap(aggregate.resultExpressions)).references
        if (!grouped.subsetOf(AttributeSet(aggregate.groupingExpressions.map(_.toAttribute)))) plan
        else through(aggregate.resultExpressions, aggregate.groupingExpressions)
      case join: BaseJoinExec =>
        val kept =
          PlanFacts.sidesWithoutNulls(join).filterNot(PruningJoin.wasPrunedBy(_, join))
        join.mapChildren(side => if (kept.exists(_ eq side)) beneath(side) else side)
      case window: WindowExecBase => ifAmong(window.partitionSpec)
      case limit: WindowGroupLimitExec => ifAmong(limit.partitionSpec)
      case _: GenerateExec | _: EvalPythonExec => ifAmong(plan.children.head.output)
      case ExpandExec(copies, output, _) =>
        val same = output.zip(copies.transpose).collect {
          case (column, values) if values.forall(_.semanticEquals(values.head)) =>
            column -> values.head
        }
        val sources = AttributeMap(same)
        if (!columns.forall(sources.contains)) plan
        else {
          val value = key.transformUp { case column: Attribute => sources(column) }
          plan.mapChildren(beneath(_, value, isDirect = false))
        }
      case _ => plan
    }
  }

  def folderColumns(operator: SparkPlan): AttributeSet = {
    def named(names: Seq[String]) = operator.output.filter(column => names.contains(column.name))
    AttributeSet(operator match {
      case scan: ChunkScan if scan.snapshot.hasFolders =>
        val names = scan.snapshot.folderColumns
        scan.output.zip(scan.columns).collect {
          case (column, place) if names(scan.snapshot.schema(place).name) => column
        }
      case ColumnarToRowExec(scan) => folderColumns(scan).toSeq
      case scan: FileSourceScanExec => named(scan.relation.partitionSchema.names.toSeq)
      // The class of a Hive table's scan is private to Spark.
      case other =>
        other.productIterator.toSeq.flatMap {
          case table: HiveTableRelation => named(table.partitionCols.map(_.name))
          case _ => Nil
        }
    })
  }

  private def mayThrow(operator: SparkPlan): Boolean = operator.expressions.exists {
    case key: SortOrder => !Total(key.child)
    case hash: HashPartitioning => !hash.expressions.forall(Total(_))
    case other => !Total(other)
  }
}
