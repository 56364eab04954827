package carpool.spark.columnar

import java.io.{ByteArrayInputStream, ByteArrayOutputStream}

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection
import org.apache.spark.sql.types.StructType
import org.apache.spark.util.SizeEstimator
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class HugeRowsTest {

  @Test
  def smallRowsBeforeAHugeOneDoNotKeepItsCopiesAlive(): Unit = {
    val schema = StructType.fromDDL("value BINARY")
    val toUnsafe = UnsafeProjection.create(schema)
    Using.resource(new PartitionedEncoder(schema, 1, (_, _, _, _) => ())) { encoder =>
      for (bytes <- Seq.fill(1000)(10) :+ (38 << 20))
        encoder.add(0, toUnsafe(InternalRow(new Array[Byte](bytes))))
      assertThat(SizeEstimator.estimate(encoder)).isLessThan(1L << 20)
    }
  }

  @Test
  def anEncoderKeepsNoCopyOfAHugeRowThatItHasWritten(): Unit = {
    val (schema, blocks) = (StructType.fromDDL("value BINARY"), new ByteArrayOutputStream)
    val values = Seq(38 << 20, 10, 33 << 20).map(new Random(1).nextBytes(_))
    val toUnsafe = UnsafeProjection.create(schema)
    val sink: BlockSink = (_, bytes, offset, length) => blocks.write(bytes, offset, length)

    Using.resource(new PartitionedEncoder(schema, 1, sink)) { encoder =>
      values.foreach(value => encoder.add(0, toUnsafe(InternalRow(value))))
      assertThat(SizeEstimator.estimate(Seq(encoder, blocks)) - SizeEstimator.estimate(blocks))
        .isLessThan(1L << 20)
    }

    Using.resource(new BlockDecoder(schema, Array(0))) { decoder =>
      val batches = decoder.batches(new ByteArrayInputStream(blocks.toByteArray))
      val read = batches.flatMap(_.rowIterator.asScala).map(_.getBinary(0))
      assertThat(read.corresponds(values)(java.util.Arrays.equals)).isTrue
    }
  }
}
