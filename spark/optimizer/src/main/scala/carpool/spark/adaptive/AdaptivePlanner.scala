package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.{Made, Pending}
import carpool.spark.plan.{AskedLayouts, LastStage, Stage}
import org.apache.spark.sql.execution.{CoalesceExec, SortExec, SparkPlan}
import org.apache.spark.sql.execution.datasources.v2.MergeRowsExec
import org.apache.spark.sql.execution.exchange.{EnsureRequirements, Exchange}

/**
 * Takes the place of Spark's adaptive execution. It plans a query again from the leaves up, and runs
 * the stages beneath an operator only as far as a rule asks for their rows. See journal/skew.md.
 */
object AdaptivePlanner {
  private val Rules: Seq[AdaptiveRule] =
    Seq(
      SplitJoins,
      SmallSides,
      SplitWindows,
      KeptPartitions,
      FiltersAtHolders,
      UnevenAggregates,
      DistinctsByGroup,
      UselessPartials,
      NeighbourKeys
    )

  /**
   * The stage to run in place of `last`. The stages that no rule changes keep their ids.
   *
   * @param keepsLayout whether the caller relies on how the query's rows are partitioned
   */
  def apply(last: Stage, keepsLayout: Boolean = false): Decision[Stage] =
    plan(last, keepsLayout, None)

  /**
   * What [[apply]] would probably give, for a caller that runs the stages on a sample of the tables.
   * A sample shows hot keys. It cannot show that a side is small or which folders match.
   *
   * @param scaleOf how many rows of the tables each row that a stage reads stands for
   */
  def foresee(last: Stage, scaleOf: Stage => Double): Decision[Stage] =
    plan(last, keepsLayout = false, Some(scaleOf))

  private def plan(
      last: Stage,
      keepsLayout: Boolean,
      scaleOf: Option[Stage => Double]
  ): Decision[Stage] = last match {
    case planned: LastStage if planned.draft.nonEmpty =>
      val draft = planned.draft.get
      def inSession(decide: => Decision[Stage]): Decision[Stage] =
        draft.executed.session.withActive(decide) match {
          case Pending(stages, resume) => Pending(stages, blocks => inSession(resume(blocks)))
          case made => made
        }
      inSession {
        for {
          prunable <- new AdaptiveContext(draft, scaleOf).redrafted("PruneByRows") { _ =>
            Made(PruneByRows.withoutEarlySamples(draft))
          }
          fitting <- prunable.redrafted("MultiplyingJoins")(MultiplyingJoins(_))
          paying <- fitting.redrafted("UselessRides")(UselessRides(_))
          context <- paying.redrafted("UnevenSharing")(UnevenSharing(_))
          even = context.draft
          pruned <- context.checked("PruneByRows", even.executed)(PruneByRows(even.executed, _))
          plan <- context.checked("AdaptivePlanner", pruned)(new Walk(_).adapt(pruned, keepsLayout))
        } yield {
          val isSame = (even eq draft) && (plan eq draft.executed) && context.choices.isEmpty
          if (isSame) last else even.lastStage(plan, context.choices)
        }
      }
    case _ => Made(last)
  }

  /** Without the sort that was put there only for its parent. */
  private[adaptive] def unsorted(child: SparkPlan): SparkPlan = child match {
    case SortExec(_, false, rows, _) if child.getTagValue(SparkPlan.LOGICAL_PLAN_TAG).isEmpty =>
      rows
    case _ => child
  }

  private final class Walk(context: AdaptiveContext) {
    private val draft = context.draft
    private val isReliedOn = AskedLayouts.reliedOnBy(draft.executed)

    def adapt(operator: SparkPlan, keepsLayout: Boolean): Decision[SparkPlan] =
      if (draft.isFixed(operator)) Made(operator)
      else {
        val childrenKeepLayout = operator match {
          case _: Exchange => false
          // MERGE finds a row that is matched twice only if one task has both matches.
          case _: MergeRowsExec | _: CoalesceExec => true
          case _ => keepsLayout
        }
        def adapted(child: SparkPlan) =
          if (PruningJoin.wasPrunedBy(child, operator, draft)) Made(child)
          else adapt(child, childrenKeepLayout)
        Decision.all(operator.children.map(adapted)).flatMap { children =>
          val current: Decision[SparkPlan] = Made(withChildren(operator, children))
          if (keepsLayout || isReliedOn(operator))
            current
              .flatMap(it => context.checked("SplitWindows", it)(SplitWindows.leaveWhole(it, _)))
          else Rules.foldLeft(current)((plan, rule) => plan.flatMap(applied(rule, _)))
        }
      }

    private def applied(rule: AdaptiveRule, operator: SparkPlan) =
      context.checked(rule.getClass.getSimpleName.stripSuffix("$"), operator)(rule(operator, _))

    private def withChildren(operator: SparkPlan, children: Seq[SparkPlan]): SparkPlan =
      if (operator.children.corresponds(children)(_ eq _)) operator
      else {
        // A sort must come after any exchange that is added now.
        val inputs = children.lazyZip(operator.requiredChildOrdering).map { (child, order) =>
          if (order.isEmpty) child else unsorted(child)
        }
        EnsureRequirements(optimizeOutRepartition = false)(operator.withNewChildren(inputs))
      }
  }
}
