package carpool.spark.app

import scala.collection.mutable
import scala.util.Using

import carpool.pool.ApplicationSpec
import carpool.spark.load.Source
import carpool.spark.load.TableLoad.Remainder
import carpool.spark.output.ParquetPart
import carpool.spark.programs.StagedCommitProtocol
import carpool.spark.tables.TableShape
import org.apache.spark.carpool.Internals
import org.apache.spark.sql.{classic, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException
import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * All that a program writes becomes Parquet files of the job's output first, with every promise. This
 * process then delivers a copy to the table or the path that the program named. Thread-safe.
 */
private final class Writes(application: Application) {
  import application.{holdingFiles, job, launch, tables}

  private val names = mutable.Set.empty[String]

  def toTable(
      session: classic.SparkSession,
      query: LogicalPlan,
      table: TableShape,
      mode: SaveMode,
      rewrite: Rewrite = Rewrite.Nothing
  ): Unit = publishAndSave(session, query, table, mode, inFull(table, mode, rewrite))

  /**
   * An overwrite replaces the segments that the table has before its query runs. Rows that are added
   * later are not in the query's result, so the commit refuses to remove them.
   */
  private def inFull(table: TableShape, mode: SaveMode, rewrite: Rewrite): Rewrite =
    if (mode != SaveMode.Overwrite) rewrite
    else rewrite.copy(segmentIds = tables.storedSegmentIds(table.name))

  private def publishAndSave(
      session: classic.SparkSession,
      query: LogicalPlan,
      table: TableShape,
      mode: SaveMode,
      rewrite: Rewrite
  ): Unit = published(session, table.asSaved(query), table.name) { parts =>
    // Each source lasts only while its parts are open.
    def saveWith(todo: List[SparedRows], done: Seq[Remainder]): Unit = todo match {
      case SparedRows(rows, loadedAtMillis, folders) :: rest =>
        published(session, rows, table.name) { kept =>
          saveWith(rest, done :+ Remainder(kept.source(table.stored), loadedAtMillis, folders))
        }
      case Nil => save(table, mode, rewrite, done)(parts.source(table.stored))
    }
    Internals.withSpareIds(session.sparkContext)(saveWith(rewrite.spared, Nil))
  }

  /** It adds nothing to the job's output. */
  def withoutRows(table: TableShape, mode: SaveMode): Unit = {
    val rewrite = inFull(table, mode, Rewrite.Nothing)
    save(table, mode, rewrite, Nil)(Source.empty(SparkSession.active, table.stored))
  }

  def toFiles(session: classic.SparkSession, write: InsertIntoHadoopFsRelationCommand): Unit =
    Internals.withSpareIds(session.sparkContext) {
      if (launch.isReference || isForTheOutputAlone(write)) {
        published(session, write.query, write.outputPath.getName)(_ => ())
      } else deliver(session, write)
    }

  private def save(table: TableShape, mode: SaveMode, rewrite: Rewrite, spared: Seq[Remainder])(
      source: => Source
  ): Unit =
    if (launch.isReference) tables.replay(table.name)
    else {
      mode match {
        case SaveMode.Overwrite => tables.overwrite(table, source, rewrite)
        case SaveMode.Append => tables.append(table, source, rewrite, spared)
        case SaveMode.ErrorIfExists => tables.create(table, source)
        case SaveMode.Ignore =>
          try tables.create(table, source)
          catch { case _: TableAlreadyExistsException => () }
      }
      CacheRenewal(SparkSession.active, tables)
    }

  private def deliver(session: classic.SparkSession, write: InsertIntoHadoopFsRelationCommand) = {
    StagedCommitProtocol.putInForce(session.sessionState.conf)
    val path = write.outputPath
    val files = path.getFileSystem(session.sessionState.newHadoopConfWithOptions(write.options))
    def run(query: LogicalPlan) =
      Locally(session.sessionState.executePlan(write.copy(query = query)).assertCommandExecuted())

    // Spark's own command then fails or does nothing.
    if (Set(SaveMode.ErrorIfExists, SaveMode.Ignore)(write.mode) && files.exists(path)) {
      run(LocalRelation(write.query.output))
    } else published(session, write.query, path.getName)(parts => run(parts.plan))
  }

  /** A server has no output. */
  private def isForTheOutputAlone(write: InsertIntoHadoopFsRelationCommand): Boolean =
    write.options.get(Writes.DeliverOption).contains("false") && !ApplicationSpec.isServer(job)

  private def published(session: classic.SparkSession, query: LogicalPlan, name: String)(
      deliver: Parts => Unit
  ): Unit = holdingFiles {
    ParquetPart.check(query.schema)
    val planned = session.sessionState.executePlan(query)
    // An execution of its own, at whose end Spark hands out what was observed.
    val files = SQLExecution.withNewExecutionId(planned, Some("save")) {
      application.actions.publish(PoolExec.of(planned.executedPlan).lastStage, freshName(name))
    }
    Using.resource(new Parts(session, query.output, files, application.store))(deliver)
  }

  private def freshName(wish: String): String = synchronized {
    val plain = wish.replaceAll("[^A-Za-z0-9_=-]", "_")
    (Iterator(plain) ++ Iterator.from(2).map(n => s"$plain.$n")).find(names.add).get
  }
}

private object Writes {
  private val DeliverOption = "carpool.deliver"
}
