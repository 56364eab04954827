package carpool.spark.task

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, IOException, InputStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.CancellationException
import java.util.concurrent.atomic.AtomicInteger

import scala.concurrent.{Await, Future}
import scala.concurrent.ExecutionContext.Implicits.global
import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._
import scala.util.{Random, Try, Using}

import carpool.shuffle.health.StageFailure
import carpool.spark.columnar.{BlockDecoder, PartitionedEncoder, RandomRows, Shares}
import carpool.spark.columnar.RandomRows.{canonical, Everything}
import carpool.spark.scratch.Damage
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class DividedShareTest {
  private val Partitions = 5
  private val AllColumns = Everything.indices.toArray

  /** Blocks of all sizes, some of one partition. Partition 3 has no rows. */
  private val blocks = Seq(1, 700, 3, 64, 65, 2, 300, 1, 900).zipWithIndex.map {
    case (count, seed) =>
      val random = new Random(seed)
      RandomRows(Everything, count, seed).map(Seq(0, 1, 2, 4)(random.nextInt(4)) -> _)
  }

  private val encoded = {
    val out = new ByteArrayOutputStream
    val shares = Shares.of(new Array(Partitions), Partitions)
    Using.resource(
      new PartitionedEncoder(Everything, shares, (_, b, at, n) => out.write(b, at, n))
    ) { encoder =>
      for (rows <- blocks) {
        rows.foreach { case (partition, row) => encoder.add(partition, row) }
        encoder.flush()
      }
    }
    out.toByteArray
  }

  private val timesOpened = new AtomicInteger

  private def shareIn(folder: Path, open: => InputStream = new ByteArrayInputStream(encoded)) = {
    val counted = () => { timesOpened.incrementAndGet(); open }
    new DividedShare(folder.resolve("share"), Everything, Partitions, counted, runBytes = 1000)
  }

  private def assertRows(share: DividedShare, slot: Int): Unit =
    Using.resource(new BlockDecoder(Everything, AllColumns)) { decoder =>
      val read =
        decoder.batches(share.open(slot, AllColumns, _ => ())).flatMap(_.rowIterator.asScala)
      val expected = blocks.flatten.collect { case (`slot`, row) => row }
      assertTrue(canonical(Everything, read) == canonical(Everything, expected), s"slot $slot")
    }

  private def byEachReducer[T](body: Int => T): Seq[T] =
    Await.result(Future.traverse((0 until Partitions).toList)(p => Future(body(p))), Duration.Inf)

  @Test def reducersDivideAShareOnceAndEachGetsItsRowsInOrder(@TempDir folder: Path): Unit = {
    val share = shareIn(folder)
    byEachReducer { slot =>
      assertTrue(share.divide(() => ()))
      assertRows(share, slot)
    }
    assertEquals(1, timesOpened.get)
  }

  @Test def aReaderOfFewColumnsReadsOnlyTheirFiles(@TempDir folder: Path): Unit = {
    val share = shareIn(folder)
    share.divide(() => ())
    Files.delete(folder.resolve("share/1-1"))
    for (columns <- Seq(Array(Everything.size - 1, 2), Array.empty[Int])) {
      val schema = StructType(columns.map(Everything(_)))
      val expected = blocks.flatten.collect { case (1, row) =>
        InternalRow.fromSeq(
          columns.toSeq.map(column => row.get(column, Everything(column).dataType))
        )
      }
      Using.resources(new BlockDecoder(Everything, columns), share.open(1, columns, _ => ())) {
        (decoder, in) =>
          val read = decoder.batches(in).flatMap(_.rowIterator.asScala)
          assertTrue(canonical(schema, read) == canonical(schema, expected))
      }
    }
  }

  @Test def anotherTaskGoesOnWhereAKilledOneStopped(@TempDir folder: Path): Unit = {
    val (share, checks) = (shareIn(folder), new AtomicInteger)
    assertThrows(
      classOf[CancellationException],
      () => share.divide(() => if (checks.incrementAndGet() == 3) throw new CancellationException)
    )
    assertTrue(share.divide(() => ()))
    (0 until Partitions).foreach(assertRows(share, _))
  }

  @Test def nobodyGetsAPartOfAShareThatCannotBeReadToItsEnd(@TempDir folder: Path): Unit = {
    val failsOnce = new ByteArrayInputStream(encoded) {
      private var hasFailed = false
      override def read(into: Array[Byte], at: Int, length: Int): Int =
        if (hasFailed || pos < count / 2) super.read(into, at, length)
        else {
          hasFailed = true
          throw new IOException("damaged")
        }
    }
    val share = shareIn(folder, failsOnce)
    val outcomes = byEachReducer(_ => Try(share.divide(() => ())))
    assertFalse(outcomes.exists(_.getOrElse(false)))
    assertFalse(Files.exists(folder.resolve("share")))
  }

  @Test def aDamagedFileFailsItsReaderAndIsDiscarded(@TempDir folder: Path): Unit = {
    val share = shareIn(folder)
    share.divide(() => ())
    val file = folder.resolve("share/2-3")
    val bytes = Files.readAllBytes(file)
    Files.write(file, bytes.updated(bytes.length / 2, (bytes(bytes.length / 2) ^ 1).toByte))

    val failure =
      assertThrows(classOf[StageFailure], () => share.open(2, AllColumns, _ => ()).readAllBytes())
    assertEquals(StageFailure.FailureKind.INPUT, failure.blame)
    assertFalse(share.divide(() => ()))
  }

  @Test def aFileThatWasCutShortFailsItsReader(@TempDir folder: Path): Unit = {
    val share = shareIn(folder)
    share.divide(() => ())
    Damage.Truncation.strike(folder.resolve("share/2-3"))

    assertThrows(classOf[StageFailure], () => share.open(2, AllColumns, _ => ()).readAllBytes())
  }
}
