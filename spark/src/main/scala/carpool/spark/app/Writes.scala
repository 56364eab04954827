package carpool.spark.app

import java.nio.charset.StandardCharsets.UTF_8

import scala.collection.mutable
import scala.util.Using

import carpool.link.Digest
import carpool.pool.ApplicationSpec
import carpool.spark.load.Source
import carpool.spark.output.ParquetPart
import carpool.spark.shipped.Request
import org.apache.spark.carpool.Internals
import org.apache.spark.sql.{classic, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException
import org.apache.spark.sql.catalyst.plans.logical.{LocalRelation, LogicalPlan}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * All that a program writes becomes Parquet files of the job's output first, with every promise. This
 * process then delivers a copy to the table or the path that the program named.
 *
 * What an earlier attempt delivered stays until a write that does the same work has been delivered
 * in its place: see [[Mark]]. Thread-safe.
 */
private final class Writes(application: Application) {
  import application.{holdingFiles, job, launch, tables}

  private val names = mutable.Set.empty[String]
  private val marks = new Marks(launch)

  /** The targets of its writes that still hold something of an earlier attempt's. */
  private val mixed = mutable.SortedSet.empty[String]

  def isOfEarlierAttempts(table: String): Boolean = marks.areEarlier(tables.segmentIds(table))

  def toTable(
      session: classic.SparkSession,
      query: LogicalPlan,
      table: TableShape,
      mode: SaveMode,
      rewrite: Rewrite = Rewrite(Set.empty, Nil)
  ): Unit = published(session, query, table.name) { parts =>
    // Each source lasts only while its parts are open.
    def saveWith(todo: List[(Option[Mark], LogicalPlan)], done: Seq[(Option[Mark], Source)]): Unit =
      todo match {
        case (mark, rows) :: rest =>
          published(session, rows, table.name) { spared =>
            saveWith(rest, done :+ (mark -> spared.source(table.stored)))
          }
        case Nil =>
          save(table.name, mode, rewrite.segmentIds, done)(
            parts.source(table.stored),
            keyOf(query),
            parts.digest
          )
      }
    Internals.withSpareIds(session.sparkContext)(saveWith(rewrite.spared, Nil))
  }

  /** It adds nothing to the job's output. */
  def withoutRows(table: TableShape, mode: SaveMode): Unit = {
    val key = Digest.of(table.stored.json.getBytes(UTF_8))
    save(table.name, mode)(Source.empty(SparkSession.active, table.stored), key, key)
  }

  def toFiles(session: classic.SparkSession, write: InsertIntoHadoopFsRelationCommand): Unit =
    Internals.withSpareIds(session.sparkContext) {
      if (launch.isReference || isForTheOutputAlone(write)) {
        published(session, write.query, write.outputPath.getName)(_ => ())
      } else deliver(session, write)
    }

  /** Call when the program has ended well. */
  def noteLeftovers(): Unit = synchronized {
    mixed.foreach { target =>
      val note = s"$target keeps what a failed try wrote, as this run did not write the same again"
      application.host(Request.Note(note))
    }
  }

  private def save(
      table: String,
      mode: SaveMode,
      rewritten: Set[String] = Set.empty,
      spared: Seq[(Option[Mark], Source)] = Nil
  )(
      source: => Source,
      query: => Digest,
      rows: => Digest
  ): Unit =
    if (launch.isReference) tables.replay(table)
    else {
      val mark = marks.next(table, query, rows)
      if (mode == SaveMode.ErrorIfExists && !marks.makesAgain(mark, tables.segmentIds(table))) {
        throw new TableAlreadyExistsException(table)
      }
      if (mode == SaveMode.Overwrite) {
        warnBeforeOverwriting(table)
        tables.overwrite(table, source, mark)
      } else tables.append(table, source, mark, rewritten, spared)
      remember(s"table $table", tables.segmentIds(table))
      CacheRenewal(SparkSession.active, tables)
    }

  /** The new rows may be made of the old, and then nothing tells which write they came from. */
  private def warnBeforeOverwriting(table: String): Unit =
    if (synchronized(mixed(s"table $table"))) {
      val note = s"table $table was overwritten after this run had appended beside what a failed " +
        "try wrote: if it was made from its own rows, it may hold some twice"
      application.host(Request.Note(note))
    }

  private def deliver(session: classic.SparkSession, write: InsertIntoHadoopFsRelationCommand) = {
    val path = write.outputPath
    val target = new Target(path, session.sessionState.newHadoopConfWithOptions(write.options))
    def run(command: LogicalPlan) =
      Locally(session.sessionState.executePlan(command).assertCommandExecuted())
    // Spark's own command fails or does nothing.
    def refuse() = run(write.copy(query = LocalRelation(write.query.output)))

    target.abandon(marks.isEarlier)
    val isInTheWay = Set(SaveMode.ErrorIfExists, SaveMode.Ignore)(write.mode) && target.exists
    if (isInTheWay && !marks.areEarlier(target.names)) refuse()
    else
      published(session, write.query, path.getName) { parts =>
        val mark = marks.next(s"$path", keyOf(write.query), parts.digest)
        if (isInTheWay && !marks.makesAgain(mark, target.names)) refuse()
        else {
          val mode = if (isInTheWay) SaveMode.Append else write.mode
          TaggedCommit.mark.withValue(Some(mark))(run(write.copy(query = parts.plan, mode = mode)))
          target.delete(mark.supersedes)
          remember(s"$path", target.names)
        }
      }
  }

  /** A server has no output. */
  private def isForTheOutputAlone(write: InsertIntoHadoopFsRelationCommand): Boolean =
    write.options.get(Writes.DeliverOption).contains("false") && !ApplicationSpec.isServer(job)

  private def keyOf(query: LogicalPlan): Digest =
    new QueryKey(launch.run, application.shipper.idOf).of(tables.upToDate(query))

  private def remember(target: String, names: Seq[String]): Unit =
    synchronized(mixed(target) = names.exists(marks.isEarlier))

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
