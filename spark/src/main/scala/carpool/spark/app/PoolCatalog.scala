package carpool.spark.app

import java.util.{Map => JavaMap}

import carpool.pool.{Names, UserError}
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException
import org.apache.spark.sql.connector.catalog._
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/**
 * The pool's tables, as a session's default catalog. A database is only a prefix of names: `sales.t`
 * is the pool's `sales__t`. So every database exists.
 */
final class PoolCatalog extends StagingTableCatalog with SupportsNamespaces {
  import PoolCatalog._

  private def tables = Application.current.tables

  override def initialize(name: String, options: CaseInsensitiveStringMap): Unit = ()
  override def name(): String = "carpool"
  override def defaultNamespace(): Array[String] = Array(Namespace)

  override def listTables(namespace: Array[String]): Array[Identifier] = identifiers
    .filter(id => prefixOf(id.namespace) == prefixOf(namespace))
    .map(id => Identifier.of(namespace, id.name))

  override def loadTable(id: Identifier): Table = tables
    .find(nameOf(id))
    .fold(throw new NoSuchTableException(id))(table => PoolTable.Stored(tables.snapshotOf(table)))

  override def dropTable(id: Identifier): Boolean = tableExists(id) && tables.drop(nameOf(id))

  override def renameTable(from: Identifier, to: Identifier): Unit = {
    // A new name without a database stays in the old one.
    val namespace = if (to.namespace.isEmpty) from.namespace else to.namespace
    tables.rename(nameOf(from), nameOf(Identifier.of(namespace, to.name)))
  }

  override def createTable(id: Identifier, info: TableInfo): Table = {
    Application.current.writes.withoutRows(described(id, info).arranged, SaveMode.Append)
    null // Spark loads it if it needs it.
  }

  /** If another job makes the table meanwhile, it keeps the rows of both. */
  override def stageCreate(id: Identifier, info: TableInfo): StagedTable =
    new PoolTable.Staged(described(id, info), SaveMode.Append)

  override def stageReplace(id: Identifier, info: TableInfo): StagedTable =
    new PoolTable.Staged(described(id, info), SaveMode.Overwrite)

  override def stageCreateOrReplace(id: Identifier, info: TableInfo): StagedTable =
    stageReplace(id, info)

  override def alterTable(id: Identifier, changes: TableChange*): Table =
    throw new UserError("a table can't be altered: use CREATE OR REPLACE TABLE ... AS SELECT")

  override def listNamespaces(): Array[Array[String]] =
    (Namespace +: identifiers.map(_.namespace.head)).distinct.map(Array(_))

  override def listNamespaces(parent: Array[String]): Array[Array[String]] =
    if (parent.isEmpty) listNamespaces() else Array.empty

  override def loadNamespaceMetadata(namespace: Array[String]): JavaMap[String, String] =
    JavaMap.of()

  override def createNamespace(namespace: Array[String], facts: JavaMap[String, String]): Unit = ()
  override def alterNamespace(namespace: Array[String], changes: NamespaceChange*): Unit = ()

  override def dropNamespace(namespace: Array[String], cascade: Boolean): Boolean = {
    val doomed = listTables(namespace)
    if (prefixOf(namespace).isEmpty) throw new UserError("the default database can't be dropped")
    if (doomed.nonEmpty && !cascade) throw new UserError("the database has tables: add CASCADE")
    doomed.foreach(dropTable)
    true
  }

  private def identifiers: Array[Identifier] =
    tables.all.map(_.name).filterNot(FileTables.owns).toArray.map {
      case InDatabase(database, table) => Identifier.of(Array(database), table)
      case table => Identifier.of(Array(Namespace), table)
    }

  private def described(id: Identifier, info: TableInfo): TableShape = {
    if (info.properties.containsKey(TableCatalog.PROP_LOCATION)) {
      throw new UserError(
        "a table is kept in the pool, and has no path: use spark.read and df.write for files"
      )
    }
    TableShape.of(Names.table(nameOf(id)), info.schema, info.partitions.toSeq)
  }
}

private object PoolCatalog {

  /** Not "default", which `spark.catalog` would look for in Spark's own catalog. */
  private val Namespace = "pool"

  private val InDatabase = "(.+?)__(.+)".r

  def nameOf(id: Identifier): String = (prefixOf(id.namespace) + id.name).toLowerCase

  private def prefixOf(namespace: Array[String]): String =
    namespace.map(_.toLowerCase).filterNot(Set(Namespace, "default")).map(_ + "__").mkString
}
