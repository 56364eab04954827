package carpool.spark.program.client

import scala.collection.concurrent.TrieMap
import scala.collection.mutable
import scala.util.Using

import carpool.metadata.catalog.CatalogBatch
import carpool.metadata.catalog.LoadHistory.Kept
import carpool.metadata.jobs.ApplicationSpec
import carpool.spark.commit.{StagingFolder, WriteRecorder}
import carpool.spark.load.{JointCommit, QueryOrigin}
import carpool.spark.load.TableLoad.Remainder
import carpool.spark.load.source.Source
import carpool.spark.output.ParquetPart
import carpool.spark.program.client.reads.Locally
import carpool.spark.program.compat.StagedCommitProtocol
import carpool.spark.program.protocol.Request
import carpool.spark.tables.TableShape
import org.apache.hadoop.fs.Path
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.{classic, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Sort}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.types.StructType

/**
 * All that a program writes becomes Parquet files of the job's output first, with every promise. This
 * process then delivers a copy to the table or the path that the program named. Thread-safe.
 */
private final class Writes(application: Application) {
  import application.{holdingFiles, job, launch, tables}

  private val names = mutable.Set.empty[String]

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
          running.waiting.foreach(withdraw)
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
    published(session, table.asSaved(query), table.name, statement.get) { parts =>
      // Each source lasts only while its parts are open.
      def saveWith(replaced: Rewrite, todo: List[SparedRows], done: Seq[Remainder]): Unit =
        todo match {
          case SparedRows(rows, segment, folders) :: rest =>
            published(session, rows, Writes.SparedName, isOutput = false) { kept =>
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

  def toFiles(session: classic.SparkSession, write: InsertIntoHadoopFsRelationCommand): Unit =
    Internals.withSpareIds(session.sparkContext) {
      if (isForTheOutputAlone(write) || launch.isReference && !wasTakenInTheJob(write)) {
        published(
          session,
          write.query,
          write.outputPath.getName,
          isDivided = Writes.divides(write)
        )(_ => ())
      } else if (launch.isReference) giveWay(write, write.outputPath)
      else deliver(session, write)
    }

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

  private def deliver(session: classic.SparkSession, write: InsertIntoHadoopFsRelationCommand) = {
    StagedCommitProtocol.putInForce(session.sessionState.conf)
    val path = write.outputPath
    val files = path.getFileSystem(session.sessionState.newHadoopConfWithOptions(write.options))
    val target = files.makeQualified(path)
    WriteRecorder.current.foreach(StagingFolder.settleEarlierWrites(_, files, target))

    val isTaken = Writes.ForNewPaths(write.mode) && files.exists(path)
    if (Writes.ForNewPaths(write.mode)) application.reads.foreach(_.noteTaken(s"$path", isTaken))
    if (!isTaken) {
      val staged =
        StagedCommitProtocol.withIntent(write)
      published(
        session,
        write.query,
        path.getName,
        isDeliveredByTasks = true,
        isDivided = Writes.divides(write)
      ) { parts =>
        val command = staged.copy(
          query = Writes.inWritingOrder(parts.plan, staged),
          options =
            staged.options ++ parts.writerOptions.filterNot(it => staged.options.contains(it._1))
        )
        Locally(session.sessionState.executePlan(command).assertCommandExecuted())
      }
    } else giveWay(write, target)
  }

  /** For a write whose path exists already. */
  private def giveWay(write: InsertIntoHadoopFsRelationCommand, target: Path): Unit =
    if (write.mode == SaveMode.ErrorIfExists) throw StagedCommitProtocol.pathExists(target)

  private def wasTakenInTheJob(write: InsertIntoHadoopFsRelationCommand): Boolean =
    Writes.ForNewPaths(write.mode) && tables.replay.exists(_.wasTaken(s"${write.outputPath}"))

  /** A server has no output. */
  private def isForTheOutputAlone(write: InsertIntoHadoopFsRelationCommand): Boolean =
    write.options.get(Writes.DeliverOption).contains("false") && !ApplicationSpec.isServer(job)

  /**
   * The parts stay in the job's output only if they are meant for it, and have been delivered.
   *
   * @param isDivided whether each part becomes a file in every folder or bucket that it has rows for.
   *   A reply would multiply those files, since it leaves each key's rows in all chunks.
   */
  private def published(
      session: classic.SparkSession,
      query: LogicalPlan,
      target: String,
      awaited: Option[Statement] = None,
      isOutput: Boolean = true,
      isDeliveredByTasks: Boolean = false,
      isDivided: Boolean = false
  )(deliver: Parts => Unit): Unit = holdingFiles {
    ParquetPart.check(query.schema)
    val (planned, name) = (session.sessionState.executePlan(query), freshName(target))
    var stays = false
    try {
      // An execution of its own, at whose end Spark hands out what was observed.
      val (stage, files) = SQLExecution.withNewExecutionId(planned, Some("save")) {
        val rows = PoolExec.of(planned.executedPlan)
        val last = (if (isDivided) rows else rows.asWritten).lastStage
        last -> application.actions.publish(
          last,
          name,
          countsRows = isOutput && !isDeliveredByTasks
        )
      }
      if (isOutput && launch.isReplayOnPod && !launch.replay.get.hasWritten(name, files))
        throw Replay.newWrite(target)
      val written = ParquetPart.withDistinctNames(stage.schema)
      Using.resource(new Parts(session, query.output, written, files, application.downloadPart))(
        deliver
      )
      stays = isOutput
      awaited.foreach(_.waiting ::= name)
    } finally if (!stays) withdraw(name)
  }

  private def withdraw(name: String): Unit = {
    application.host(Request.Withdraw(name))
    synchronized(names -= name)
  }

  private def freshName(wish: String): String = synchronized {
    val plain = wish.replaceAll("[^A-Za-z0-9_=-]", "_")
    (Iterator(plain) ++ Iterator.from(2).map(n => s"$plain.$n")).find(names.add).get
  }
}

private object Writes {
  private def divides(write: InsertIntoHadoopFsRelationCommand): Boolean =
    write.partitionColumns.nonEmpty || write.bucketSpec.nonEmpty

  private val DeliverOption = "carpool.deliver"
  private val ForNewPaths = Set(SaveMode.ErrorIfExists, SaveMode.Ignore)
  private val SparedName = "_spared"

  /**
   * Spark sorts each partition by its folder before it writes. Within a folder the rows must keep the
   * order that the query gave them, so this asks for that sort, and [[Extensions]] makes it stable.
   */
  private def inWritingOrder(rows: LogicalPlan, write: InsertIntoHadoopFsRelationCommand) =
    if (write.requiredOrdering.isEmpty) rows else Sort(write.requiredOrdering, global = false, rows)
}
