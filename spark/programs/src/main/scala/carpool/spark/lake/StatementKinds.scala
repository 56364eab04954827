package carpool.spark.lake

import scala.util.Try

import org.apache.spark.sql.catalyst.analysis.{
  PersistedView,
  PlanWithUnresolvedIdentifier,
  UnresolvedExecuteImmediate
}
import org.apache.spark.sql.catalyst.plans.logical.{Call, LogicalPlan}
import org.apache.spark.sql.execution.command.CreateViewCommand

/** Tells from its parsed plan what a statement may do. It is a write unless it is known not to be. */
private object StatementKinds {

  /** The operators of which Spark's parser makes queries, `SET` and `USE`. */
  private val WriteNothing = Seq(
    "Aggregate DataFrameDropColumns Distinct Except Filter Generate GlobalLimit Intersect Join",
    "LateralJoin LocalLimit LocalRelation Offset OneRowRelation PipeOperator Pivot Project",
    "RelationTimeTravel RepartitionByExpression ResolvedInlineTable Sample ScriptTransformation Sort",
    "SubqueryAlias Union Unpivot UnresolvedHaving UnresolvedHint UnresolvedInlineTable",
    "UnresolvedRelation UnresolvedSubqueryColumnAliases UnresolvedTVFAliases",
    "UnresolvedTableValuedFunction UnresolvedWith WithWindowDefinition",
    "SetCommand SetCatalogAndNamespace UnresolvedNamespace"
  ).flatMap(_.split(' ')).toSet

  def mayWrite(parsed: LogicalPlan): Boolean = revealed(parsed).exists {
    case view: CreateViewCommand => view.viewType == PersistedView
    case other => !WriteNothing(other.nodeName)
  }

  /** Spark runs these while it analyses them, and a procedure may write in any way. */
  def writesUnseen(parsed: LogicalPlan): Boolean = revealed(parsed) match {
    case _: Call | _: UnresolvedExecuteImmediate => true
    case _ => false
  }

  /**
   * Spark builds an operator that has an `IDENTIFIER(...)` only once it knows the name. This builds
   * it with a made-up name, so the result shows the statement's kind, and must not be run.
   */
  def revealed(parsed: LogicalPlan): LogicalPlan = parsed.transformUp {
    case hidden: PlanWithUnresolvedIdentifier =>
      Try(hidden.planBuilder(Seq("computed"), hidden.children)).fold(_ => hidden, revealed)
  }
}
