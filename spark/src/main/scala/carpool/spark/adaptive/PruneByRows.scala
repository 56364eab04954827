package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.{Made, Pending}
import carpool.spark.plan.{ChunkScan, PruneFolders, Subqueries}
import carpool.spark.plan.rules.UserFunctions
import carpool.spark.task.{Choice, RowsBroadcast}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.BuildLeft
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeExec, ShuffleExchangeExec}
import org.apache.spark.sql.execution.joins.{BaseJoinExec, BroadcastHashJoinExec}
import org.apache.spark.sql.types._

/**
 * Leaves out the partition folders that a subquery's result rejects, or that no row of a broadcast
 * would match. The job fetches those rows anyway, so it runs no stage more. The filter and the join
 * stay, since a chunk can hold rows of several folders. See journal/plans-from-the-rows.md.
 */
private object PruneByRows extends PredicateHelper {

  /** A scan that is pruned no longer shares its shuffle with other jobs. */
  private val MaxPartLeft = 0.75

  /** It comes before all other rules, which may run the scans. */
  def apply(plan: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    if (context.scaleOf.nonEmpty || context.draft.isFixed(plan) || !plan.exists(hasFolders))
      Made(plan)
    else
      Decision.all(plan.children.map(apply(_, context))).map(plan.withNewChildren).flatMap {
        case filter @ FilterExec(_, scan: ChunkScan) => ofFilter(filter, scan, context)
        case join: BroadcastHashJoinExec => ofJoin(join, context)
        case other => Made(other)
      }

  private def ofFilter(filter: FilterExec, scan: ChunkScan, context: AdaptiveContext) = {
    val folders = AttributeSet(scan.output.filter(isFolderColumn(scan, _)))
    val tests = splitConjunctivePredicates(filter.condition).filter { test =>
      test.references.intersect(folders).nonEmpty && ExecSubqueryExpression.hasSubquery(test)
    }
    if (tests.isEmpty || UserFunctions.areIn(filter)) Made(filter)
    else {
      val cut = context.draft.cut(FilterExec(tests.reduce(And), scan))
      val stages = Subqueries.stagesIn(cut, None)
      Pending(
        stages,
        { blocks =>
          val byStage = stages.zip(blocks).toMap
          val values = Subqueries.withValues(it => RowsBroadcast.decode(byStage(it), it.schema))
          val test = cut.expressions.head.transformUp(values)
          Made(filter.copy(child = pruned(scan, test, context)))
        }
      )
    }
  }

  def ofJoin(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] = operator match {
    case join: BroadcastHashJoinExec if join.joinType == Inner || join.joinType == LeftSemi =>
      val pairs = join.leftKeys.zip(join.rightKeys)
      val (build, streamed, keys) =
        if (join.buildSide == BuildLeft) (join.left, join.right, pairs)
        else (join.right, join.left, pairs.map(_.swap))
      val usable = keys.filter { case (built, probed) =>
        isPlain(built) && isPlain(probed) && reachesFolders(streamed, probed, context)
      }
      build match {
        case BroadcastExchangeExec(_, rows) if usable.nonEmpty && !UserFunctions.areIn(rows) =>
          context.rowsOf(context.draft.cut(rows)).map { all =>
            val left = usable.foldLeft(streamed) { case (plan, (built, probed)) =>
              val valueOf = BindReferences.bindReference(built, rows.output)
              val values = all.iterator.map(valueOf.eval).filter(_ != null).toSet
              scansOf(plan, probed, context)((scan, key) =>
                pruned(scan, InSet(key, values), context)
              )
            }
            join.mapChildren(side => if (side eq streamed) left else side)
          }
        case _ => Made(join)
      }
    case _ => Made(operator)
  }

  /** A key that the driver can compute without any risk, and whose equal values are identical. */
  private def isPlain(key: Expression): Boolean = (key match {
    case _: Attribute => true
    case cast: Cast =>
      cast.child.isInstanceOf[Attribute] && Cast.canUpCast(cast.child.dataType, cast.dataType)
    case _ => false
  }) && (key.dataType match {
    case ByteType | ShortType | IntegerType | LongType | DateType | BooleanType => true
    case text: StringType => UnsafeRowUtils.isBinaryStable(text)
    case _ => false
  })

  private def reachesFolders(plan: SparkPlan, key: Expression, context: AdaptiveContext) = {
    var isReached = false
    scansOf(plan, key, context) { (scan, _) =>
      isReached = true
      scan
    }
    isReached
  }

  /**
   * Changes each scan whose folder column is the key's one column, if dropping the scan's rows with
   * some value changes only the plan's rows with that value.
   */
  private def scansOf(plan: SparkPlan, key: Expression, context: AdaptiveContext)(
      change: (ChunkScan, Expression) => SparkPlan
  ): SparkPlan = {
    val column = key.references.head
    def beneath(child: SparkPlan, source: Option[Attribute]) = source.fold(child) { renamed =>
      scansOf(child, key.transformUp { case _: Attribute => renamed }, context)(change)
    }
    def sourceIn(list: Seq[NamedExpression])(of: Attribute) = PlanFacts.source(of, list)
    plan match {
      case _ if !plan.outputSet.contains(column) || context.draft.isFixed(plan) => plan
      case _ if !plan.expressions.forall(_.deterministic) => plan
      case scan: ChunkScan => if (isFolderColumn(scan, column)) change(scan, key) else scan
      case ProjectExec(list, _) => plan.mapChildren(beneath(_, sourceIn(list)(column)))
      case _: FilterExec | _: SortExec | _: ShuffleExchangeExec =>
        plan.mapChildren(beneath(_, Some(column)))
      case union: UnionExec =>
        val place = union.output.indexWhere(_.exprId == column.exprId)
        union.mapChildren(child => beneath(child, Some(child.output(place))))
      case aggregate: BaseAggregateExec =>
        val grouped = sourceIn(aggregate.resultExpressions)(column)
        plan.mapChildren(beneath(_, grouped.flatMap(sourceIn(aggregate.groupingExpressions))))
      case join: BaseJoinExec =>
        val kept = PlanFacts.sidesWithoutNulls(join)
        join.mapChildren(side => beneath(side, Option.when(kept.exists(_ eq side))(column)))
      case _ => plan
    }
  }

  private def pruned(scan: ChunkScan, test: Expression, context: AdaptiveContext): ChunkScan = {
    val (before, left) = (scan.snapshot, PruneFolders.by(test, scan.snapshot, scan.output))
    if (left.plannedRows > MaxPartLeft * before.plannedRows) scan
    else {
      val rows = s"${left.plannedRows} of ${before.plannedRows} rows"
      context.record(Choice(Choice.PrunedScans, s"table $before", Seq(rows)))
      scan.copy(snapshot = left)
    }
  }

  private def hasFolders(operator: SparkPlan) = operator match {
    case scan: ChunkScan => scan.snapshot.hasFolders
    case _ => false
  }

  private def isFolderColumn(scan: ChunkScan, column: Attribute) =
    scan.snapshot.hasFolders && scan.output.zip(scan.columns).exists { case (own, place) =>
      own.exprId == column.exprId && scan.snapshot.folderColumns(scan.snapshot.schema(place).name)
    }
}
