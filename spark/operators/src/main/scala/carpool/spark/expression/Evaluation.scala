package carpool.spark.expression

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}

/**
 * Evaluates a query's expressions in Carpool's own operators. Spark's compilers compute common
 * subexpressions ahead of their guards, so `ArchitectureTest` lets no other class call these two.
 */
object Evaluation extends PredicateHelper {

  /** @param condition bound, and [[Total]] */
  def predicate(condition: Expression): BasePredicate = {
    require(Total(condition), s"$condition may not leave its operator")
    Predicate.create(condition)
  }

  /**
   * Statements that evaluate bound expressions, and the values that they leave in variables. Common
   * parts are computed first, so whatever Spark would evaluate apart must be [[Unshared]].
   */
  def sharingParts(ctx: CodegenContext, all: Seq[Expression]): (String, Seq[ExprCode]) = {
    // With a row and no variables, Spark moves long code to methods that cannot see the common parts.
    if (ctx.currentVars == null && commonParts(all).nonEmpty) {
      val ordinals = all.flatMap(_.collect { case column: BoundReference => column.ordinal })
      ctx.currentVars = Vector.fill(ordinals.maxOption.fold(0)(_ + 1))(null)
    }
    val common = ctx.subexpressionEliminationForWholeStageCodegen(all)
    val first = ctx.evaluateSubExprEliminationState(common.states.values)
    val values = ctx.withSubExprEliminationExprs(common.states)(all.map(_.genCode(ctx)).toVector)
    (first +: values.map(_.code)).mkString("\n") -> values.map(it => ExprCode(it.isNull, it.value))
  }

  private[expression] def commonParts(all: Seq[Expression]): Seq[Expression] = {
    val parts = new EquivalentExpressions
    all.foreach(parts.addExprTree(_))
    parts.getCommonSubexpressions
  }

  /**
   * Is true where the condition is. As in the code that Spark generates for a filter, each part is
   * evaluated only if those before it were true, whereas `AND` goes on after a null.
   */
  def inTurn(condition: Expression): Expression = inSparksOrder(condition)
    .map(part => if (part.nullable) Coalesce(Seq(part, Literal(false))) else part)
    .reduce(And)

  /** The parts of a condition. Spark tests columns for nulls first, and computed values last. */
  def inSparksOrder(condition: Expression): Seq[Expression] =
    splitConjunctivePredicates(condition).sortBy {
      case IsNotNull(_: Attribute) => 0
      case IsNotNull(child) if isNullIntolerant(child) => 2
      case _ => 1
    }
}
