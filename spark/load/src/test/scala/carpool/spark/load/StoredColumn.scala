package carpool.spark.load

import java.nio.file.Files

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{BoundReference, Cast}
import org.apache.spark.sql.types.StringType

import carpool.metadata.Pool
import carpool.node.store.StoreClient
import carpool.spark.columnar.BlockDecoder
import carpool.spark.columnar.chunk.ChunkReader
import carpool.spark.plan.Snapshot

object StoredColumn {

  /** The first column of the rows that the nodes store, in the table's order. */
  def first(pool: Pool, stored: Snapshot): Seq[Int] = read(pool, stored, 0)(_.getInt(0))

  /** Any column's values, as a query would cast them to strings. */
  def asText(pool: Pool, stored: Snapshot, column: Int): Seq[String] = {
    val value = BoundReference(0, stored.schema(column).dataType, nullable = true)
    read(pool, stored, column)(row => s"${Cast(value, StringType, Some("UTC")).eval(row)}")
  }

  private def read[T](pool: Pool, stored: Snapshot, column: Int)(
      valueOf: InternalRow => T
  ): Seq[T] = Using.resource(pool.newCalls(null)) { calls =>
    val copy = Files.createTempFile("chunk", "")
    try
      stored.chunks.flatMap { chunk =>
        new StoreClient(calls).download(chunk, copy)
        Using.resources(
          new BlockDecoder(stored.schema, Array(column)),
          Files.newInputStream(copy)
        ) { (decoder, in) =>
          decoder
            .batches(ChunkReader.blocks(in))
            .flatMap(_.rowIterator.asScala.map(valueOf))
            .toList
        }
      }
    finally Files.deleteIfExists(copy)
  }
}
