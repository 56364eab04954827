package carpool.spark.columnar

import java.io.ByteArrayInputStream

import scala.jdk.CollectionConverters._
import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.spark.columnar.RandomRows.{canonical, Everything, Flat}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType
import org.apache.spark.unsafe.types.UTF8String
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test

class SharesTest {

  /** Shares of 4, 4, 1 and 1 partitions. */
  private val shares = Shares.of(Array(7, 3, 7, 3, 7, 3, 9, 7, 3, 7), 4)

  private def encode(schema: StructType, shares: Shares, rows: Seq[(Int, InternalRow)]) = {
    val sink = new Blocks.Sink(shares.count)
    Using.resource(new PartitionedEncoder(schema, shares, sink)) { encoder =>
      rows.foreach { case (partition, row) => encoder.add(partition, row) }
    }
    sink.take()
  }

  private def assertEachGetsItsRows(
      schema: StructType,
      columns: Seq[Int],
      rows: Seq[(Int, InternalRow)]
  ): Unit = {
    val pieces = encode(schema, shares, rows)
    for (partition <- 0 until shares.partitions) {
      val share = shares.shareOf(partition)
      val slot = shares.slotToRead(partition)
      val read = Using.resource(new BlockDecoder(schema, columns.toArray)) { decoder =>
        val batches = decoder.batches(new ByteArrayInputStream(pieces(share)), slot)
        canonical(StructType(columns.map(schema)), batches.flatMap(_.rowIterator.asScala))
      }
      val alone = Blocks.encode(schema, rows.collect { case (`partition`, row) => row })
      assertTrue(read == Blocks.decode(schema, columns, alone), s"$partition of ${rows.size} rows")
    }
  }

  private def scattered(rows: Seq[InternalRow], partitions: Int) = {
    val random = new Random(rows.size)
    rows.map(random.nextInt(partitions) -> _)
  }

  @Test def eachOwnersPartitionsAreCutIntoSharesInOrder(): Unit = {
    assertEquals(Seq(0, 2, 0, 2, 0, 2, 3, 0, 2, 1), (0 until 10).map(shares.shareOf))
    assertEquals(Seq(0, 0, 1, 1, 2, 2, 0, 3, 3, 0), (0 until 10).map(shares.slotOf))
    assertEquals(Seq(0, 9, 1, 6), (0 until 4).map(SerializationUtils.clone(shares).firstPartition))
  }

  @Test def otherSharesGiveAStageAnotherName(): Unit = {
    val name = Digest.of(Array[Byte](1))
    val all = Seq(shares, Shares.of(new Array(10), 4), Shares.of(new Array(10), 2))
    assertEquals(4, (all.map(_.qualify(name)) :+ name).distinct.size)
    assertEquals(name, Shares.unmerged(10).qualify(name))
  }

  @Test def aPartitionGetsItsRowsInOrderForEveryTypeAndSize(): Unit =
    for (count <- Seq(1, 3, 12, 150, 170, 330, 2000); seed <- 1 to 6) {
      val rows = scattered(RandomRows(Everything, count, seed * count), 10)
      assertEachGetsItsRows(Everything, Everything.indices, rows)
      assertEachGetsItsRows(Everything, Seq(Everything.size - 1, 2, 2), rows)
    }

  @Test def rowsWithoutColumnsAreCounted(): Unit =
    for (count <- Seq(5, 1000))
      assertEachGetsItsRows(new StructType(), Nil, scattered(Seq.fill(count)(InternalRow()), 10))

  @Test def aPartitionThatIsHotForAWhileKeepsItsOrderOverSeveralFlushes(): Unit = {
    val schema = StructType.fromDDL("n int, s string")
    val text = UTF8String.fromString("x" * 600)
    val rows = scattered((0 until 130000).map(InternalRow(_, text)), 10).map {
      case (partition, row) => (if (row.getInt(0) / 45000 == 1) partition % 2 * 2 else 0) -> row
    }
    assertEachGetsItsRows(schema, Seq(0), rows)
  }

  @Test def aHotPartitionHasBlocksOfItsOwn(): Unit = {
    val hot = RandomRows(Flat, PartitionedEncoder.OWN_BLOCK_ROWS, 1).map(2 -> _)
    val cold = RandomRows(Flat, 10, 2).map(0 -> _)
    assertEachGetsItsRows(Flat, Flat.indices, new Random(1).shuffle(hot ++ cold))
    assertArrayEquals(
      encode(Flat, shares, cold).head ++ encode(Flat, shares, hot).head,
      encode(Flat, shares, hot ++ cold).head
    )
  }

  private val Log = StructType.fromDDL("id bigint, place string, note string")

  private def log(ids: Seq[Int]) = {
    val random = new Random(1)
    ids.map { i =>
      val texts = Seq(s"depot ${random.nextInt(40)}", s"signed by driver ${random.nextInt(300)}")
      InternalRow(i * 1000L +: texts.map(UTF8String.fromString): _*)
    }
  }

  @Test def mergingSmallPiecesSavesBytes(): Unit = {
    val rows = scattered(log(0 until 6400), 64)
    def bytes(shares: Shares) = encode(Log, shares, rows).map(_.length).sum
    assertTrue(bytes(Shares.of(new Array(64), 8)) < 0.8 * bytes(Shares.unmerged(64)))
  }

  @Test def theSampleTellsWhatLargeBlocksWouldTakeAndChangesNoBlock(): Unit = {
    val rows = scattered(log(0 until 60000), 600)
    val sink = new Blocks.Sink(600)
    val sample = Using.resource(new PartitionedEncoder(Log, 600, sink)) { encoder =>
      encoder.startSampling()
      rows.foreach { case (partition, row) => encoder.add(partition, row) }
      encoder.flush()
      encoder.blockSizeSample()
    }
    val small = sink.take()
    assertTrue(small.map(_.toSeq) == encode(Log, Shares.unmerged(600), rows).map(_.toSeq))
    // As many rows, as one of the 600 partitions would get them from a much larger input.
    val random = new Random(1)
    val large = Blocks.encode(Log, log((0 until 600 * 60000).filter(_ => random.nextInt(600) == 0)))
    assertEquals(large.length.toDouble / small.map(_.length).sum, sample.ratio, 0.08)
    assertTrue(sample.ratio < 0.7)
  }
}
