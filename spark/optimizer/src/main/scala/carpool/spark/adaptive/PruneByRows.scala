package carpool.spark.adaptive

import scala.util.Try

import carpool.spark.adaptive.Decision.{Made, Pending}
import carpool.spark.plan.{ChunkScan, Draft, PruneFolders, Subqueries}
import carpool.spark.plan.rules.{DisabledRules, UserFunctions}
import carpool.spark.task.{Choice, RowsBroadcast}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution._

/**
 * Leaves out the partition folders that a subquery's result rejects, or that no row of a join's small
 * side would match. The filter and the join stay, since a chunk can hold rows of several folders. See
 * journal/plans-from-the-rows.md.
 *
 * Spark never reads such a folder. So if anything between the scan and the join may throw, a filter
 * first drops the folder's rows, whether or not any chunk is left out.
 */
private[spark] object PruneByRows extends AdaptiveRule with PredicateHelper {

  val Name = "PruneByRows"

  /** A scan that is pruned no longer shares its shuffle with other jobs. */
  private val MaxPartLeft = 0.75

  /**
   * An aggregate on a shared shuffle is sampled before this rule, and so with the rows of every folder.
   * This takes such aggregates off the shuffle if some of those rows may have to be dropped.
   */
  def withoutEarlySamples(context: AdaptiveContext): Decision[Draft] = {
    val draft = context.draft
    val rides = draft.shortcuts.aggregates.filter(ride => hasFolders(ride.table))
    def mayDropRows(operator: SparkPlan) = PruningJoin.of(operator, draft).exists(_.mayDropRows)
    if (rides.isEmpty || !draft.executed.exists(mayDropRows)) Made(draft)
    else Made(draft.withShortcuts(draft.shortcuts.withoutAggregatesOn(rides.map(_.keys))))
  }

  /** It comes before all other rules, which may run the scans. */
  override def apply(plan: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    if (context.scaleOf.nonEmpty || context.draft.fixed.contains(plan) || !plan.exists(hasFolders))
      Made(plan)
    else
      Decision.all(plan.children.map(apply(_, context))).map(plan.withNewChildren).flatMap {
        case filter @ FilterExec(_, scan: ChunkScan) => ofFilter(filter, scan, context)
        case other => ofJoin(other, context).map(FolderSemiJoins(_, context.draft))
      }

  private def ofFilter(filter: FilterExec, scan: ChunkScan, context: AdaptiveContext) = {
    val folders = FolderScans.folderColumns(scan)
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

  /** For a rule that has made the join's side a broadcast, after this one has run. */
  def ofNewBroadcast(join: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    if (DisabledRules.in(join.conf).contains(Name)) Made(join) else ofJoin(join, context)

  private def ofJoin(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    PruningJoin.of(operator, context.draft).fold[Decision[SparkPlan]](Made(operator)) { join =>
      context.rowsOf(context.draft.cut(join.small)).map { rows =>
        join.withLarge(prunedBy(rows, join, context))
      }
    }

  private def prunedBy(rows: Array[InternalRow], join: PruningJoin, context: AdaptiveContext) =
    join.keys.foldLeft(join.large) { case (plan, (smallKey, largeKey)) =>
      val valueOf = BindReferences.bindReference(smallKey, join.small.output)
      // If the key throws, it is for the job to say so.
      Try(rows.iterator.map(valueOf.eval).filter(_ != null).toSet).toOption.fold(plan) { values =>
        FolderScans.changed(plan, largeKey, context.draft.fixed) {
          case (scan: ChunkScan, key) if key.needsFilter || key.isDirect =>
            val test = InSet(key.value, values)
            val left: SparkPlan = pruned(scan, test, context)
            if (key.needsFilter) PruneFolders.rowsToKeep(test, scan).fold(left)(FilterExec(_, left))
            else left
          case (scan, _) => scan
        }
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
    case other => FolderScans.folderColumns(other).nonEmpty
  }
}
