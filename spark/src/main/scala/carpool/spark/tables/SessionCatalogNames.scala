package carpool.spark.tables

import org.apache.spark.sql.catalyst.analysis._
import org.apache.spark.sql.catalyst.plans.logical.{DropTable, LogicalPlan, ShowTables}

/**
 * Finds the pool's tables under `spark_catalog`, which is where a Hive warehouse has them. Spark also
 * adds that name itself, in `spark.catalog.tableExists(table, database)` and `listTables("default")`,
 * which would otherwise answer that there is no such table.
 *
 * @param catalog the name of the pool's catalog
 * @param hasTable whether the pool has a table, given its database and its name
 */
final class SessionCatalogNames(catalog: String, hasTable: (String, String) => Boolean) {
  val redirection: PartialFunction[LogicalPlan, LogicalPlan] = {
    case name @ UnresolvedRelation(InPool(parts), _, _) => name.copy(multipartIdentifier = parts)
    case name @ UnresolvedTable(InPool(parts), _, _) => name.copy(multipartIdentifier = parts)
    case name @ UnresolvedTableOrView(InPool(parts), _, _) => name.copy(multipartIdentifier = parts)
    case drop @ DropTable(name @ UnresolvedIdentifier(InPool(parts), _), _, _) =>
      drop.copy(child = name.copy(nameParts = parts))
    case show @ ShowTables(name @ UnresolvedNamespace(Seq(first, database), _), _, _)
        if isSessionCatalog(first) && !database.equalsIgnoreCase("global_temp") =>
      show.copy(namespace = name.copy(multipartIdentifier = Seq(catalog, database)))
  }

  private def isSessionCatalog(name: String) = name.equalsIgnoreCase("spark_catalog")

  private object InPool {
    def unapply(name: Seq[String]): Option[Seq[String]] = Some(name).collect {
      case Seq(first, database, table) if isSessionCatalog(first) && hasTable(database, table) =>
        Seq(catalog, database, table)
    }
  }
}
