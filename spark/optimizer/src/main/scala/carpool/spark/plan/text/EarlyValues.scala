package carpool.spark.plan.text

import scala.util.Try

import org.apache.spark.sql.catalyst.analysis.{
  ExpressionWithUnresolvedIdentifier,
  PlanWithUnresolvedIdentifier,
  UnresolvedTableValuedFunction
}
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, Literal}
import org.apache.spark.sql.catalyst.parser.ParserInterface
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer.{IDENTIFIER_KW, PIVOT, RANGE}
import org.apache.spark.sql.catalyst.plans.logical.Pivot
import org.apache.spark.sql.execution.command.CreateSQLFunctionCommand

/**
 * The expressions that Spark evaluates while it analyses a statement, so that the analysed plan has
 * only their values: the arguments of `range` and `IDENTIFIER`, and the values of a `PIVOT`.
 */
private[plan] object EarlyValues {
  private val Keywords = Set(IDENTIFIER_KW, PIVOT, RANGE)

  /**
   * The statement with a call of `function` around each such expression that is no literal. It changes
   * the text and not the plan, because Spark parses a view's text again wherever the view is used.
   */
  def passedThrough(function: String, statement: String, parser: ParserInterface): String =
    if (!SqlText.wordsOf(statement).exists(word => Keywords(word.getType))) statement
    else {
      def changed(text: String, parse: String => Product) =
        inserted(function, text, parse(text), parser)
      parser.parsePlan(statement) match {
        // Its body is still text, with which the statement ends.
        case definition: CreateSQLFunctionCommand =>
          val body = definition.queryText.orElse(definition.exprText).get
          val parse: String => Product =
            if (definition.queryText.nonEmpty) parser.parseQuery else parser.parseExpression
          statement.patch(statement.lastIndexOf(body), changed(body, parse), body.length)
        case parsed => changed(statement, _ => parsed)
      }
    }

  private def inserted(function: String, text: String, parsed: Product, parser: ParserInterface) = {
    val insertions = for {
      value <- in(parsed) if !value.isInstanceOf[Literal]
      (first, last) <- value.origin.startIndex.zip(value.origin.stopIndex).toSeq
      // The origin of a few expressions, such as `a IS NULL`, is only a part of their text.
      own <- Try(parser.parseExpression(SqlText.textOf(text, first, last))).toOption
      if own.getClass == value.getClass
    } yield Seq(first -> s" $function(", last + 1 -> ")")
    insertions.distinct.flatten.sortBy(_._1).foldRight(text) { case ((place, added), soFar) =>
      soFar.patch(soFar.offsetByCodePoints(0, place), added, 0)
    }
  }

  /** It follows every field, since a CTE or a view's query is no child of its statement. */
  private def in(part: Any): Seq[Expression] = part match {
    case parts: Iterable[_] => parts.toSeq.flatMap(in)
    case node: Product => of(node) ++ node.productIterator.flatMap(in)
    case _ => Nil
  }

  private def of(node: Product): Seq[Expression] = node match {
    case named: PlanWithUnresolvedIdentifier => Seq(named.identifierExpr)
    case named: ExpressionWithUnresolvedIdentifier => Seq(named.identifierExpr)
    case call: UnresolvedTableValuedFunction if call.name.last.equalsIgnoreCase("range") =>
      call.functionArgs
    case pivot: Pivot =>
      pivot.pivotValues.map {
        case Alias(value, _) => value
        case value => value
      }
    case _ => Nil
  }
}
