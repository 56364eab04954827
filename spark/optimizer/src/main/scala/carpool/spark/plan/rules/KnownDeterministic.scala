package carpool.spark.plan.rules

import org.apache.spark.sql.catalyst.expressions.{Expression, TaggingExpression}

/**
 * Marks an expression that Spark calls nondeterministic, where we know that it cannot make two runs
 * of a job differ. Spark's optimiser still leaves it in its place.
 */
final case class KnownDeterministic(child: Expression) extends TaggingExpression {
  override protected def withNewChildInternal(newChild: Expression): Expression = copy(newChild)
}
