package carpool.spark.task

import java.io.ByteArrayOutputStream

import scala.util.Using

import carpool.spark.columnar.PartitionedEncoder
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.BoundReference
import org.apache.spark.sql.execution.joins.HashedRelationBroadcastMode
import org.apache.spark.sql.types.{LongType, StructType}
import org.assertj.core.api.Assertions.{assertThatCode, assertThatThrownBy}
import org.junit.jupiter.api.Test

class RowsBroadcastTest {
  private val MaxBytes = 8L << 20

  /** Each row takes 16 bytes. */
  private def build(rows: Int, keys: Int): Unit = {
    val (schema, blocks) = (new StructType().add("key", LongType), new ByteArrayOutputStream)
    Using.resource(
      new PartitionedEncoder(schema, 1, (_, bytes, at, length) => blocks.write(bytes, at, length))
    )(encoder => for (row <- 0 until rows) encoder.add(0, InternalRow(row % keys * 1000L)))
    val mode = HashedRelationBroadcastMode(Seq(BoundReference(0, LongType, nullable = true)))
    RowsBroadcast.build(blocks.toByteArray, schema, mode, MaxBytes)
  }

  @Test
  def aHashTableIsJudgedByTheMemoryThatItTakes(): Unit = {
    assertThatCode(() => build(rows = 300000, keys = 1000)).doesNotThrowAnyException()
    assertThatThrownBy(() => build(rows = 300000, keys = 300000))
      .hasMessageContainingAll("broadcasts over 16 MB", "BROADCAST hint", "NOT EXISTS")
  }
}
