package carpool.spark.load

import java.nio.file.Files

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.metadata.Pool
import carpool.node.store.StoreClient
import carpool.spark.columnar.BlockDecoder
import carpool.spark.columnar.chunk.ChunkReader
import carpool.spark.plan.Snapshot

object StoredColumn {

  /** The first column of the rows that the nodes store, in the table's order. */
  def first(pool: Pool, stored: Snapshot): Seq[Int] = Using.resource(pool.newCalls(null)) { calls =>
    val copy = Files.createTempFile("chunk", "")
    try
      stored.chunks.flatMap { chunk =>
        new StoreClient(calls).download(chunk, copy)
        Using.resources(new BlockDecoder(stored.schema, Array(0)), Files.newInputStream(copy)) {
          (decoder, in) =>
            decoder
              .batches(ChunkReader.blocks(in))
              .flatMap(_.rowIterator.asScala.map(_.getInt(0)))
              .toList
        }
      }
    finally Files.deleteIfExists(copy)
  }
}
