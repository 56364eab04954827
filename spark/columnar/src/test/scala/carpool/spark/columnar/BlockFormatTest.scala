package carpool.spark.columnar

import java.io.ByteArrayInputStream
import java.util.HexFormat

import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.spark.columnar.Blocks.{decode, encode}
import carpool.spark.columnar.RandomRows.{canonical, Everything, Flat}
import org.apache.spark.sql.catalyst.{InternalRow, ProjectingInternalRow}
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.util.GenericArrayData
import org.apache.spark.sql.types.{Decimal, StructType}
import org.apache.spark.unsafe.Platform
import org.apache.spark.unsafe.types.UTF8String
import org.junit.jupiter.api.Assertions.{assertArrayEquals, assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class BlockFormatTest {
  private def assertRoundTrip(schema: StructType, rows: Seq[InternalRow], what: String): Unit =
    assertTrue(decode(schema, encode(schema, rows)) == canonical(schema, rows), what)

  private def bytesPerRow(ddl: String)(value: Random => Any): Double = {
    val random = new Random(1)
    val rows = Seq.fill(4000)(InternalRow(value(random)))
    encode(StructType.fromDDL(ddl), rows).length / 4000.0
  }

  @Test def everyTypeRoundTripsAtEverySize(): Unit =
    for (count <- Seq(1, 2, 3, 7, 8, 9, 64, 65, 127, 128, 129, 1000); seed <- 1 to 20)
      assertRoundTrip(Everything, RandomRows(Everything, count, seed * count), s"$count, $seed")

  @Test def manyBlocksRoundTrip(): Unit =
    for (seed <- 1 to 6)
      assertRoundTrip(Flat, RandomRows(Flat, 2 * BlockFormat.MAX_ROWS + 5, seed), s"seed $seed")

  @Test def hugeValuesRoundTripHoweverWellTheyCompress(): Unit = {
    val schema = StructType.fromDDL("b binary, a array<bigint>")
    val zeros = new GenericArrayData(Array.fill[Any](1000000)(0L))
    val rows = Seq(new Array[Byte](40 << 20), new Random(1).nextBytes(5 << 20), Array[Byte](1))
    assertRoundTrip(schema, rows.map(InternalRow(_, zeros)), "huge values")
  }

  @Test def rowsWithoutColumnsAreCounted(): Unit =
    for (count <- Seq(1, 40000)) {
      val bytes = encode(new StructType(), Seq.fill(count)(InternalRow.empty))
      assertEquals(count, decode(new StructType(), bytes).size)
    }

  @Test def columnsComeInTheOrderAsked(): Unit =
    for (count <- Seq(5, 3000); columns <- Seq(Seq(9, 1, 9, 26), Seq(0), Seq())) {
      val rows = RandomRows(Everything, count, 3)
      val wanted = ProjectingInternalRow(StructType(columns.map(Everything)), columns.toIndexedSeq)
      val expected = canonical(wanted.schema, rows.iterator.map { r => wanted.project(r); wanted })
      assertTrue(decode(Everything, columns, encode(Everything, rows)) == expected)
    }

  @Test def columnsThatAreNotWantedAreNotRead(): Unit = {
    val schema = StructType.fromDDL("noise binary, id int, more binary")
    val random = new Random(1)
    val rows = Seq.tabulate(10000)(InternalRow(random.nextBytes(50), _, random.nextBytes(50)))
    val bytes = encode(schema, rows)
    var bytesRead = 0
    val in = new ByteArrayInputStream(bytes) {
      override def read(target: Array[Byte], offset: Int, length: Int): Int = {
        bytesRead += length
        super.read(target, offset, length)
      }
    }
    Using.resource(new BlockDecoder(schema, Array(1))) { decoder =>
      assertEquals(10000, decoder.batches(in).map(_.numRows).sum)
    }
    assertTrue(bytesRead < bytes.length / 20, s"$bytesRead of ${bytes.length}")
  }

  @Test def eachPartitionGetsItsRowsInOrderAndAnEmptyOneNoBytes(): Unit = {
    val rows = RandomRows(Flat, 30000, 1)
    val partitionOf = rows.indices.map(i => if (i % 3 > 0) 5 else i % 4)
    val sink = new Blocks.Sink(7)
    Using.resource(new PartitionedEncoder(Flat, 7, sink)) { encoder =>
      rows.indices.foreach(i => encoder.add(partitionOf(i), rows(i)))
    }
    val pieces = sink.take()
    for (partition <- 0 until 7) {
      val expected = rows.indices.filter(partitionOf(_) == partition).map(rows)
      assertTrue(decode(Flat, pieces(partition)) == canonical(Flat, expected))
    }
    assertEquals(0, pieces(4).length)
  }

  @Test def bytesDoNotDependOnWhatWasEncodedBefore(): Unit = {
    val sink = new Blocks.Sink(1)
    Using.resource(new PartitionedEncoder(Everything, 1, sink)) { encoder =>
      for ((count, seed) <- Seq(9000, 3, 700, 70, 1, 2001, 13, 130).zipWithIndex) {
        val rows = RandomRows(Everything, count, seed)
        rows.foreach(encoder.add(0, _))
        encoder.flush()
        assertArrayEquals(encode(Everything, rows), sink.take().head)
      }
    }
  }

  @Test def oneDecoderReadsManyStreams(): Unit =
    Using.resource(new BlockDecoder(Everything, Everything.indices.toArray)) { decoder =>
      for ((count, seed) <- Seq(900, 3, 70, 0, 1, 200, 13, 1300).zipWithIndex) {
        val rows = RandomRows(Everything, count, seed)
        val decoded = decoder
          .batches(new ByteArrayInputStream(encode(Everything, rows)))
          .flatMap(batch => Iterator.tabulate(batch.numRows)(batch.getRow))
        assertTrue(canonical(Everything, decoded) == canonical(Everything, rows))
      }
    }

  @Test def bytesDoNotDependOnGarbageInRows(): Unit = {
    val schema = StructType.fromDDL("n int, missing string, s string")
    val random = new Random(1)
    val rows = Seq.tabulate(300)(i => InternalRow(i, null, UTF8String.fromString(s"k${i % 11}")))
    val dirty = rows.map { row =>
      val bytes = random.nextBytes(48 + 8 * random.nextInt(40))
      val text = row.getUTF8String(2).getBytes
      Platform.putLong(bytes, Platform.BYTE_ARRAY_OFFSET, 2L)
      Platform.putInt(bytes, Platform.BYTE_ARRAY_OFFSET + 8, row.getInt(0))
      Platform.putLong(bytes, Platform.BYTE_ARRAY_OFFSET + 24, Spans.span(40, text.length))
      text.copyToArray(bytes, 40)
      val unsafe = new UnsafeRow(3)
      unsafe.pointTo(bytes, bytes.length)
      unsafe
    }
    assertArrayEquals(encode(schema, rows), encode(schema, dirty))
  }

  @Test def aLoneRowCostsThreeBytesAndOneAColumn(): Unit = {
    val row = InternalRow(5, 7L, UTF8String.fromString("abc"), null)
    val bytes = encode(StructType.fromDDL("a int, b bigint, c string, d double"), Seq(row))
    assertEquals("01010900" + "0a000e" + "43616263" + "ff", HexFormat.of.formatHex(bytes))
  }

  @Test def valuesCostLittleMoreThanTheirInformation(): Unit = {
    val start = 1740960000000000L
    var id = start
    def under(limit: Double, actual: Double): Unit = assertTrue(actual < limit, s"$actual")
    under(2.02, bytesPerRow("millis bigint")(start + 1000L * _.nextInt(65536)))
    under(0.52, bytesPerRow("rising bigint") { random => id += random.nextInt(16); id })
    under(1.27, bytesPerRow("cents double")(_.nextInt(1024) / 100.0))
    under(1.27, bytesPerRow("sum decimal(38, 0)")(r => Decimal(r.nextInt(1024), 38, 0)))
    under(0.42, bytesPerRow("few string")(r => UTF8String.fromString("ab" * r.nextInt(4))))
    under(3.1, bytesPerRow("id string")(r => UTF8String.fromString(f"LK${r.nextInt(1000000)}%08d")))
  }

  /** Stored tables outlive releases. If the encoder is improved, keep decoding the old bytes. */
  @Test def theFormatHasNotChanged(): Unit = {
    val bytes = Seq(5, 100, 3000).flatMap(n => encode(Everything, RandomRows(Everything, n, n)))
    assertEquals("5d1844c225cbec447566dfc8ba4d06d7", Digest.of(bytes.toArray).hex)
  }
}
