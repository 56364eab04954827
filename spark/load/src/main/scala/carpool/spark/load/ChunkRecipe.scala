package carpool.spark.load

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.catalog.Segment
import carpool.spark.load.source.{SlicedRows, Survey, Workers}

/** Cuts some chunks of a segment again, from the files that it was loaded from. */
trait ChunkRecipe {

  /**
   * Hands the bytes of the wanted chunks to `store`, from several threads, and perhaps those of their
   * neighbours. They have other digests if the files have changed.
   */
  def cut(segment: Segment, wanted: Set[Digest], workers: Workers)(store: Array[Byte] => Unit): Unit
}

object ChunkRecipe {
  def ofSource(source: () => SlicedRows): ChunkRecipe = new ChunkRecipe {
    def cut(segment: Segment, wanted: Set[Digest], workers: Workers)(store: Array[Byte] => Unit) = {
      val (rows, chunks) = (source(), segment.chunks.asScala.toIndexedSeq)
      val (survey, starts) = (Survey.of(rows, workers), chunks.scanLeft(0L)(_ + _.rows))
      val spans =
        chunks.indices.filter(i => wanted(chunks(i).digest)).map(i => starts(i) -> starts(i + 1))
      if (survey.rows == starts.last)
        new Cutter(rows, survey, Int.MaxValue).cutOnly(spans, workers)(chunk => store(chunk.bytes))
    }
  }

  def ofSplits(splits: () => Splits): ChunkRecipe = new ChunkRecipe {
    def cut(segment: Segment, wanted: Set[Digest], workers: Workers)(store: Array[Byte] => Unit) = {
      val (rows, chunksOf) = (splits(), Splits.of(segment.chunks.asScala.toSeq))
      val damaged = rows.bytes.indices.filter(chunksOf(_).exists(chunk => wanted(chunk.digest)))
      rows.cutOnly(damaged, _ => java.util.List.of(), workers)(chunk => store(chunk.bytes))
    }
  }
}
