package carpool.spark.adaptive

import scala.collection.mutable

import carpool.metadata.jobs.PlanChoices
import carpool.spark.plan.{Draft, JobSettings, Stage}
import carpool.spark.plan.rules.OwnFunctions
import carpool.spark.plan.rules.{PlanFlaws, PlanRule, RuleRunner}
import carpool.spark.task.{Choice, RowsBroadcast}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, ShuffleExchangeExec}

/**
 * Plans one operator again, from the rows that it will get. A rule may go only by the plan and by
 * what [[AdaptiveContext.rowsOf]] gives, and never by timing, memory or the pool. Then every attempt
 * and the reference choose alike. A rule that shapes the job's bytes records its choice, and samples
 * only through [[ThinnedPlan]].
 */
trait AdaptiveRule {

  /**
   * Gives the operator itself, or another plan with the same columns and rows. That may have any
   * partitioning and order, if it declares them truly: the operators above get the exchanges and
   * sorts that they then need.
   *
   * @param operator has its exchanges, and all beneath it has been decided
   */
  def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan]

  /** Is called instead where something relies on the operator's partitioning and order. */
  def keepingLayout(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] =
    Decision.Made(operator)
}

/**
 * What the rules may ask while they plan one query.
 *
 * @param scaleOf present if the stages run on only some of the rows: see `AdaptivePlanner.foresee`
 */
final class AdaptiveContext private[spark] (
    private[spark] val draft: Draft,
    private[adaptive] val scaleOf: Option[Stage => Double],
    runner: RuleRunner = RuleRunner
) {
  private val made = mutable.Buffer.empty[Choice]

  /** A key with fewer rows is never worth splitting. */
  val minRows: Long = JobSettings.minRowsToSplit(draft.executed.session)

  def record(choice: Choice): Unit = made += choice

  /** The cuts of that name that an earlier night chose. The rule must test that they suit the rows. */
  def frozenCuts(name: String): Option[Seq[String]] = draft.frozenCuts.get(name)

  /** Has the job's next night offered these cuts, unless they are too many to go in its record. */
  def freeze(name: String, cuts: Seq[String]): Unit =
    if (cuts.nonEmpty && cuts.map(_.length).sum <= AdaptiveContext.MaxFrozenChars)
      record(Choice(PlanChoices.CUTS, name, if (frozenCuts(name).contains(cuts)) Nil else cuts))

  private[spark] def choices: Seq[Choice] = made.toSeq

  /**
   * The rule's plan, or `before` if it is off, fails or would sample a program's own functions. Its
   * choices are recorded only with its plan.
   */
  private[spark] def checked(rule: PlanRule[_], before: SparkPlan)(
      rewrite: AdaptiveContext => Decision[SparkPlan]
  ): Decision[SparkPlan] = {
    val own = new AdaptiveContext(draft, scaleOf, runner)
    accepted(rule, before, PlanFlaws.inAQuery)(rewrite(own)).map { after =>
      if (after.nonEmpty) made ++= own.choices
      after.getOrElse(before)
    }
  }

  /** The context for the draft that the rule gives, or this one if the rule is off or fails. */
  private[spark] def redrafted(
      rule: PlanRule[AdaptiveContext => Decision[Draft]]
  ): Decision[AdaptiveContext] =
    accepted(rule, draft, PlanFlaws.unchecked[Draft])(rule.code(this))
      .map(_.fold(this)(new AdaptiveContext(_, scaleOf, runner)))

  private def accepted[Plan <: AnyRef](
      rule: PlanRule[_],
      before: Plan,
      check: PlanFlaws.Check[Plan]
  )(
      decide: => Decision[Plan]
  ): Decision[Option[Plan]] =
    if (!rule.isOn(draft.executed.conf)) Decision.Made(None)
    else
      Decision
        .attempt(decide)
        .unlessItRuns(sample => OwnFunctions.areIn(sample.plan))
        .map(_.flatMap(runner.accepted(rule, before, check)))

  /** Runs a plan that gives few rows, and that [[Draft.cut]] has cut at its exchanges. */
  def rowsOf(cut: SparkPlan): Decision[Array[InternalRow]] = rowsOf(draft.gather(cut))

  def rowsOf(stage: Stage): Decision[Array[InternalRow]] =
    Decision.Pending(Seq(stage), all => Decision.Made(RowsBroadcast.decode(all.head, stage.schema)))

  /** The rows that are shuffled for this child's parent, if a rule may shuffle them otherwise. */
  def shuffledRows(child: SparkPlan): Option[SparkPlan] = PlanFacts.unsorted(child) match {
    case exchange @ ShuffleExchangeExec(_, rows, ENSURE_REQUIREMENTS, _) =>
      Option.unless(draft.fixed.contains(exchange))(rows)
    case _ => None
  }
}

private object AdaptiveContext {
  private val MaxFrozenChars = 128 << 10
}
