package carpool.spark.tables

import java.util.Locale

import scala.jdk.CollectionConverters._

import carpool.pool.Names
import org.apache.spark.sql.{SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, SubqueryAlias}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Lets an SQL job write `sales.orders` or `default.orders`. A job's tables are temporary views, which
 * are in no database, so each has a view whose one name is the whole of `sales.orders`.
 */
final class QualifiedNames(session: SparkSession) extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.resolveOperatorsUp {
    case relation @ UnresolvedRelation(parts @ Seq(_, _), _, _) if hasView(parts) =>
      SubqueryAlias(parts, relation.copy(multipartIdentifier = Seq(viewOf(parts))))
  }

  private def viewOf(parts: Seq[String]) = parts.mkString(".").toLowerCase(Locale.ROOT)

  private def hasView(parts: Seq[String]) =
    session.sessionState.catalog.getRawTempView(viewOf(parts)).nonEmpty
}

object QualifiedNames {
  val Extension: SparkSessionExtensions => Unit = _.injectResolutionRule(new QualifiedNames(_))

  /** The names of the views that a job needs for a table of this name. */
  def viewsFor(table: String): Seq[String] =
    if (Names.databaseOf(table).isPresent) Seq(table)
    else table +: Names.DEFAULT_DATABASE.asScala.toSeq.sorted.map(database => s"$database.$table")
}
