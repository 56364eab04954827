package carpool.spark.columnar.chunk

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, InputStream}
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.{Random, Using}

import carpool.link.Digest
import carpool.spark.columnar.{BlockDecoder, PartitionedEncoder, RandomRows}
import carpool.spark.columnar.RandomRows.Everything
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class ChunkLayoutTest {
  @TempDir var dir: Path = _

  private val Noise = StructType.fromDDL("first binary, id int, last binary")

  /** A block for each group of rows, as every release has encoded them. */
  private def blocks(schema: StructType, groups: Seq[Seq[InternalRow]]): Array[Byte] = {
    val out = new ByteArrayOutputStream
    Using.resource(new PartitionedEncoder(schema, 1, (_, b, at, n) => out.write(b, at, n))) { it =>
      for (rows <- groups) {
        rows.foreach(it.add(0, _))
        it.flush()
      }
    }
    out.toByteArray
  }

  private def noise(rows: Int, firstId: Int = 0): Array[Byte] = {
    val random = new Random(1)
    val all = Seq.tabulate(rows) { i =>
      InternalRow(random.nextBytes(50), firstId + i * i % 1000, random.nextBytes(50))
    }
    blocks(Noise, all.grouped(1000).toSeq)
  }

  private def layOut(schema: StructType, blocks: Array[Byte], groupBytes: Int = 100000) =
    ChunkWriter.layOut(blocks, blocks.length, schema.size, groupBytes)

  private def rowsOf(schema: StructType, columns: Seq[Int], in: InputStream) =
    Using.resource(new BlockDecoder(schema, columns.toArray)) { decoder =>
      val rows = decoder.batches(in).flatMap(_.rowIterator.asScala)
      RandomRows.canonical(StructType(columns.map(schema)), rows)
    }

  private var intactReads = 0

  /** Reads from a file that has the bytes `stored`, where it should have `chunk`. */
  private def read(stored: Array[Byte], chunk: Array[Byte], columns: Int*) = {
    def intact() = {
      intactReads += 1
      new ByteArrayInputStream(chunk)
    }
    val file = Files.write(dir.resolve("chunk"), stored)
    ChunkReader.columns(file, Digest.of(chunk), columns.toArray, () => intact()).toScala
  }

  private lazy val mixed =
    blocks(Everything, Seq(3, 3000, 64, 65, 900, 1).map(n => RandomRows(Everything, n, n)))

  @Test def anyColumnsGiveTheRowsThatWereWritten(): Unit = {
    val (chunk, random) = (layOut(Everything, mixed), new Random(1))
    val all = Everything.indices.toVector
    for (columns <- Seq(Nil, all, Seq(4, 4)) ++ all.map(n => random.shuffle(all).take(n % 5 + 1))) {
      val actual =
        rowsOf(Everything, columns, read(chunk, chunk, columns: _*).get.blocks)
      assertThat(actual == rowsOf(Everything, columns, new ByteArrayInputStream(mixed))).isTrue
    }
  }

  @Test def aWholeChunkOfEitherLayoutGivesItsBlocksByteForByte(): Unit =
    for (stored <- Seq(layOut(Everything, mixed), mixed))
      assertThat(ChunkReader.blocks(new ByteArrayInputStream(stored)).readAllBytes())
        .isEqualTo(mixed)

  @Test def chunksOfEarlierReleasesAndSmallOnesAreLeftToAWholeRead(): Unit = {
    assertThat(layOut(Noise, noise(100))).isEqualTo(noise(100))
    for (stored <- Seq(mixed, noise(100), noise(1), Array.emptyByteArray))
      assertThat(read(stored, stored, 0).isEmpty).isTrue
  }

  @Test def anEarlierChunkThatEndsWithALaterOnesFooterIsNotTakenForIt(): Unit = {
    val chunk = layOut(Noise, noise(2000))
    val stored = mixed.take(100) ++ chunk.drop(100)
    assertThat(read(stored, stored, 1).isEmpty).isTrue
  }

  @Test def aColumnIsReadAloneByTheKernelsCount(): Unit = {
    def kernelBytes =
      Files.readAllLines(Path.of("/proc/thread-self/io")).get(0).stripPrefix("rchar: ").toLong
    val chunk = layOut(Noise, noise(100000), 3 << 20)
    def readIds() = {
      val ids = read(chunk, chunk, 1).get
      assertThat(rowsOf(Noise, Seq(1), ids.blocks).size).isEqualTo(100000)
      ids.bytes
    }
    readIds() // It loads classes.
    val before = kernelBytes
    val counted = readIds()
    assertThat(kernelBytes - before).isBetween(counted, counted + 1000)
    assertThat(counted).isLessThan(chunk.length / 50L)
  }

  @Test def aFlippedBitIsEitherFoundOrUnread(): Unit = {
    val schema = StructType.fromDDL("filler binary, id int")
    val filler = new Random(1).nextBytes(45000)
    val rows = Seq.tabulate(300)(i => InternalRow(if (i % 100 == 0) filler else null, i * i % 999))
    val written = blocks(schema, rows.grouped(100).toSeq)
    val chunk = layOut(schema, written, 1)
    val expected = rowsOf(schema, Seq(1), new ByteArrayInputStream(written))
    val sample = filler.slice(1000, 1016)
    val fillers = chunk.indices.filter(chunk.startsWith(sample, _)).map(at => at until at + 43000)
    assertThat(fillers.size).isEqualTo(3)

    val found =
      chunk.indices.filter(at => at % 500 == 0 || !fillers.exists(_.contains(at))).count { at =>
        intactReads = 0
        val columns = read(chunk.updated(at, (chunk(at) ^ 1 << at % 8).toByte), chunk, 1)
        assertThat(columns.forall(it => rowsOf(schema, Seq(1), it.blocks) == expected)).isTrue
        columns.isEmpty || intactReads == 1
      }
    val ids = read(chunk, chunk, 1).get
    ids.blocks.close()
    assertThat(found.toLong).isEqualTo(ids.bytes)
  }

  @Test def aFileThatIsCutShortDuringAScanIsReplaced(): Unit = {
    val written = noise(5000)
    val chunk = layOut(Noise, written)
    val in = read(chunk, chunk, 0, 1, 2).get.blocks
    val head = in.readNBytes(150000)
    Files.write(dir.resolve("chunk"), chunk.take(10))
    assertThat(head ++ in.readAllBytes()).isEqualTo(written)
    assertThat(intactReads).isEqualTo(1)
  }

  @Test def aChunkWithAHugeRowKeepsItsBlocksAsTheyAre(): Unit = {
    val written = blocks(Noise, Seq(Seq(InternalRow(new Random(1).nextBytes(35 << 20), 1, null))))
    assertThat(layOut(Noise, written).sameElements(written)).isTrue
  }

  @Test def anotherChunkOfTheSameSizeOrAShortenedOneIsRefused(): Unit = {
    val (chunk, other) = (layOut(Noise, noise(2000, 1)), layOut(Noise, noise(2000, 2)))
    assertThat(other.length).isEqualTo(chunk.length)
    for (stored <- Seq(other, chunk.init, chunk.take(5)))
      assertThat(read(stored, chunk, 1).isEmpty).isTrue
  }

  /** Recorded plans make chunks again, so a new release of the hash's library must not change it. */
  @Test def theLayoutHasNotChanged(): Unit =
    assertThat(Digest.of(layOut(Noise, noise(2000))).hex)
      .isEqualTo("afe924f4d2de442f9ef32d4e92a48173")
}
