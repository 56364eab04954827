package carpool.spark.lake.cache

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.catalog.{LoadRecord, Segment, SegmentTrim}

/**
 * Neighbouring chunks of a segment that have all the rows of some pieces, and no others. It is read
 * or dropped whole. Most have one piece, but small files share their chunks.
 *
 * @param folders the places of its pieces among the segment's folders
 */
private[cache] final class Stretch(val segment: Segment, val folders: Range, val chunks: Range) {
  def labels: Seq[String] = folders.map(segment.folders.get(_).path)

  def keys: Seq[String] = labels.map(Piece.keyIn)

  def rows: Long = folders.map(segment.folders.get(_).rows).sum

  def isReadable(isLive: Integer => Boolean): Boolean =
    chunks.forall(segment.chunks.get(_).holders.asScala.exists(isLive))

  /** The two as one, if the other follows it in its segment. */
  def joinedWith(next: Stretch): Option[Stretch] =
    Option.when((segment eq next.segment) && folders.end == next.folders.start) {
      new Stretch(segment, folders.start until next.folders.end, chunks.start until next.chunks.end)
    }

  /** For a plan. Only a whole segment keeps its id, since an id names its chunks and no others. */
  def asSegment: Segment =
    if (folders.size == segment.folders.size) segment
    else {
      val bytes = (segment.load.estimatedBytes * rows.toDouble / segment.rows).round
      new Segment(
        s"${segment.id}-${folders.start}-${folders.end}",
        segment.layouts,
        segment.chunks.subList(chunks.start, chunks.end),
        segment.loadedAtMillis,
        segment.folders.subList(folders.start, folders.end),
        segment.cores,
        new LoadRecord(bytes, null).withColumnBytes(segment.load.columnBytes),
        java.util.List.of()
      )
    }
}

private[cache] object Stretch {

  /** None for a segment of release 0.5.0 or before, which does not say what it was made from. */
  def in(segment: Segment): Seq[Stretch] =
    if (!segment.folders.asScala.forall(it => Piece.isLabel(it.path))) Nil
    else {
      val chunksBefore = segment.chunks.asScala.scanLeft(0L)(_ + _.rows).zipWithIndex.toMap
      val bounds = segment.folders.asScala.toSeq.scanLeft(0L)(_ + _.rows).zipWithIndex.flatMap {
        case (row, folder) => chunksBefore.get(row).map(folder -> _)
      }
      bounds.zip(bounds.tail).map { case ((folder, chunk), (endFolder, endChunk)) =>
        new Stretch(segment, folder until endFolder, chunk until endChunk)
      }
    }

  /** Removes those stretches from their segment. */
  def trimOf(segment: Segment, removed: Seq[Stretch]): SegmentTrim = new SegmentTrim(
    segment.id,
    removed.flatMap(_.labels).toSet.asJava,
    removed.map(_.rows).sum,
    removed.flatMap(_.chunks).map(Int.box).toSet.asJava,
    java.util.Map.of()
  )
}

/**
 * The copies that serve a scan. No piece is in two of them.
 *
 * @param stretches in the order of the scan's pieces, with neighbours joined
 * @param missing the wanted pieces that are in none
 */
private[cache] final case class Cover(stretches: Seq[Stretch], missing: IndexedSeq[Piece]) {
  def missingBytes: Long = missing.map(_.bytes).sum
}

private[cache] object Cover {

  /**
   * A stretch serves only if the job has opened the files of all its pieces, and found them as they
   * were copied. The newest is preferred, so that what has just been filled is always used.
   */
  def of(scan: LakeScan, segments: Seq[Segment], isLive: Integer => Boolean): Cover = {
    val places = scan.wanted.map(_.key).zipWithIndex.toMap
    require(places.size == scan.wanted.size, "it lists a file twice")
    def labelOf(key: String) = places.get(key).map(scan.wanted(_).label).orElse {
      scan.spare(key).flatMap(piece => Try(piece.label).toOption)
    }
    val taken = mutable.Set.empty[String]
    val serving = segments.reverse.flatMap(Stretch.in).filter { stretch =>
      val keys = stretch.keys
      val serves = keys.exists(places.contains) && !keys.exists(taken) &&
        stretch.isReadable(isLive) && keys.lazyZip(stretch.labels).forall(labelOf(_).contains(_))
      if (serves) taken ++= keys
      serves
    }
    val inOrder = serving.sortBy(_.keys.flatMap(places.get).min)
    val joined = inOrder.foldLeft(Vector.empty[Stretch]) { (before, next) =>
      before.lastOption.flatMap(_.joinedWith(next)).fold(before :+ next)(before.init :+ _)
    }
    Cover(joined, scan.wanted.filterNot(it => taken(it.key)))
  }
}
