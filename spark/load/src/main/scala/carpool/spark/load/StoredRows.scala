package carpool.spark.load

import java.nio.file.Files

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType

import carpool.metadata.Pool
import carpool.metadata.spec.StoredFile
import carpool.node.store.StoreClient
import carpool.spark.columnar.BlockDecoder
import carpool.spark.columnar.chunk.ChunkReader

/** Fetches a table's chunks for a command, and decodes them. Thread-safe. */
private[load] final class StoredRows(schema: StructType, pool: Pool, stores: StoreClient) {
  def foreachIn(chunk: StoredFile)(visit: InternalRow => Unit): Unit = {
    val (live, copy) = (pool.membership.live, Files.createTempFile("carpool-chunk", ""))
    val holders = chunk.holders.asScala.filter(pool.spec.has(_)).sortBy(!live.contains(_))
    try {
      stores.downloadForCommand(chunk.withHolders(holders.asJava), copy)
      Using.resources(
        new BlockDecoder(schema, schema.indices.toArray),
        Files.newInputStream(copy)
      ) { (decoder, in) =>
        decoder.batches(ChunkReader.blocks(in)).foreach(_.rowIterator.asScala.foreach(visit))
      }
    } finally Files.deleteIfExists(copy)
  }
}
