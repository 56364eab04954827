package carpool.spark.load.source

import java.io.ByteArrayOutputStream

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType

import carpool.spark.columnar.PartitionedEncoder

/** Encodes rows into one chunk after another. */
private[load] final class ChunkBuffer(schema: StructType) extends AutoCloseable {
  private val encoded = new ByteArrayOutputStream()
  private val encoder =
    new PartitionedEncoder(
      schema,
      1,
      (_, bytes, from, length) => encoded.write(bytes, from, length)
    )
  private var added = 0L

  def add(row: InternalRow): Unit = {
    encoder.add(0, row)
    added += 1
  }

  def rows: Long = added

  /** Does not count the rows of the block that is still open. */
  def encodedBytes: Int = encoded.size

  /** Ends the chunk and starts the next. */
  def take(): Array[Byte] = {
    encoder.flush()
    val chunk = encoded.toByteArray
    encoded.reset()
    added = 0
    chunk
  }

  def close(): Unit = encoder.close()
}
