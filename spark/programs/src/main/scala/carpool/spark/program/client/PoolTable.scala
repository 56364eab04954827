package carpool.spark.program.client

import scala.jdk.CollectionConverters._

import carpool.metadata.catalog.LoadHistory.Kept
import carpool.spark.plan.Snapshot
import carpool.spark.tables.TableShape
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.QuotingUtils
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connector.catalog._
import org.apache.spark.sql.connector.catalog.TableCapability.{TRUNCATE, V1_BATCH_WRITE}
import org.apache.spark.sql.connector.expressions.{Expressions, Transform}
import org.apache.spark.sql.connector.write._
import org.apache.spark.sql.sources.InsertableRelation

/** A table as Spark writes to it. */
private sealed abstract class PoolTable(val shape: TableShape) extends SupportsWrite {

  /** @param how None unless the statement names a mode */
  def write(session: SparkSession, rows: LogicalPlan, how: Option[SaveMode]): Unit

  protected def truncating(how: Option[SaveMode]): Option[SaveMode]

  override def name(): String = shape.name

  override def columns(): Array[Column] =
    shape.columns.fields.map { field =>
      Column.create(
        field.name,
        field.dataType,
        true,
        field.getComment().orNull,
        field.metadata.json
      )
    }

  override def properties(): java.util.Map[String, String] = shape.definition.properties

  override def partitioning(): Array[Transform] =
    shape.partitionedBy
      .map(name => Expressions.identity(QuotingUtils.quoteIdentifier(name)))
      .toArray

  override def capabilities(): java.util.Set[TableCapability] = Set(V1_BATCH_WRITE, TRUNCATE).asJava

  override def newWriteBuilder(info: LogicalWriteInfo): WriteBuilder =
    builder(Option(info.options.get(PoolTable.ModeOption)).map(SaveMode.valueOf))

  private def builder(how: Option[SaveMode]): WriteBuilder = new SupportsTruncate {
    override def truncate(): WriteBuilder = builder(truncating(how))

    override def build(): Write = new V1Write {
      override def toInsertableRelation: InsertableRelation = (rows, _) => {
        val session = rows.sparkSession.asInstanceOf[SparkSession]
        write(session, rows.queryExecution.analyzed, how)
      }
    }
  }
}

private object PoolTable {

  /** The write option by which [[Commands]] passes on the mode in which a table is created. */
  val ModeOption = "carpool.saveMode"

  /**
   * [[Extensions]] turns it into a scan.
   *
   * @param followsAnInsert whether its statement writes to the table twice, and this is the later write
   */
  final case class Stored(snapshot: Snapshot, followsAnInsert: Boolean = false)
      extends PoolTable(TableShape.of(snapshot))
      with TruncatableTable {

    /** The table as this write's statement has seen it. */
    def seen: Snapshot =
      if (followsAnInsert) Application.current.tables.current(snapshot) else snapshot

    override def write(session: SparkSession, rows: LogicalPlan, how: Option[SaveMode]): Unit = {
      val (writes, table) = (Application.current.writes, seen.table)
      if (how.contains(SaveMode.Overwrite)) {
        val folders = table.segments.asScala.toSeq.flatMap(_.loadedFolders.asScala)
        val rewrite = Rewrite
          .ofWhole(Some(table), makesNewTable = false, Kept.EVERYTHING)
          .copy(folders = folders)
        writes.toTable(session, rows, shape, SaveMode.Overwrite)(_ => rewrite)
      } else {
        val rewrite = Rewrite.Nothing.copy(condition = now => table.requireSameAs(now))
        writes.toTable(session, rows, shape, SaveMode.Append)(_ => rewrite)
      }
    }

    override protected def truncating(how: Option[SaveMode]): Option[SaveMode] =
      Some(SaveMode.Overwrite)

    /** The table also forgets which files it has had, so that they can be appended again. */
    override def truncateTable(): Boolean = {
      val rewrite = Rewrite.ofWhole(Some(snapshot.table), makesNewTable = false, Kept.NOTHING)
      Application.current.writes.withoutRows(shape, SaveMode.Overwrite, rewrite)
      true
    }
  }

  /** Writing its rows makes the table, in one step, so nothing is ever left to undo. */
  final class Staged(wished: TableShape, mode: SaveMode)
      extends PoolTable(wished)
      with StagedTable {
    private val seen = Application.current.tables.find(wished.name)
    @volatile private var isWritten = false

    /** `saveAsTable` in overwrite mode gives a table other rows, and `REPLACE` makes a new one. */
    override def write(session: SparkSession, rows: LogicalPlan, how: Option[SaveMode]): Unit = {
      val rewrite = replacing(makesNewTable = !how.contains(SaveMode.Overwrite))
      val writes = Application.current.writes
      writes.toTable(session, rows, wished.arranged, how.getOrElse(mode))(_ => rewrite)
      isWritten = true
    }

    override protected def truncating(how: Option[SaveMode]): Option[SaveMode] = how

    /** A statement without a query, such as `REPLACE TABLE t (id INT)`, has written nothing yet. */
    override def commitStagedChanges(): Unit = if (!isWritten) {
      Application.current.writes.withoutRows(wished.arranged, mode, replacing(makesNewTable = true))
    }

    private def replacing(makesNewTable: Boolean) =
      if (mode == SaveMode.Overwrite) Rewrite.ofWhole(seen, makesNewTable) else Rewrite.Nothing

    override def abortStagedChanges(): Unit = ()
  }
}
