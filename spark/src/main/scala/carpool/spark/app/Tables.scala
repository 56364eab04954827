package carpool.spark.app

import java.nio.file.Path
import java.util.UUID
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.pool.{Job, Pool, Segment, Table, UserError}
import carpool.spark.load.{LoadRequest, Progress, Source, TableLoad, Workers}
import carpool.spark.shipped.Launch

/**
 * The pool's tables as one attempt sees them. What an earlier attempt of the same run saved is hidden
 * until this one saves it anew, so a restart neither appends twice nor finds its own table in the
 * way. Thread-safe.
 */
private final class Tables(pool: Pool, job: Job, launch: Launch) {
  private val catalog = launch.mandate.fold(pool.catalog)(pool.catalog.under)
  private val attemptPrefix = s"${launch.run}-${UUID.randomUUID}-"
  private val saved = ConcurrentHashMap.newKeySet[String]()

  def all: Seq[Table] =
    pool.journal.tablesOf(job, catalog.tables).asScala.toSeq.flatMap(visible)

  def find(name: String): Option[Table] = all.find(_.name.equalsIgnoreCase(name))

  def drop(name: String): Boolean = launch.isReference || catalog.drop(name)

  def save(name: String, source: => Source, append: Boolean): Unit = synchronized {
    if (!launch.isReference) {
      if (job.needs.containsKey(name)) throw new UserError(s"table $name is another job's output")
      val extendsTable = append && find(name).nonEmpty
      // In one step, so that what other jobs append meanwhile stays.
      if (extendsTable) catalog.changeSegments(name, _.asScala.filter(isVisible(name)).asJava)
      load(name, source, extendsTable, attemptPrefix)
    }
    saved.add(name.toLowerCase)
  }

  def load(name: String, source: Source, append: Boolean, segmentPrefix: String): Unit =
    Using.resource(new Workers(Tables.LoadThreads)) { workers =>
      val request = LoadRequest(
        Path.of(launch.poolDir),
        name,
        "",
        append = append,
        segmentPrefix = segmentPrefix
      )
      new TableLoad(request, pool, catalog, workers, new Progress(None)).run(source)
    }

  private def visible(table: Table): Option[Table] = {
    val segments = table.segments.asScala.filter(isVisible(table.name))
    Option.when(segments.nonEmpty)(new Table(table.name, table.schemaJson, segments.asJava))
  }

  private def isVisible(table: String)(segment: Segment): Boolean =
    if (!segment.id.startsWith(launch.run)) {
      launch.pins.flatMap(_.get(table)).forall(_.contains(segment.id))
    } else if (launch.isReference) saved.contains(table)
    else segment.id.startsWith(attemptPrefix)
}

private object Tables {
  private val LoadThreads = 3
}
