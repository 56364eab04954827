package carpool.spark.kept

import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future}
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.{Digest, Meter}
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.common.Names
import carpool.shuffle.health.NodeTracker
import carpool.shuffle.protocol._
import carpool.spark.runs.Span

/**
 * Has the nodes delete the runs that may have rows which have left their table. For the loop.
 *
 * @param storedTables blocks, and gives the latest tables and the snapshots that nights still read
 */
final class DroppedRows(pod: NodeTracker, storedTables: () => Seq[Table])(implicit
    onLoop: ExecutionContext
) {
  import DroppedRows._

  private val control = new Meter
  private var segments = Set.empty[String]
  private var askedAllAtMillis = pod.loop.nowMillis
  private var isBusy = false

  /** The nodes that have been cleared since a segment last went. */
  private val cleared = mutable.Set.empty[Int]

  /** Call it now and then, with what is stored. A node that is away is cleared by a later call. */
  def look(tables: Seq[Table]): Unit = if (!isBusy) {
    val stored = tables.flatMap(_.segments.asScala)
    val now = stored.map(_.id).toSet
    def isNewlyTrimmed(segment: Segment) = segment.originId != segment.id && !segments(segment.id)
    val hasLostRows = !segments.subsetOf(now) || stored.exists(isNewlyTrimmed)
    if (hasLostRows || pod.loop.nowMillis - askedAllAtMillis > AskAllMillis) {
      cleared.clear()
      askedAllAtMillis = pod.loop.nowMillis
    }
    segments = now
    val due =
      pod.members.asScala.toSeq.map(_.node).filter(it => pod.isReachable(it) && !cleared(it))
    isBusy = due.nonEmpty
    if (isBusy) clear(due).onComplete(_ => isBusy = false)
  }

  /** The tables are read after the nodes have answered, so the runs of a new append are not stale. */
  private def clear(nodes: Seq[Int]): Future[Any] = for {
    listed <- Future.traverse(nodes)(node =>
      spansOn(node).map(it => Some(node -> it)).recover(_ => None)
    )
    stale <- pod.loop.inBackground(() => staleAmong(listed.flatten.flatMap(_._2).toSet)).asScala
    _ <- Future.traverse(listed.flatten) { case (node, spans) =>
      drop(node, spans.filter(stale)).map(_ => cleared += node).recover(_ => ())
    }
  } yield ()

  private def spansOn(node: Int): Future[Seq[ChunkSpan]] =
    call(node, RunRequest.newBuilder.setListSpans(ListSpans.newBuilder))
      .map(Messages.parse(ChunkSpans.parser, _).getSpansList.asScala.toSeq)

  private def drop(node: Int, spans: Seq[ChunkSpan]): Future[Any] =
    if (spans.isEmpty) Future.unit
    else call(node, RunRequest.newBuilder.setDrop(DropRuns.newBuilder.addAllSpans(spans.asJava)))

  private def staleAmong(spans: Set[ChunkSpan]): Set[ChunkSpan] = if (spans.isEmpty) spans
  else {
    val byTag = storedTables().groupBy(it => DroppedTables.tagOf(it.name))
    spans.groupBy(_.getTable).toSet[(Int, Set[ChunkSpan])].flatMap { case (tag, own) =>
      byTag
        .getOrElse(tag, Nil)
        .foldLeft(own)((left, table) => if (left.isEmpty) left else left.filterNot(isIn(table)))
    }
  }

  private def call(node: Int, request: RunRequest.Builder) =
    pod.call(node, Messages.runs(new Digest(0, 0), request), control).asScala
}

object DroppedRows {

  /** A node may come back with an old disk, and a segment may come and go between two looks. */
  private val AskAllMillis = 3600 * 1000L

  /**
   * By slice. A plan has a lake's copy in an order of its own, so there only the first chunk counts.
   *
   * @param places in the table, of the chunks that the parts cover
   */
  def spansOf(
      table: Table,
      places: IndexedSeq[Int],
      parts: Seq[SliceCover.Part]
  ): Map[Digest, Span] = {
    val chunks = digestsOf(table)
    val isCopy = table.name.startsWith(Names.CACHED_FILES_PREFIX)
    parts.map { part =>
      val last = if (isCopy) part.first else part.chunks.last
      part.slice.id -> Span.of(chunks.slice(places(part.first), places(last) + 1))
    }.toMap
  }

  private def isIn(table: Table): ChunkSpan => Boolean = {
    val chunks = digestsOf(table)
    val places = chunks.indices.groupBy(chunks)
    span =>
      places.getOrElse(Messages.digest(span.getFirstChunk), Nil).exists { first =>
        Span.of(chunks.slice(first, first + span.getChunks)) == Span(span.getChunks, span.getHash)
      }
  }

  private def digestsOf(table: Table) = table.chunks.asScala.map(_.digest).toVector
}
