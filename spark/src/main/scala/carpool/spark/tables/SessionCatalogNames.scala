package carpool.spark.tables

import scala.util.chaining._

import org.apache.spark.sql.catalyst.analysis._
import org.apache.spark.sql.catalyst.plans.logical.{
  DropTable,
  InsertIntoStatement,
  LogicalPlan,
  ShowTables
}

/**
 * Finds the pool's tables under `spark_catalog`, which is where a Hive warehouse has them. Spark also
 * adds that name itself, in `spark.catalog.tableExists(table, database)` and `listTables("default")`,
 * which would otherwise answer that there is no such table. In the other direction, it leaves Delta
 * Lake's names for paths to `spark_catalog`, which is where a program puts Delta Lake's catalog.
 *
 * @param catalog the name of the pool's catalog
 * @param hasTable whether the pool has a table, given its database and its name
 */
final class SessionCatalogNames(catalog: String, hasTable: (String, String) => Boolean) {
  private val SessionCatalog = "spark_catalog"

  val redirection: PartialFunction[LogicalPlan, LogicalPlan] = {
    case name @ UnresolvedRelation(Moved(parts), _, _) => name.copy(multipartIdentifier = parts)
    case name @ UnresolvedTable(Moved(parts), _, _) => name.copy(multipartIdentifier = parts)
    case name @ UnresolvedTableOrView(Moved(parts), _, _) => name.copy(multipartIdentifier = parts)
    case insert @ InsertIntoStatement(
          name @ UnresolvedRelation(Moved(_), _, _),
          _,
          _,
          _,
          _,
          _,
          _
        ) =>
      insert.copy(table = redirection(name).tap(_.copyTagsFrom(name)))
    case name @ UnresolvedIdentifier(parts @ Seq(_, _), _) if isDeltaPath(parts) =>
      name.copy(nameParts = SessionCatalog +: parts)
    case drop @ DropTable(name @ UnresolvedIdentifier(Moved(parts), _), _, _) =>
      drop.copy(child = name.copy(nameParts = parts))
    case show @ ShowTables(name @ UnresolvedNamespace(Seq(first, database), _), _, _)
        if isSessionCatalog(first) && !database.equalsIgnoreCase("global_temp") =>
      show.copy(namespace = name.copy(multipartIdentifier = Seq(catalog, database)))
  }

  private def isSessionCatalog(name: String) = name.equalsIgnoreCase(SessionCatalog)

  private def isDeltaPath(name: Seq[String]) =
    name.size == 2 && name.head.equalsIgnoreCase("delta") && name.last.contains('/')

  private object Moved {
    def unapply(name: Seq[String]): Option[Seq[String]] = Some(name).collect {
      case Seq(first, database, table) if isSessionCatalog(first) && hasTable(database, table) =>
        Seq(catalog, database, table)
      case parts if isDeltaPath(parts) => SessionCatalog +: parts
    }
  }
}
