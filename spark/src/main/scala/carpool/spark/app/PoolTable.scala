package carpool.spark.app

import scala.jdk.CollectionConverters._

import carpool.spark.plan.{FolderPaths, Snapshot}
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.classic.SparkSession
import org.apache.spark.sql.connector.catalog._
import org.apache.spark.sql.connector.catalog.TableCapability.{TRUNCATE, V1_BATCH_WRITE}
import org.apache.spark.sql.connector.expressions.{Expressions, Transform}
import org.apache.spark.sql.connector.write._
import org.apache.spark.sql.sources.InsertableRelation
import org.apache.spark.sql.types.{Metadata, MetadataBuilder, StructType}

/**
 * What a program knows of a table besides its rows.
 *
 * @param partitionedBy the columns by whose values it can be overwritten in part
 */
private final case class TableShape(name: String, columns: StructType, partitionedBy: Seq[String]) {

  /** As in Spark, a new table's partition columns come last. */
  def arranged: TableShape = {
    val others = columns.filterNot(column => partitionedBy.contains(column.name))
    copy(columns = StructType(others ++ partitionedBy.map(columns(_))))
  }

  /** The columns as the catalog keeps them, with a flag on those. */
  def stored: StructType = StructType(columns.map { column =>
    val isFlagged = partitionedBy.contains(column.name)
    column.copy(metadata = if (isFlagged) TableShape.Flagged else Metadata.empty)
  })
}

private object TableShape {
  private val Flag = "carpool.partition"
  private val Flagged = new MetadataBuilder().putBoolean(Flag, true).build()

  /** Buckets and the like only arrange files, so they are passed over. */
  def of(name: String, columns: StructType, partitioning: Seq[Transform]): TableShape = {
    val named = partitioning.filter(_.name == "identity").map(_.references.head.fieldNames.head)
    TableShape(name, columns, named.flatMap(wish => columns.names.find(_.equalsIgnoreCase(wish))))
  }

  /** One that was loaded from `key=value` folders is partitioned by those. */
  def of(snapshot: Snapshot): TableShape = {
    val flagged = snapshot.schema.filter(_.metadata.contains(Flag)).map(_.name)
    val folder = snapshot.table.segments.asScala.flatMap(_.folders.asScala).headOption
    val partitionedBy = folder.fold(flagged)(first => FolderPaths.columns(first.path))
    TableShape(snapshot.table.name, snapshot.schema, partitionedBy)
  }
}

/** A table as Spark writes to it. */
private sealed abstract class PoolTable(val shape: TableShape, mode: SaveMode)
    extends SupportsWrite {

  /** That of the table once it is written. */
  protected def result: TableShape = shape

  override def name(): String = shape.name

  override def columns(): Array[Column] =
    shape.columns.fields.map(field => Column.create(field.name, field.dataType, true))

  override def partitioning(): Array[Transform] =
    shape.partitionedBy.map(name => Expressions.identity(s"`$name`")).toArray

  override def capabilities(): java.util.Set[TableCapability] = Set(V1_BATCH_WRITE, TRUNCATE).asJava

  override def newWriteBuilder(info: LogicalWriteInfo): WriteBuilder = builder(mode)

  private def builder(how: SaveMode): WriteBuilder = new SupportsTruncate {
    override def truncate(): WriteBuilder = builder(SaveMode.Overwrite)

    override def build(): Write = new V1Write {
      override def toInsertableRelation: InsertableRelation = (rows, _) => {
        val session = rows.sparkSession.asInstanceOf[SparkSession]
        Application.current.writes.toTable(session, rows.queryExecution.analyzed, result, how)
      }
    }
  }
}

private object PoolTable {

  /** [[Extensions]] turns it into a scan. */
  final case class Stored(snapshot: Snapshot)
      extends PoolTable(TableShape.of(snapshot), SaveMode.Append)
      with TruncatableTable {
    override def truncateTable(): Boolean = {
      Application.current.writes.withoutRows(shape, SaveMode.Overwrite)
      true
    }
  }

  /** Writing its rows makes the table, in one step, so nothing is left to commit or undo. */
  final class Staged(wished: TableShape, mode: SaveMode)
      extends PoolTable(wished, mode)
      with StagedTable {
    override protected def result: TableShape = wished.arranged
    override def commitStagedChanges(): Unit = ()
    override def abortStagedChanges(): Unit = ()
  }
}
