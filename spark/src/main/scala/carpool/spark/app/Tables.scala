package carpool.spark.app

import java.nio.file.Path
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Using

import carpool.pool.{ApplicationSpec, Job, Pool, Segment, Table, UserError}
import carpool.spark.load.{LoadRequest, Progress, Source, TableLoad, Workers}
import carpool.spark.plan.{Snapshot, StoredTable}
import carpool.spark.shipped.Launch
import com.google.common.cache.CacheBuilder
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan

/**
 * The pool's tables as a program sees them: as they were when its night was submitted, with its own
 * writes and those of the jobs that it needs. A notebook sees the latest. Thread-safe.
 */
private final class Tables(pool: Pool, job: Job, launch: Launch) {
  private val catalog = launch.mandate.fold(pool.catalog)(pool.catalog.under)
  private val snapshots = CacheBuilder.newBuilder.weakValues.build[Table, Snapshot]()
  private val isServer = ApplicationSpec.isServer(job)
  private val changed = ConcurrentHashMap.newKeySet[String]()
  private val scanned = ConcurrentHashMap.newKeySet[String]()
  private val replayed = ConcurrentHashMap.newKeySet[String]()

  def all: Seq[Table] = {
    val loaded = pool.snapshots.read.tablesFor(pool.journal.job(job.name).get)
    pool.journal.tablesOf(job, loaded).asScala.toSeq.flatMap(visible)
  }

  def find(name: String): Option[Table] = all.find(_.name.equalsIgnoreCase(name))

  /** The same object while the table is unchanged, or Spark would not find a query in its cache. */
  def snapshotOf(table: Table): Snapshot = snapshots.get(table, () => new Snapshot(table))

  /** What an overwrite of some partitions applies to: the table with everyone's changes. */
  def latest(seen: Snapshot): Snapshot =
    if (launch.isReference) seen
    else {
      val name = seen.table.name
      catalog.table(name).toScala.map(new Snapshot(_)).filter(_.schema == seen.schema).getOrElse {
        throw new UserError(s"table $name was dropped or replaced meanwhile: run this again")
      }
    }

  def drop(name: String): Boolean = launch.isReference || {
    requireSeen(name)(_ => true)
    catalog.drop(name)
  }

  def rename(from: String, to: String): Unit =
    if (launch.isReference) replay(to) else changing(to)(catalog.rename(from, to))

  def overwrite(name: String, source: Source): Unit = {
    requireSeen(name)(_ => true)
    changing(name)(load(request(name).copy(segmentPrefix = launch.segmentPrefix))(_.run(source)))
  }

  /** In the same step it removes the `rewritten` segments, and adds their `spared` rows again. */
  def append(name: String, source: Source, rewritten: Set[String], spared: Option[Source]): Unit = {
    def staying(segments: Seq[Segment]) = {
      if (!rewritten.subsetOf(segments.map(_.id).toSet)) {
        throw new UserError(s"another job has overwritten part of $name meanwhile: run this again")
      }
      segments.filterNot(segment => rewritten(segment.id))
    }
    if (rewritten.nonEmpty) requireSeen(name)(rewritten)
    val prefix = launch.segmentPrefix
    val wish = request(name).copy(append = true, segmentPrefix = prefix, staying = staying)
    changing(name)(load(wish)(_.run(source, spared.map(prefix -> _).toSeq)))
  }

  /**
   * As in Spark, a view or a frame that is older than the program's own writes sees them too. A
   * server's, which may be days old, sees anyone's.
   */
  def upToDate(plan: LogicalPlan): LogicalPlan = plan.transformWithSubqueries {
    case scan @ StoredTable(old, _) if snapshots.getIfPresent(old.table) eq old =>
      val name = old.table.name
      scanned.add(name)
      val now = Option.when(isFollowed(name))(name).flatMap(find).map(snapshotOf)
      now.filter(_.schema.sql == old.schema.sql).fold(scan)(StoredTable(_, scan.output))
  }

  /** Stands for a write in the reference, which from then on sees what the job saved there. */
  def replay(name: String): Unit = replayed.add(name.toLowerCase)

  def load(name: String)(run: TableLoad => Unit): Unit = load(request(name))(run)

  /**
   * A program that has read a table may be replacing it with rows made from what it saw. That must
   * not delete rows which others have added since its night was submitted.
   */
  private def requireSeen(name: String)(isDeleted: String => Boolean): Unit =
    if (scanned.contains(name)) {
      def idsOf(table: Option[Table]) = table.toSeq.flatMap(_.segments.asScala).map(_.id)
      val stored = idsOf(catalog.table(name).toScala)
      if (!isServer && stored.diff(idsOf(find(name))).exists(isDeleted)) {
        throw new UserError(
          s"rows were added to $name after this night was submitted. This program read the table " +
            "without them, so replacing it would lose them: run it again"
        )
      }
    }

  private def isFollowed(name: String): Boolean = isServer || changed.contains(name)

  private def changing(name: String)(change: => Unit): Unit = {
    if (job.needs.containsKey(name)) throw new UserError(s"table $name is another job's output")
    changed.add(name)
    change
  }

  private def request(name: String) = LoadRequest(Path.of(launch.poolDir), name, "")

  private def load(request: LoadRequest)(run: TableLoad => Unit): Unit =
    Using.resource(new Workers(Tables.LoadThreads)) { workers =>
      run(new TableLoad(request, pool, catalog, workers, new Progress(None)))
    }

  private def visible(table: Table): Option[Table] = {
    val segments = table.segments.asScala.filter(isVisible(table.name))
    Option.when(segments.nonEmpty)(new Table(table.name, table.schemaJson, segments.asJava))
  }

  private def isVisible(table: String)(segment: Segment): Boolean = launch.pins.forall { pins =>
    if (launch.owns(segment.id) && replayed.contains(table)) true
    else pins.get(table).fold(!launch.owns(segment.id))(_.contains(segment.id))
  }
}

private object Tables {
  private val LoadThreads = 3
}
