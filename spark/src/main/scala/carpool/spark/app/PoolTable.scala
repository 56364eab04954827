package carpool.spark.app

import scala.jdk.CollectionConverters._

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
private sealed abstract class PoolTable(val shape: TableShape, mode: SaveMode)
    extends SupportsWrite {

  protected def write(session: SparkSession, rows: LogicalPlan, how: SaveMode): Unit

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
    builder(Option(info.options.get(PoolTable.ModeOption)).fold(mode)(SaveMode.valueOf))

  private def builder(how: SaveMode): WriteBuilder = new SupportsTruncate {
    override def truncate(): WriteBuilder = builder(SaveMode.Overwrite)

    override def build(): Write = new V1Write {
      override def toInsertableRelation: InsertableRelation = (rows, _) => {
        val session = rows.sparkSession.asInstanceOf[SparkSession]
        write(session, rows.queryExecution.analyzed, how)
      }
    }
  }
}

private object PoolTable {

  /** The write option by which [[Commands]] says what to do if someone else creates the table first. */
  val ModeOption = "carpool.saveMode"

  /** [[Extensions]] turns it into a scan. */
  final case class Stored(snapshot: Snapshot)
      extends PoolTable(TableShape.of(snapshot), SaveMode.Append)
      with TruncatableTable {
    override protected def write(session: SparkSession, rows: LogicalPlan, how: SaveMode): Unit = {
      val replaced = if (how == SaveMode.Overwrite) snapshot.table.segments.asScala.toSeq else Nil
      val rewrite = Rewrite.Nothing.copy(folders = replaced.flatMap(_.loadedFolders.asScala))
      Application.current.writes.toTable(session, rows, shape, how, rewrite)
    }

    /** The table also forgets which files it has had, so that they can be appended again. */
    override def truncateTable(): Boolean = {
      Application.current.writes.withoutRows(shape, SaveMode.Overwrite)
      true
    }
  }

  /** Writing its rows makes the table, in one step, so nothing is ever left to undo. */
  final class Staged(wished: TableShape, mode: SaveMode)
      extends PoolTable(wished, mode)
      with StagedTable {
    @volatile private var isWritten = false

    override protected def write(session: SparkSession, rows: LogicalPlan, how: SaveMode): Unit = {
      Application.current.writes.toTable(session, rows, wished.arranged, how)
      isWritten = true
    }

    /** A statement without a query, such as `REPLACE TABLE t (id INT)`, has written nothing yet. */
    override def commitStagedChanges(): Unit =
      if (!isWritten) Application.current.writes.withoutRows(wished.arranged, mode)

    override def abortStagedChanges(): Unit = ()
  }
}
