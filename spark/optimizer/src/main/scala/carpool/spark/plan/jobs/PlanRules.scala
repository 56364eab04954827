package carpool.spark.plan.jobs

import carpool.metadata.jobs.SparkSettings
import carpool.spark.adaptive._
import carpool.spark.aggregate.BatchedAggregates
import carpool.spark.expression.{KeptBrackets, SortedMaps}
import carpool.spark.operators.{CheaperExpressions, GroupSizeLimits, PagedRows, SortInputs}
import carpool.spark.plan._
import carpool.spark.plan.exchanges._
import carpool.spark.plan.rules._
import carpool.spark.plan.rules.PlanRule.{optional, required, ChangesBytes, KeepsBytes}
import carpool.spark.window.{CompiledMergeJoins, CompiledWindows}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.internal.SQLConf

/**
 * All of Carpool's planning rules, in the order in which they run. SQL jobs, scripts and programs go
 * through the same phases, and every rule goes through the [[RuleRunner]]. See journal/plan-rules.md.
 *
 * A new rule needs a line here. An optional one also needs a line in docs/plan-rules.md, and a query in
 * `OptionalRulesTest` that triggers it.
 */
private[spark] object PlanRules extends StageRules {
  private type Phase[Code] = Seq[PlanRule[Code]]

  /** After Spark's optimiser. They are repeated until none of them changes the plan. */
  private val Logical: Phase[Rule[LogicalPlan]] = Seq(
    required("DistinctsInQueryOrder", ChangesBytes, DistinctsInQueryOrder),
    optional("PruneFolders", ChangesBytes, PruneFolders),
    required("IntervalKeys", ChangesBytes, IntervalKeys),
    optional("SmallerJoinsFirst", ChangesBytes, SmallerJoinsFirst),
    optional("EarlyLookups", ChangesBytes, EarlyLookups),
    required("SortedMaps", ChangesBytes, SortedMaps),
    required("KeptBrackets", ChangesBytes, KeptBrackets)
  )

  /**
   * Once for each query, when Spark has placed its exchanges. They go by the query and the catalog.
   * `Replies` is last, since it leaves on its result the plan that is to run if it is taken back.
   */
  private val Exchanges: Phase[(SparkPlan, QueryUse) => SparkPlan] = Seq(
    optional("AggregatesByJoinKeys", ChangesBytes, (plan, _) => AggregatesByJoinKeys(plan)),
    optional("Replies", ChangesBytes, Replies(_, _, GuardedScans.hidden))
  )

  /** As a query starts. They take back the replies and the sharing that its rows do not bear out. */
  private[jobs] val DraftFromRows: Phase[AdaptiveContext => Decision[Draft]] = Seq(
    required("RidesAfterPruning", KeepsBytes, PruneByRows.withoutEarlySamples),
    optional("MultiplyingJoins", ChangesBytes, MultiplyingJoins(_)),
    optional("UselessRides", KeepsBytes, UselessRides(_)),
    optional("UnevenSharing", KeepsBytes, UnevenSharing(_)),
    required("UnevenStripes", ChangesBytes, UnevenStripes(_))
  )

  /** Next, on the whole query. */
  private[jobs] val QueryFromRows: Phase[AdaptiveRule] = Seq(
    optional(PruneByRows.Name, ChangesBytes, PruneByRows)
  )

  /** Next, on each operator that may change, from the leaves up. */
  private[jobs] val OperatorFromRows: Phase[AdaptiveRule] = Seq(
    optional("SplitJoins", ChangesBytes, SplitJoins),
    optional("SmallSides", ChangesBytes, SmallSides),
    optional("SplitWindows", ChangesBytes, SplitWindows),
    optional("KeptPartitions", ChangesBytes, KeptPartitions),
    optional("FiltersAtHolders", KeepsBytes, FiltersAtHolders),
    optional("UnevenAggregates", ChangesBytes, UnevenAggregates),
    optional("DistinctsByGroup", KeepsBytes, DistinctsByGroup),
    optional("UselessPartials", KeepsBytes, UselessPartials),
    optional("NeighbourKeys", KeepsBytes, NeighbourKeys)
  )

  /** On every plan that is cut into stages: a query before and after its rows are seen, or a sample. */
  private val BeforeCutting: Phase[SparkPlan => SparkPlan] = Seq(
    required("Repeatable", ChangesBytes, Repeatable(_)),
    optional("LateColumns", KeepsBytes, it => new LateColumns(CanonicalPlans.readTwiceIn(it))(it))
  )

  /** Right after those, in the jobs for which a night's plan has chosen stripes. */
  private[jobs] val Stripes: PlanRule[(SparkPlan, KeyStripes) => SparkPlan] =
    optional("KeyStripes", ChangesBytes, (plan, stripes) => stripes.applyTo(plan))

  /**
   * They put Carpool's operators in place of Spark's. A stage has its id by then, so none of them may
   * change a byte.
   */
  private val WithinAStage: Phase[(SparkPlan, StageOutput) => SparkPlan] = Seq(
    optional("RedundantSteps", KeepsBytes, (plan, _) => RedundantSteps(plan)),
    optional("BatchedAggregates", KeepsBytes, (plan, _) => BatchedAggregates(plan)),
    optional("CompiledWindows", KeepsBytes, (plan, _) => CompiledWindows(plan)),
    required("GroupSizeLimits", KeepsBytes, (plan, _) => GroupSizeLimits(plan)),
    optional("CheaperExpressions", KeepsBytes, (plan, _) => CheaperExpressions(plan)),
    optional("SortInputs", KeepsBytes, (plan, _) => SortInputs(plan)),
    optional(
      "ColumnarMaps",
      KeepsBytes,
      (plan, output) => if (output == StageOutput.Shuffle) ColumnarMaps(plan) else plan
    ),
    required("RowTransitions", KeepsBytes, (plan, _) => RowTransitions(plan)),
    required("PagedRows", KeepsBytes, (plan, _) => PagedRows.within(plan)),
    optional("CompiledMergeJoins", KeepsBytes, (plan, _) => CompiledMergeJoins(plan)),
    optional(
      "PagedOutput",
      KeepsBytes,
      {
        case (plan, StageOutput.Shuffle) => PagedRows.intoShuffle(plan)
        case (plan, StageOutput.Files) => PagedRows.intoFile(plan)
        case (plan, StageOutput.Rows) => plan
      }
    )
  )

  val All: Seq[PlanRule[_]] = Seq[Seq[PlanRule[_]]](
    Logical,
    Exchanges,
    DraftFromRows,
    QueryFromRows,
    OperatorFromRows,
    BeforeCutting,
    Seq(Stripes),
    WithinAStage
  ).flatten

  /** For a session's `extraOptimizations`. */
  object AfterSparksOptimizer extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan =
      RuleRunner(Logical, plan, PlanFlaws.unchecked[LogicalPlan])(_(_))
  }

  /**
   * Every query that runs on the pool comes here once, and no command does. So this is where a bad
   * setting of the rules is refused, and a later `SET` can still mend it.
   *
   * @param query as Spark has planned it
   */
  def exchanges(query: SparkPlan, use: QueryUse): SparkPlan = {
    JobSettings.requireValidThresholds(query.session)
    requireOptional(query.conf)
    val check: PlanFlaws.Check[SparkPlan] =
      (before, after) => PlanFlaws.inAQuery(before, after) ++ GuardedScans.hidden(before, after)
    RuleRunner(Exchanges, WithoutCodegen(query), check)(_(_, use))
  }

  override def beforeCutting(plan: SparkPlan): SparkPlan =
    RuleRunner(BeforeCutting, WithoutCodegen(plan), PlanFlaws.inAQuery)(_(_))

  override def withStripes(plan: SparkPlan, stripes: Option[KeyStripes]): SparkPlan =
    stripes.fold(plan)(chosen => RuleRunner(Seq(Stripes), plan, KeyStripes.flaws)(_(_, chosen)))

  override def compiled(
      plan: SparkPlan,
      output: StageOutput,
      sendsBytecode: Boolean
  ): RDD[InternalRow] =
    RuleRunner.compiled(WithinAStage, plan, sendsBytecode)(_(_, output))

  private def requireOptional(conf: SQLConf): Unit = {
    def refuse(reason: String) = {
      val choices = All.filterNot(_.isRequired).map(_.name).sorted.mkString(", ")
      throw SparkSettings.refusal(DisabledRules.Key, s"$reason. These can be turned off: $choices")
    }
    for (name <- DisabledRules.in(conf)) All.find(_.name == name) match {
      case None => refuse(s"no rule is named '$name'")
      case Some(rule) => if (rule.isRequired) refuse(s"a job cannot be planned without $name")
    }
  }
}
