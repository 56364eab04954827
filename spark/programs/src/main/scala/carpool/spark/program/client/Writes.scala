package carpool.spark.program.client

import scala.collection.concurrent.TrieMap

import carpool.metadata.catalog.CatalogBatch
import carpool.metadata.catalog.LoadHistory.Kept
import carpool.spark.load.{JointCommit, QueryOrigin}
import carpool.spark.load.TableLoad.Remainder
import carpool.spark.load.source.Source
import carpool.spark.output.ParquetPart
import carpool.spark.tables.TableShape
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.{classic, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.types.StructType

/**
 * The rows that a program writes to one of the pool's tables become Parquet files of the job's output
 * first, with every promise. This process then loads a copy into the table. Thread-safe.
 */
private final class Writes(application: Application, outputs: Outputs) {
  import application.{holdingFiles, launch, tables}

  /** A lock for each table, by its name. */
  private val turns = TrieMap.empty[String, AnyRef]

  /** The statement with several `INSERT`s that this thread is running. */
  private val statement = ThreadLocal.withInitial[Option[Statement]](() => None)

  private final class Statement(session: classic.SparkSession, batch: CatalogBatch) {

    /** The names in the job's output of the writes that are not committed yet. */
    var waiting = List.empty[String]

    def commit(): Unit = {
      Internals.withSpareIds(session.sparkContext)(JointCommit(application.pool, batch))
      waiting = Nil
      CacheRenewal(session, tables)
    }
  }

  /** The writes to the pool's tables that `body` makes are committed in one step, at its end. */
  def asOneStatement(session: classic.SparkSession)(body: => Unit): Unit =
    if (launch.isReference) body
    else
      tables.together { batch =>
        val running = new Statement(session, batch)
        statement.set(Some(running))
        try
          holdingFiles {
            body
            running.commit()
          }
        finally {
          statement.remove()
          running.waiting.foreach(outputs.withdraw)
        }
      }

  /**
   * @param partitions names those that it replaces, if it does. Once its rows are known, it then waits
   *   for other such writes to the table.
   * @param rewrite says what the write replaces, once its rows are known
   */
  def toTable(
      session: classic.SparkSession,
      query: LogicalPlan,
      table: TableShape,
      mode: SaveMode,
      partitions: Option[String] = None
  )(
      rewrite: Parts => Rewrite
  ): Unit = unlessIgnored(mode)(
    published(session, table.asSaved(query), table.name) { parts =>
      // Each source lasts only while its parts are open.
      def saveWith(replaced: Rewrite, todo: List[SparedRows], done: Seq[Remainder]): Unit =
        todo match {
          case SparedRows(rows, segment, folders) :: rest =>
            staged(session, rows) { kept =>
              val remainder = Remainder(kept.source(table.stored), segment, folders)
              saveWith(replaced, rest, done :+ remainder)
            }
          case Nil =>
            val kind = partitions.fold("rows")(which => s"rows in place of $which")
            save(table, mode, kind, replaced, done)(parts.source(table.stored))
        }
      def commit(): Unit = Internals.withSpareIds(session.sparkContext) {
        val replaced = if (tables.needsRewrite(table.name)) rewrite(parts) else Rewrite.Nothing
        val origin = new QueryOrigin(query, application.fileTables.scansIn)
        val outside = origin.outsideRows(
          Option.when(replaced.whole.forall(_.kept == Kept.EVERYTHING))(table.name),
          StructType(table.partitionedBy.map(table.stored(_)))
        )(parts.distinct(table.partitionedBy))
        val noted = replaced.copy(foldersRead = origin.foldersRead, outsideRows = Some(outside))
        saveWith(noted, replaced.spared, Nil)
      }
      if (partitions.nonEmpty) turns.getOrElseUpdate(table.name, new Object).synchronized(commit())
      else commit()
    }
  )

  /** It adds nothing to the job's output. */
  def withoutRows(table: TableShape, mode: SaveMode, rewrite: Rewrite): Unit =
    save(
      table,
      mode,
      s"no rows ${table.columns.sql} ${table.partitionedBy.mkString(",")}",
      rewrite,
      Nil
    )(
      Source.empty(SparkSession.active, ParquetPart.withDistinctNames(table.stored))
    )

  /** A write in that mode does nothing if someone else has created its table meanwhile. */
  private def unlessIgnored(mode: SaveMode)(write: => Unit): Unit =
    try write
    catch { case _: TableAlreadyExistsException if mode == SaveMode.Ignore => () }

  private def save(
      table: TableShape,
      mode: SaveMode,
      kind: String,
      rewrite: Rewrite,
      spared: Seq[Remainder]
  )(
      source: => Source
  ): Unit = tables.accounting(table.name, s"$mode $kind") {
    if (launch.isReference) tables.replayChange(table.name, spared.map(_.rows) :+ source)
    else
      mode match {
        case SaveMode.Overwrite => tables.overwrite(table, source, rewrite)
        case SaveMode.Append => tables.append(table, source, rewrite, spared)
        case SaveMode.ErrorIfExists | SaveMode.Ignore =>
          tables.create(table, source, rewrite)
      }
    CacheRenewal(SparkSession.active, tables)
  }

  /** The parts stay in the job's output only if they have been delivered. */
  private def published(session: classic.SparkSession, query: LogicalPlan, table: String)(
      deliver: Parts => Unit
  ): Unit = outputs.named(table) { name =>
    outputs.publish(session, query, name)(deliver)
    statement.get.foreach(_.waiting ::= name)
  }

  /** For the rows that an overwrite spares, which are no part of the output. */
  private def staged(session: classic.SparkSession, rows: LogicalPlan)(use: Parts => Unit): Unit =
    outputs.named("_spared") { name =>
      outputs.publish(session, rows, name, isOutput = false)(use)
      outputs.withdraw(name)
    }
}
