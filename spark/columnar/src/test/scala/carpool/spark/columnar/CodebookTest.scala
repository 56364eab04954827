package carpool.spark.columnar

import java.io.ByteArrayInputStream

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Random, Using}

import carpool.link.MalformedException
import carpool.spark.columnar.RandomRows.{canonical, Everything, Flat}
import carpool.spark.columnar.codebook.{Codebook, CodebookTrainer, ColumnValues}
import org.apache.commons.lang3.SerializationUtils
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType
import org.apache.spark.unsafe.types.UTF8String
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test

class CodebookTest {
  import CodebookTest._

  @Test def smallBlocksShrinkEvenForRowsThatComeAfterTheSample(): Unit = {
    val later = scattered(log(100))
    def bytes(codebook: Option[Codebook]) = encode(Log, later, codebook).map(_.length).sum
    assertTrue(
      bytes(Some(trained)) < 0.75 * bytes(None),
      s"${bytes(Some(trained))} of ${bytes(None)}"
    )
    assertEachGetsItsRows(Log, Log.indices, later, trained)
  }

  @Test def theSameSampleGivesTheSameCodebookAndCopiesAreOneObject(): Unit = {
    assertSame(trained, train(Log, (0 until 8).map(log)).get)
    assertSame(trained, SerializationUtils.clone(trained))
  }

  @Test def aTaskCarriesOnlyItsName(): Unit = {
    assertTrue(trained.bytes > 400)
    assertTrue(SerializationUtils.serialize(trained).length < 200)
  }

  @Test def anyColumnsCanBeRead(): Unit =
    for (columns <- Seq(Nil, Seq(0), Seq(4, 1, 1), Seq(3)))
      assertEachGetsItsRows(Log, columns, scattered(log(9)), trained)

  /** These codebooks are kept however little they save, and their blocks however large they are. */
  @Test def everyValueSurvivesACodebookThatWasTrainedOnOthers(): Unit =
    for (seed <- 1 to 40) {
      val inputs = (0 until 4).map(_ => Seq(columnsOf(Flat, RandomRows(Flat, 300, seed))).asJava)
      val kinds = CodebookSample.kindsOf(Shape.ofFields(Flat))
      val codebook = CodebookTrainer.train(kinds, inputs.asJava, 1L << 32)
      for (count <- Seq(1, 2, 30, 3000); of <- Seq(seed, -seed * count)) {
        val rows = scattered(RandomRows(Flat, count, of))
        assertTrue(encode(Flat, rows, Some(codebook)).flatMap(_.headOption).forall(_ == Booked))
        assertEachGetsItsRows(Flat, Flat.indices, rows, codebook)
      }
    }

  @Test def rowsThatAreUnlikeTheSampleTakeNoMoreThanWithoutACodebook(): Unit = {
    val random = new Random(1)
    def strange(length: Int) = UTF8String.fromString(random.nextString(length))
    val noise = Seq.fill(3000)(InternalRow(random.nextLong(), 7, strange(3), strange(20), 0.1234))
    val huge = Seq.fill(3)(InternalRow(1L, 1, strange(1), strange(Codebook.MAX_TEXT_BYTES), 1.0))
    for (rows <- Seq(noise, huge).map(scattered)) {
      val sizes = Seq(Some(trained), None).map(encode(Log, rows, _).map(_.length).sum)
      assertTrue(sizes(0) <= sizes(1), s"$sizes")
    }
    val mixed = Seq(log(1), noise, log(2), huge, log(3)).map(scattered)
    val pieces = mixed.map(encode(Log, _, Some(trained))).transpose.map(_.flatten.toArray)
    assertPiecesHold(Log, Log.indices, mixed.flatten, pieces)
  }

  @Test def aShareIsDividedAsItIsWithoutACodebook(): Unit = {
    val rows = scattered(log(5))
    def divided(codebook: Option[Codebook]) = {
      val piece = encode(Log, rows, codebook).head
      val run = new BlockCutter(new ByteArrayInputStream(piece ++ piece), Log.size).next(1)
      assertArrayEquals(piece, run)
      Using.resource(new BlockDecoder(Log, Log.indices.toArray)) { decoder =>
        val all =
          decoder.batches(new ByteArrayInputStream(run), BlockDecoder.ALL_SLOTS).flatMap { batch =>
            canonical(Log, batch.rowIterator.asScala).zipWithIndex.map { case (row, index) =>
              decoder.slotOfRow(index) -> row
            }
          }
        all.toVector.groupMap(_._1)(_._2)
      }
    }
    assertTrue(divided(Some(trained)) == divided(None))
  }

  @Test def thereIsNoCodebookForRandomRowsOrTooFewInputsOrNestedTypes(): Unit = {
    val random = new Random(1)
    val noise = Seq.fill(8, 5000)(InternalRow(random.nextLong()))
    assertEquals(None, train(StructType.fromDDL("n bigint"), noise))
    assertEquals(None, train(Log, Seq(log(1), Nil, log(2), Nil, log(3))))
    assertFalse(CodebookSample.suits(Everything) || CodebookSample.suits(new StructType()))
  }

  @Test def aDamagedBlockGivesWrongValuesOrIsCalledMalformed(): Unit = {
    val piece = encode(Log, scattered(log(4).take(600)), Some(trained)).head
    val random = new Random(1)
    for (_ <- 1 to 5000) {
      val damaged = piece.take(piece.length - random.nextInt(2) * random.nextInt(piece.length))
      for (_ <- 0 to random.nextInt(3))
        damaged(random.nextInt(damaged.length)) = random.nextInt().toByte
      try read(Log, Log.indices, damaged, BlockDecoder.ALL_SLOTS)
      catch { case _: MalformedException => }
    }
  }
}

private object CodebookTest {
  private val Booked = BlockFormat.CODEBOOK_VERSION.toByte

  /** Twelve shares of four partitions, and two of one. */
  private val shares = Shares.of(Array.tabulate(50)(p => if (p < 48) p % 12 else p), 4)

  private val Log = StructType.fromDDL("at bigint, depot int, place string, note string, kg double")

  private def log(day: Int): Seq[InternalRow] = {
    val random = new Random(day)
    val names = Seq("Okafor", "Kowalski", "Nguyen", "Reyes", "Patel", "Johnson")
    (0 until 4000).map { i =>
      val depot = random.nextInt(40)
      val note = s"left at door ${random.nextInt(20)} for ${names(random.nextInt(names.size))}"
      InternalRow(
        (day * 4000 + i) * 1000L,
        depot,
        UTF8String.fromString(s"depot ${depot * 7919}"),
        if (random.nextInt(10) == 0) null else UTF8String.fromString(note),
        random.nextInt(500) / 10.0
      )
    }
  }

  private lazy val trained = train(Log, (0 until 8).map(log)).get

  /** Each piece of so few rows is one block. */
  private def train(schema: StructType, inputs: Seq[Seq[InternalRow]]) = {
    val blocks = inputs.map(rows => encode(schema, scattered(rows), None).filter(_.nonEmpty))
    CodebookSample
      .train(schema, blocks.map(each => CodebookSample.thin(each.asJava)).asJava)
      .toScala
  }

  private def scattered(rows: Seq[InternalRow]) = {
    val random = new Random(rows.size)
    rows.map(random.nextInt(shares.partitions) -> _)
  }

  private def encode(
      schema: StructType,
      rows: Seq[(Int, InternalRow)],
      codebook: Option[Codebook]
  ) = {
    val sink = new Blocks.Sink(shares.count)
    Using.resource(new PartitionedEncoder(schema, shares, sink)) { encoder =>
      codebook.foreach(encoder.use)
      rows.foreach { case (partition, row) => encoder.add(partition, row) }
    }
    sink.take()
  }

  private def read(schema: StructType, columns: Seq[Int], piece: Array[Byte], slot: Int) =
    Using.resource(new BlockDecoder(schema, columns.toArray)) { decoder =>
      val batches = decoder.batches(new ByteArrayInputStream(piece), slot)
      canonical(StructType(columns.map(schema)), batches.flatMap(_.rowIterator.asScala))
    }

  private def columnsOf(schema: StructType, rows: Seq[InternalRow]): Array[ColumnValues] =
    Using.resource(new BlockDecoder(schema, schema.indices.toArray)) { decoder =>
      val batch = decoder.batches(new ByteArrayInputStream(Blocks.encode(schema, rows))).next()
      CodebookSample.copy(
        CodebookSample.kindsOf(Shape.ofFields(schema)),
        batch,
        rows.indices.toArray
      )
    }

  private def assertEachGetsItsRows(
      schema: StructType,
      columns: Seq[Int],
      rows: Seq[(Int, InternalRow)],
      codebook: Codebook
  ): Unit = assertPiecesHold(schema, columns, rows, encode(schema, rows, Some(codebook)))

  private def assertPiecesHold(
      schema: StructType,
      columns: Seq[Int],
      rows: Seq[(Int, InternalRow)],
      pieces: Seq[Array[Byte]]
  ): Unit = for (partition <- 0 until shares.partitions) {
    val got = read(schema, columns, pieces(shares.shareOf(partition)), shares.slotToRead(partition))
    val alone = Blocks.encode(schema, rows.collect { case (`partition`, row) => row })
    assertTrue(got == Blocks.decode(schema, columns, alone), s"$partition of ${rows.size} rows")
  }
}
