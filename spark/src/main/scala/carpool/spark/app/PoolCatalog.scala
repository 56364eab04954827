package carpool.spark.app

import scala.jdk.CollectionConverters._

import carpool.pool.{Names, UserError}
import carpool.spark.plan.Snapshot
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connector.catalog._
import org.apache.spark.sql.connector.catalog.TableCapability.{TRUNCATE, V1_BATCH_WRITE}
import org.apache.spark.sql.connector.write._
import org.apache.spark.sql.sources.InsertableRelation
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.util.CaseInsensitiveStringMap

/** The pool's tables, as a session's default catalog. They are all in one namespace. */
final class PoolCatalog extends StagingTableCatalog {
  import PoolCatalog._

  private def tables = Application.current.tables

  override def initialize(name: String, options: CaseInsensitiveStringMap): Unit = ()
  override def name(): String = "carpool"
  override def defaultNamespace(): Array[String] = Array(Namespace)

  override def listTables(namespace: Array[String]): Array[Identifier] =
    tables.all.map(_.name).filterNot(FileTables.owns).map(Identifier.of(namespace, _)).toArray

  override def loadTable(id: Identifier): Table = tables
    .find(id.name)
    .filter(_ => isOurs(id))
    .fold(throw new NoSuchTableException(id))(table => Stored(tables.snapshotOf(table)))

  override def dropTable(id: Identifier): Boolean = isOurs(id) && tables.drop(id.name)

  override def stageCreate(id: Identifier, info: TableInfo): StagedTable = stageReplace(id, info)
  override def stageCreateOrReplace(id: Identifier, info: TableInfo): StagedTable =
    stageReplace(id, info)

  /** Writing its rows makes the table, in one step, so nothing is left to commit or undo. */
  override def stageReplace(id: Identifier, info: TableInfo): StagedTable = {
    if (!isOurs(id)) throw new UserError(s"the pool has no databases: call the table ${id.name}")
    new Writable(Names.table(id.name), info.schema, appends = false) with StagedTable {
      override def commitStagedChanges(): Unit = ()
      override def abortStagedChanges(): Unit = ()
    }
  }

  override def createTable(id: Identifier, info: TableInfo): Table = refuse("made without rows")
  override def alterTable(id: Identifier, changes: TableChange*): Table = refuse("altered")
  override def renameTable(from: Identifier, to: Identifier): Unit = refuse("renamed")

  private def isOurs(id: Identifier) =
    id.namespace.map(_.toLowerCase).forall(Set(Namespace, "default"))

  private def refuse(what: String): Nothing =
    throw new UserError(s"a table can't be $what: use saveAsTable, or CREATE TABLE ... AS SELECT")
}

private object PoolCatalog {

  /** Not "default", which `spark.catalog` would look for in Spark's own catalog. */
  private val Namespace = "pool"

  /** [[Extensions]] turns it into a scan. */
  final case class Stored(snapshot: Snapshot)
      extends Writable(snapshot.table.name, snapshot.schema, appends = true)

  class Writable(table: String, fields: StructType, appends: Boolean) extends SupportsWrite {
    override def name(): String = table

    override def columns(): Array[Column] =
      fields.fields.map(field => Column.create(field.name, field.dataType, true))

    override def capabilities(): java.util.Set[TableCapability] =
      Set(V1_BATCH_WRITE, TRUNCATE).asJava

    override def newWriteBuilder(info: LogicalWriteInfo): WriteBuilder = builder(appends)

    private def builder(append: Boolean): WriteBuilder = new SupportsTruncate {
      override def truncate(): WriteBuilder = builder(append = false)

      override def build(): Write = new V1Write {
        override def toInsertableRelation: InsertableRelation =
          (rows, _) => {
            val session = rows.sparkSession.asInstanceOf[SparkSession]
            val mode = if (append) SaveMode.Append else SaveMode.Overwrite
            Application.current.writes.toTable(session, rows.queryExecution.analyzed, table, mode)
          }
      }
    }
  }
}
