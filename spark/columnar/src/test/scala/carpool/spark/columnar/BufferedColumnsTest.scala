package carpool.spark.columnar

import scala.util.{Random, Using}

import carpool.link.Digest
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.{StringType, StructField, StructType}
import org.apache.spark.unsafe.types.UTF8String
import org.apache.spark.util.SizeEstimator
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test

class BufferedColumnsTest {

  private def digestOf(schema: StructType, shares: Shares, rows: Iterator[InternalRow]): String = {
    val (hasher, random) = (Digest.hasher(), new Random(1))
    val sink: BlockSink = (share, bytes, at, n) => hasher.putLong(share.toLong).put(bytes, at, n)
    Using.resource(new PartitionedEncoder(schema, shares, sink)) { encoder =>
      rows.foreach(encoder.add(random.nextInt(shares.partitions), _))
    }
    hasher.finish().hex
  }

  private def strings(fields: Int) =
    StructType((0 until fields).map(field => StructField(s"c$field", StringType)))

  /** Recorded plans make chunks again and compare their digests. These are release 0.3.0's. */
  @Test def flushesFallWhereTheyAlwaysHave(): Unit = {
    val schema = RandomRows.Everything.add("long", StringType)
    def rows = Iterator.range(0, 20).flatMap { seed =>
      RandomRows(RandomRows.Everything, 1000, seed).map { row =>
        val values = row.toSeq(RandomRows.Everything)
        InternalRow.fromSeq(values :+ UTF8String.fromString("x" * (seed * 397)))
      }
    }
    assertThat(digestOf(schema, Shares.unmerged(1), rows))
      .isEqualTo("9ada7062d6a84cbfddfe12f214fd17f0")
    assertThat(digestOf(schema, Shares.of(Array(0, 1, 0, 1, 0), 2), rows))
      .isEqualTo("388aeb67a28bb4d009001f80594f9ce5")
  }

  /** Each column stops being interned at another row, or never. The digest is release 0.3.0's. */
  @Test def interningChangesNoByte(): Unit = {
    val random = new Random(1)
    val rows = Iterator.tabulate(150000) { row =>
      val values = Seq(
        s"${random.nextInt(50)}",
        s"$row",
        s"${random.nextInt(9000)}",
        s"key ${row / 3}",
        if (row < 40000) "" else s"late $row",
        if (row % 70000 == 69999) "long" * 20000 else null
      )
      InternalRow.fromSeq(values.map(UTF8String.fromString))
    }
    assertThat(digestOf(strings(6), Shares.unmerged(20), rows))
      .isEqualTo("322ebb56b659d569d6cd577e07e36ffa")
  }

  /** One column after another has long strings, and the others have many short ones that repeat. */
  @Test def memoryStaysWithinAFewTimesAFlush(): Unit = {
    val fields = 40
    Using.resource(new PartitionedEncoder(strings(fields), 50, (_, _, _, _) => ())) { encoder =>
      val sizes = for (long <- 0 until 8) yield {
        for (row <- 0 until 25000) {
          val values = Seq.tabulate(fields)(at => if (at == long) s"$row" * 200 else s"${row / 3}")
          encoder.add(row % 50, InternalRow.fromSeq(values.map(UTF8String.fromString)))
        }
        SizeEstimator.estimate(encoder)
      }
      assertThat(sizes.max).isLessThan(110L << 20)
    }
  }
}
