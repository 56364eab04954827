package carpool.spark.clock

import scala.collection.mutable
import scala.util.Try
import scala.util.matching.Regex

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.types.{DateType, StringType, TimestampNTZType, TimestampType}

/**
 * Follows the present time through an analysed statement. A stamp is a column that is only that time.
 *
 * @param earlierStamps those of earlier queries, whose plans a checkpoint has cut off
 */
final class ClockUses(statement: LogicalPlan, earlierStamps: ExprId => Boolean = _ => false) {
  import ClockUses._

  private val operators = operatorsIn(statement)
  private val stamps = mutable.Set.empty[ExprId]

  while (operators.flatMap(stampsMadeBy).map(it => stamps.add(it.exprId)).contains(true)) ()

  def exist: Boolean = operators.exists(_.expressions.exists(_.exists(readsClock)))

  def stampsInOutput: Seq[ExprId] = statement.output.filter(isStamp).map(_.exprId)

  def areMoreThanStamps: Boolean = operators.exists {
    // What a later statement or a script does with these values cannot be seen here.
    case taker @ (_: SetVariable | _: ScriptTransformation)
        if taker.children.exists(_.output.exists(isStamp)) =>
      true
    case operator => operator.expressions.exists(it => !isStamp(it) && it.exists(readsClock))
  }

  private def stampsMadeBy(operator: LogicalPlan): Seq[NamedExpression] = {
    val sources: Seq[Seq[Expression]] = operator match {
      case _: UnionBase | _: SetOperation => operator.children.map(_.output)
      case cache: InMemoryRelation => Seq(cache.cacheBuilder.logicalPlan.output)
      case expand: Expand => expand.projections
      case use: CTERelationRef => outputsOfCte(use.cteId)
      case use: UnionLoopRef => outputsOfCte(use.loopId)
      case _ => Nil
    }
    sources.flatMap(_.zip(operator.output)).collect { case (from, to) if isStamp(from) => to } ++
      operator.expressions.collect { case column: Alias if isStamp(column) => column }
  }

  private def outputsOfCte(id: Long) =
    operators.collect { case cte: CTERelationDef if cte.id == id => cte.output }

  private def isStamp(column: Expression): Boolean = column match {
    case Alias(child, _) => isStamp(child)
    case ToPrettyString(child, _) => isStamp(child) // What show() prints.
    case Cast(child, TimestampType | TimestampNTZType | StringType, _, _) => isStamp(child)
    case named: NamedExpression =>
      named.resolved && (stamps(named.exprId) || earlierStamps(named.exprId))
    case _: CurrentTimestamp | _: Now | _: LocalTimestamp => true
    case batch: CurrentBatchTimestamp => batch.dataType != DateType
    case _ => false
  }

  private def readsClock(expression: Expression): Boolean = expression match {
    case _: CurrentDate | _: CurrentBatchTimestamp => true
    case subquery: SubqueryExpression => subquery.plan.output.exists(isStamp)
    // Spark has made a constant of a column's default.
    case date @ Literal(_: Int, DateType) if textOf(date).exists(InText.findFirstIn(_).nonEmpty) =>
      true
    // A view's text is parsed again for each use.
    case literal: Literal => textOf(literal).exists(TypedLiteral.matches)
    case _ => isStamp(expression) || parsesANamedTime(expression)
  }
}

object ClockUses {

  private val NamedTime = raw"""\s*(?i:now|today|yesterday|tomorrow)\s*"""

  val TypedLiteral: Regex = raw"""(?i)\b(date|timestamp\w*)\s*['"]$NamedTime['"]""".r

  /** Matches the words with which SQL may read the clock. */
  val InText: Regex =
    (raw"""(?i)\b(current_date|curdate|current_timestamp|localtimestamp|now\s*\(|unix_timestamp\s*\(\s*\))""" +
      s"|['\"]$NamedTime['\"]").r

  def operatorsIn(plan: LogicalPlan): Seq[LogicalPlan] =
    (plan.children ++ plan.innerChildren ++ cachedQueryOf(plan))
      .collect { case below: LogicalPlan => below }
      .flatMap(operatorsIn) :+ plan

  private def cachedQueryOf(plan: LogicalPlan) =
    Some(plan).collect { case cache: InMemoryRelation => cache.cacheBuilder.logicalPlan }

  /** The value of a parsed expression. A failure is left to the statement that has it. */
  def valueOf(session: SparkSession, constant: Expression): Option[Any] = Try {
    val query = Project(Seq(Alias(constant, "value")()), OneRowRelation())
    session.sessionState.executePlan(query).executedPlan.executeCollectPublic().head.get(0)
  }.toOption

  private def textOf(literal: Literal): Option[String] = for {
    sql <- literal.origin.sqlText
    start <- literal.origin.startIndex
    stop <- literal.origin.stopIndex
  } yield sql.slice(start, stop + 1)

  private def parsesANamedTime(call: Expression): Boolean =
    call.children.exists {
      case Literal(text, _: StringType) => s"$text".matches(NamedTime)
      case _ => false
    } && Seq(DateType, TimestampType, TimestampNTZType).contains(call.dataType)
}
