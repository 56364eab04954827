package carpool.spark.plan

import scala.util.chaining._

import carpool.spark.aggregate.BatchedAggregates
import carpool.spark.operators.{CheaperExpressions, GroupSizeLimits, PagedRows, SortInputs}
import carpool.spark.plan.rules.{Checked, ColumnarMaps, RedundantSteps}
import carpool.spark.window.{CompiledMergeJoins, CompiledWindows}
import org.apache.spark.sql.execution.{ApplyColumnarRulesAndInsertTransitions, SparkPlan}

/**
 * Puts Carpool's operators in place of Spark's, in a stage whose scans have been bound. Each rule's plan
 * is validated. No rule changes a row, so the stage's id need not know of them.
 */
private[plan] object FasterOperators {
  private val check = Checked.withinAStage

  def apply(bound: SparkPlan, isShuffled: Boolean, writesFiles: Boolean): SparkPlan = {
    val faster = bound
      .pipe(optional("RedundantSteps", RedundantSteps(_)))
      .pipe(optional("BatchedAggregates", BatchedAggregates(_)))
      .pipe(optional("CompiledWindows", CompiledWindows(_)))
      .pipe(required("GroupSizeLimits", GroupSizeLimits(_)))
      .pipe(optional("CheaperExpressions", CheaperExpressions(_)))
      .pipe(optional("SortInputs", SortInputs(_)))
    val transitions = ApplyColumnarRulesAndInsertTransitions(Nil, outputsColumnar = false)
    def columnar(rows: SparkPlan) = if (isShuffled) ColumnarMaps(faster, transitions(_)) else rows
    def paged(rows: SparkPlan) =
      if (isShuffled) PagedRows.intoShuffle(rows)
      else if (writesFiles) PagedRows.intoFile(rows)
      else rows
    transitions(faster)
      .pipe(optional("ColumnarMaps", columnar))
      .pipe(required("PagedRows", PagedRows.within))
      .pipe(optional("CompiledMergeJoins", CompiledMergeJoins(_)))
      .pipe(optional("PagedRows", paged))
  }

  private def optional(name: String, rule: SparkPlan => SparkPlan)(plan: SparkPlan) =
    check(name, plan)(rule(plan))

  private def required(name: String, rule: SparkPlan => SparkPlan)(plan: SparkPlan) =
    check.required(name, plan)(rule(plan))
}
