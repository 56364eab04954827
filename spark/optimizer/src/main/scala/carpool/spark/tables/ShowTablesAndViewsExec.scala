package carpool.spark.tables

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.ResolvedNamespace
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, ShowTables}
import org.apache.spark.sql.connector.catalog.TableCatalog
import org.apache.spark.sql.execution.{LeafExecNode, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.v2.{ShowTablesExec, V2CommandExec}

/**
 * `SHOW TABLES` and `spark.catalog.listTables()` with the session's temporary views, which Spark
 * lists only beside the tables of its own catalog.
 */
final case class ShowTablesAndViewsExec(tables: ShowTablesExec)
    extends V2CommandExec
    with LeafExecNode {
  override def output: Seq[Attribute] = tables.output

  override protected def run(): Seq[InternalRow] = {
    val views = session.sessionState.catalog.listLocalTempViews(tables.pattern.getOrElse("*"))
    tables.executeCollect().toSeq ++ views.map(view => toCatalystRow("", view.table, true))
  }
}

object ShowTablesAndViewsExec {

  /** @param isOurs whether a catalog is the pool's */
  def strategy(isOurs: AnyRef => Boolean): SparkStrategy = new SparkStrategy {
    override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
      case ShowTables(ResolvedNamespace(catalog: TableCatalog, database, _), pattern, output)
          if isOurs(catalog) =>
        Seq(ShowTablesAndViewsExec(ShowTablesExec(output, catalog, database, pattern)))
      case _ => Nil
    }
  }
}
