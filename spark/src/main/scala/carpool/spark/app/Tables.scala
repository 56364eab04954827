package carpool.spark.app

import java.nio.file.Path
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.pool.{Job, Pool, Segment, Table, UserError}
import carpool.spark.load.{LoadRequest, Progress, Source, TableLoad, Workers}
import carpool.spark.plan.Snapshot
import carpool.spark.shipped.Launch
import com.google.common.cache.CacheBuilder

/**
 * The pool's tables as a program sees them: as they are, or for the reference as they were.
 * Thread-safe.
 */
private final class Tables(pool: Pool, job: Job, launch: Launch) {
  private val catalog = launch.mandate.fold(pool.catalog)(pool.catalog.under)
  private val snapshots = CacheBuilder.newBuilder.weakValues.build[Table, Snapshot]()
  private val replayed = ConcurrentHashMap.newKeySet[String]()

  def all: Seq[Table] =
    pool.journal.tablesOf(job, catalog.tables).asScala.toSeq.flatMap(visible)

  def find(name: String): Option[Table] = all.find(_.name.equalsIgnoreCase(name))

  /** The same object while the table is unchanged, or Spark would not find a query in its cache. */
  def snapshotOf(table: Table): Snapshot = snapshots.get(table, () => new Snapshot(table))

  def segmentIds(name: String): Seq[String] =
    find(name).toSeq.flatMap(_.segments.asScala).map(_.id)

  def drop(name: String): Boolean = launch.isReference || catalog.drop(name)

  /** In one step with it, an append removes the segments that its mark supersedes. */
  def save(name: String, source: Source, append: Boolean, mark: Mark): Unit = {
    if (job.needs.containsKey(name)) throw new UserError(s"table $name is another job's output")
    load(
      request(name).copy(append = append, segmentPrefix = s"$mark-", replaces = mark.supersedes)
    )(_.run(source))
  }

  /** Stands for [[save]] in the reference, which from then on sees what the job saved there. */
  def replay(name: String): Unit = replayed.add(name.toLowerCase)

  def load(name: String)(run: TableLoad => Unit): Unit = load(request(name))(run)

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
    if (segment.id.startsWith(launch.run) && replayed.contains(table)) true
    else pins.get(table).fold(!segment.id.startsWith(launch.run))(_.contains(segment.id))
  }
}

private object Tables {
  private val LoadThreads = 3
}
