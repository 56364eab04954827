package carpool.spark.plan.rules

import scala.util.{Failure, Success, Try}
import scala.util.chaining._

import carpool.metadata.common.Variable
import org.apache.spark.internal.Logging
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.plans.QueryPlan
import org.apache.spark.sql.execution.SparkPlan

/**
 * Stands between every rule and the use of its plan. It skips the rules that are turned off, validates
 * what the others give, and tells the [[RuleLog]]. An optional rule that throws, or that gives an
 * invalid plan, leaves the plan as it was.
 *
 * @param isStrict whether such a rule fails the job instead, so that a test cannot miss it
 */
class RuleRunner(isStrict: Boolean) extends Logging {

  /** Applies the rules of one phase in turn. */
  def apply[Code, Plan <: QueryPlan[Plan]](
      rules: Seq[PlanRule[Code]],
      plan: Plan,
      check: PlanFlaws.Check[Plan]
  )(rewrite: (Code, Plan) => Plan): Plan =
    rules.filter(_.isOn(plan.conf)).foldLeft(plan) { (before, rule) =>
      accepted(rule, before, check)(Try(rewrite(rule.code, before))).getOrElse(before)
    }

  /**
   * Applies the rules within a stage, and gives its rows. Operators that do not compile would run row
   * by row, where a filter computes its common parts ahead of their guards. So if the optional rules'
   * code does not compile, they are taken back.
   */
  def compiled[Code](rules: Seq[PlanRule[Code]], plan: SparkPlan, sendsBytecode: Boolean)(
      rewrite: (Code, SparkPlan) => SparkPlan
  ): RDD[InternalRow] = {
    def rowsAfter(chosen: Seq[PlanRule[Code]], mayInterpret: Boolean) = PrecompiledExec.rowsOf(
      apply(chosen, plan, PlanFlaws.inAStage)(rewrite),
      sendsBytecode,
      mayInterpret
    )
    try rowsAfter(rules, mayInterpret = false)
    catch {
      case failure: PrecompiledExec.NotCompiled =>
        val required = rules.filter(_.isRequired)
        try {
          val rows = rowsAfter(required, mayInterpret = false)
          if (isStrict) throw new IllegalStateException("an optional rule's code is wrong", failure)
          logWarning("A stage did not compile, so it runs without its optional rules", failure)
          rows
        } catch {
          // Then Spark's own code for it is too large, and Spark would run it row by row too.
          case _: PrecompiledExec.NotCompiled => rowsAfter(required, mayInterpret = true)
        }
    }
  }

  /**
   * What the rule made of `before`, unless it failed. A caller whose rules wait for rows runs them
   * itself, and brings each outcome here.
   */
  def accepted[Plan <: AnyRef](rule: PlanRule[_], before: Plan, check: PlanFlaws.Check[Plan])(
      outcome: Try[Plan]
  ): Option[Plan] =
    outcome.map(_.tap(after => PlanFlaws.requireNone(rule.name, check(before, after)))) match {
      case Success(after) =>
        RuleLog.current.filter(_ => after != before).foreach(_.noteFired(rule))
        Some(after)
      case Failure(failure) if rule.isRequired || isStrict => throw failure
      case Failure(failure) =>
        logWarning(s"${rule.name} failed, so the query is planned without it", failure)
        RuleLog.current.foreach(_.noteFailure(rule, failure))
        None
    }
}

/** It is strict in the unit tests, where Java's assertions are on, and in the system tests' pools. */
object RuleRunner
    extends RuleRunner(
      classOf[RuleRunner].desiredAssertionStatus ||
        Variable.CARPOOL_STRICT_RULES.value.filter(_ == "1").isPresent
    )
