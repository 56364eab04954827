package carpool.spark.kept

import scala.collection.immutable.BitSet
import scala.collection.mutable

import carpool.link.Digest
import carpool.spark.runs.Slice

/**
 * Cuts the chunks that a stage reads into slices, so that as many as possible have kept runs. Every
 * chunk is in exactly one slice, and the slices are in the table's order.
 */
object SliceCover {

  /** @param first the position of its first chunk among those that the stage reads */
  final case class Part(slice: Slice, first: Int, isKept: Boolean) {
    def chunks: Range = first until first + slice.chunks
  }

  /** New slices are joined up to this part of the rows. A drop may cost shuffling one of them again. */
  private val JoinedOneIn = 32

  /** Each append adds a slice. Beyond so many, the small ones are shuffled again and so joined. */
  private val MaxKeptSlices = 128
  private val SmallOneIn = 64

  /**
   * @param kept the slices that have runs, of this table at any time
   * @param minRows new slices are also joined up to so many rows
   */
  def of(chunks: IndexedSeq[NamedChunk], kept: Iterable[Slice], minRows: Long): IndexedSeq[Part] = {
    def rowsOf(range: Range) = range.iterator.map(chunks(_).rows).sum
    val rows = rowsOf(chunks.indices)
    val all = found(chunks, kept)
    val used =
      if (all.size <= MaxKeptSlices) all
      else all.filter(it => rowsOf(it.chunks) >= rows / SmallOneIn)
    val starts = 0 +: used.map(_.chunks.end)
    val ends = used.map(_.first) :+ chunks.size
    val fresh = starts.zip(ends).flatMap { case (start, end) =>
      joined(byOrigin(chunks, start until end), rowsOf, (rows / JoinedOneIn).max(minRows))
    }
    (used ++ fresh.map(range => Part(sliceOf(chunks, range), range.start, isKept = false)))
      .sortBy(_.first)
  }

  /**
   * The places of the wanted chunks, and of the others that are in a kept slice with one of them.
   *
   * @param chunks all the table's
   */
  def withWholeSlices(chunks: IndexedSeq[NamedChunk], wanted: BitSet, kept: Seq[Slice]): BitSet =
    wanted ++ found(chunks, kept).map(_.chunks).filter(_.exists(wanted)).flatten

  /** All the kept slices that a cover of these chunks could have, with one of the wanted ones. */
  def having(chunks: IndexedSeq[NamedChunk], wanted: BitSet, kept: Seq[Slice]): Seq[Slice] = {
    val positions = chunks.indices.groupBy(chunks(_).digest)
    kept.filter { slice =>
      positions.getOrElse(slice.firstChunk, Nil).exists { first =>
        startsAt(chunks, first, slice) && (first until first + slice.chunks).exists(wanted)
      }
    }
  }

  private def startsAt(chunks: IndexedSeq[NamedChunk], first: Int, slice: Slice): Boolean =
    slice.chunks > 0 && slice.chunks <= chunks.size - first &&
      sliceOf(chunks, first until first + slice.chunks) == slice

  private def sliceOf(chunks: IndexedSeq[NamedChunk], range: Range): Slice = {
    val id = Digest.hasher
    range.foreach(position => id.putDigest(chunks(position).name))
    Slice(id.finish, chunks(range.start).digest, range.size)
  }

  /** From the first chunk on, always the longest kept slice that starts at the next one. */
  private def found(chunks: IndexedSeq[NamedChunk], kept: Iterable[Slice]): Vector[Part] = {
    val byFirstChunk = kept.toSeq.sortBy(it => (-it.chunks, it.id.hex)).groupBy(_.firstChunk)
    val parts = Vector.newBuilder[Part]
    var next = 0
    while (next < chunks.size) {
      val slice = byFirstChunk.getOrElse(chunks(next).digest, Nil).find(startsAt(chunks, next, _))
      parts ++= slice.map(Part(_, next, isKept = true))
      next += slice.fold(1)(_.chunks)
    }
    parts.result()
  }

  private def byOrigin(chunks: IndexedSeq[NamedChunk], range: Range): Seq[Range] = {
    val starts = range.filter(at => at == range.start || chunks(at).origin != chunks(at - 1).origin)
    starts.zip(starts.drop(1) :+ range.end).map { case (start, end) => start until end }
  }

  private def joined(ranges: Seq[Range], rowsOf: Range => Long, maxRows: Long): Seq[Range] = {
    val result = mutable.Buffer.empty[Range]
    var lastRows = 0L
    for (range <- ranges) {
      val rows = rowsOf(range)
      if (result.nonEmpty && lastRows + rows <= maxRows) {
        result(result.size - 1) = result.last.start until range.end
        lastRows += rows
      } else {
        result += range
        lastRows = rows
      }
    }
    result.toSeq
  }
}
