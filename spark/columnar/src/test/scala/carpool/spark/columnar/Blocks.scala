package carpool.spark.columnar

import java.io.{ByteArrayInputStream, ByteArrayOutputStream}

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.types.StructType

/** Whole-array encoding and decoding, for tests. */
private[spark] object Blocks {
  final class Sink(partitions: Int) extends BlockSink {
    private val pieces = Vector.fill(partitions)(new ByteArrayOutputStream)

    override def write(partition: Int, bytes: Array[Byte], offset: Int, length: Int): Unit =
      pieces(partition).write(bytes, offset, length)

    def take(): Vector[Array[Byte]] = pieces.map { piece =>
      try piece.toByteArray
      finally piece.reset()
    }
  }

  def encode(schema: StructType, rows: IterableOnce[InternalRow]): Array[Byte] = {
    val sink = new Sink(1)
    Using.resource(new PartitionedEncoder(schema, 1, sink)) { encoder =>
      rows.iterator.foreach(encoder.add(0, _))
    }
    sink.take().head
  }

  def decode(schema: StructType, bytes: Array[Byte]): Vector[UnsafeRow] =
    decode(schema, schema.indices, bytes)

  def decode(schema: StructType, columns: Seq[Int], bytes: Array[Byte]): Vector[UnsafeRow] =
    Using.resource(new BlockDecoder(schema, columns.toArray)) { decoder =>
      val batches = decoder.batches(new ByteArrayInputStream(bytes))
      RandomRows.canonical(StructType(columns.map(schema)), batches.flatMap(_.rowIterator.asScala))
    }
}
