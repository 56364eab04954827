package carpool.spark.runs

import java.io.{ByteArrayInputStream, ByteArrayOutputStream, IOException, InputStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.atomic.AtomicInteger

import scala.concurrent.{Await, Future}
import scala.concurrent.ExecutionContext.Implicits.global
import scala.concurrent.duration.Duration
import scala.jdk.CollectionConverters._
import scala.util.{Random, Try, Using}

import carpool.link.Digest
import carpool.shuffle.health.StageFailure
import carpool.spark.columnar.{BlockDecoder, PartitionedEncoder, RandomRows, Shares}
import carpool.spark.columnar.RandomRows.canonical
import carpool.spark.common.Settings
import carpool.spark.plan.LocalSpark
import carpool.spark.scratch.Damage
import org.apache.commons.lang3.reflect.{FieldUtils, MethodUtils}
import org.apache.spark.{TaskContext, TaskKilledException}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.{IntegerType, StructType}
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.io.TempDir

/** A share of rows of every type is divided into runs, which are merged and compared bit for bit. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class DivisionTest {
  import DivisionTest._

  private val spark = new LocalSpark(Settings.Engine.toSeq: _*)

  @AfterAll def stop(): Unit = spark.close()

  private def inTask(dir: Path)(body: Path => Unit): Unit = {
    val folder = dir.toString
    spark.session.sparkContext.parallelize(Seq(0), 1).foreach(_ => body(Path.of(folder)))
  }

  @Test def rowsComeInTheSameOrderWhateverTheMemory(@TempDir dir: Path): Unit = inTask(dir) { dir =>
    for (sortedBy <- Seq(Nil, Seq(Key)); memoryBytes <- Seq(1L, 600000L, 1L << 30)) {
      val opened = new AtomicInteger
      val division = share(dir, sortedBy, memoryBytes) {
        opened.incrementAndGet()
        new ByteArrayInputStream(encoded)
      }
      assertEquals(Seq.fill(Partitions)(true), byEachReducer(divide(division, _)))
      assertEquals(1, opened.get)
      for (slot <- 0 until Partitions; columns <- Seq(Schema.indices, Seq(3, 1), Nil))
        assertRows(slot, columns, sortedBy, Seq(fileOf(division, slot)))
      val runs = Using.resource(
        new RunFile(division.pathOf(0), division.nameOf(0), Schema.size, _ => ())
      )(_.runs.size)
      if (memoryBytes == 1) assertTrue(runs > 5, s"$runs runs")
    }
  }

  @Test def piecesThatAreNoRunsAreSortedAlike(@TempDir dir: Path): Unit = inTask(dir) { dir =>
    for (sortedBy <- Seq(Nil, Seq(Key))) {
      val division = divided(dir, sortedBy)
      val pieces = RunMerge.Pieces(() => new ByteArrayInputStream(encoded), 1)
      assertRows(1, Schema.indices, sortedBy, Seq(pieces))
      assertRows(1, Seq(2, Key), sortedBy, Seq(fileOf(division, 1), pieces, fileOf(division, 1)))
    }
  }

  @Test def aPartitionCanBeDividedAlone(@TempDir dir: Path): Unit = inTask(dir) { dir =>
    val cutter = new RunCutter(Schema, Seq(Key), slot = 2, outputs = 1)
    val open = () => new ByteArrayInputStream(encoded) -> encoded.length.toLong
    val division = new Division(dir.resolve("one"), names.take(1), Schema.size, cutter, open)
    assertTrue(divide(division, TaskContext.get()))
    assertRows(2, Schema.indices, Seq(Key), Seq(fileOf(division, 0)))
  }

  /** They are encoded by another path. */
  @Test def flatColumnsComeBackBitForBit(@TempDir dir: Path): Unit = inTask(dir) { dir =>
    for ((count, seed) <- Seq(0, 1, 65, 3000, 20000).zipWithIndex) {
      val (schema, out) = (RandomRows.Flat, new ByteArrayOutputStream)
      val rows = RandomRows(schema, count, seed)
      Using.resource(new PartitionedEncoder(schema, 1, (_, b, at, n) => out.write(b, at, n))) {
        encoder => rows.foreach(encoder.add(0, _))
      }
      val cutter = new RunCutter(schema, Seq(1), BlockDecoder.NO_SLOT, outputs = 1)
      val open = () => new ByteArrayInputStream(out.toByteArray) -> out.size.toLong
      val division = new Division(dir.resolve(s"$seed"), names.take(1), schema.size, cutter, open)
      assertTrue(divide(division, TaskContext.get()))
      val read = new RunMerge(schema, schema.indices.toArray, Seq(1), 1 << 20, TaskContext.get())
        .of(Seq(fileOf(division, 0)))
      val expected = rows.sortBy(row => Option.unless(row.isNullAt(1))(row.getInt(1)))
      assertTrue(
        canonical(schema, read.flatMap(_.rowIterator.asScala)) == canonical(schema, expected)
      )
    }
  }

  @Test def aReaderOfFewColumnsReadsOnlyThose(@TempDir dir: Path): Unit = inTask(dir) { dir =>
    val division = divided(dir, Seq(Key))
    val metrics = TaskContext.get().taskMetrics().inputMetrics
    assertRows(1, Seq(0), Seq(Key), Seq(fileOf(division, 1)))
    assertTrue(metrics.bytesRead > 0 && metrics.bytesRead < Files.size(division.pathOf(1)) / 4)
  }

  @Test def anotherTaskGoesOnWhereAKilledOneStopped(@TempDir dir: Path): Unit = inTask(dir) { dir =>
    val (task, opened) = (TaskContext.get(), new AtomicInteger)
    val division = share(dir, Seq(Key), memoryBytes = 1) {
      opened.incrementAndGet()
      MethodUtils.invokeMethod(task, "markInterrupted", "cancelled")
      new ByteArrayInputStream(encoded)
    }
    assertTrue(Try(division.help(task)).failed.get.isInstanceOf[TaskKilledException])

    FieldUtils.writeField(task, "reasonIfKilled", None, true)
    assertTrue(divide(division, task))
    assertEquals(1, opened.get)
    for (slot <- 0 until Partitions)
      assertRows(slot, Schema.indices, Seq(Key), Seq(fileOf(division, slot)))
  }

  @Test def nobodyGetsAPartOfAShareThatCannotBeReadToItsEnd(@TempDir dir: Path): Unit =
    inTask(dir) { dir =>
      val failsOnce = new ByteArrayInputStream(encoded) {
        private var hasFailed = false
        override def read(into: Array[Byte], at: Int, length: Int): Int =
          if (hasFailed || pos < count / 2) super.read(into, at, length)
          else {
            hasFailed = true
            throw new IOException("damaged")
          }
      }
      val endsEarly = new ByteArrayInputStream(blocksOf(blocks.take(2)))
      for (stream <- Seq(failsOnce, endsEarly)) {
        val division = share(dir, Seq(Key), memoryBytes = 1)(stream)
        val outcomes = byEachReducer(task => Try(divide(division, task)))
        assertFalse(outcomes.exists(_.getOrElse(false)))
        assertTrue(division.isDiscarded)
      }
    }

  @Test def aDamagedFileFailsItsReaderAndIsDiscarded(@TempDir dir: Path): Unit = inTask(dir) {
    dir =>
      val swap =
        (file: Path) => Files.write(file, Files.readAllBytes(file.resolveSibling("1"))): Unit
      val empty = (file: Path) => Files.write(file, Array.emptyByteArray): Unit
      for (strike <- Damage.All.map(it => it.strike(_)) ++ Seq(swap, empty, Files.delete(_))) {
        val division = divided(dir, Seq(Key))
        strike(division.pathOf(2))
        val failure = assertThrows(
          classOf[StageFailure],
          () => assertRows(2, Schema.indices, Seq(Key), Seq(fileOf(division, 2)))
        )
        assertEquals(StageFailure.FailureKind.INPUT, failure.blame)
        assertFalse(division.await())
      }
  }

  @Test def noFlippedBitGivesOtherRows(@TempDir dir: Path): Unit = inTask(dir) { dir =>
    val division = divided(dir, Seq(Key))
    val (path, random) = (division.pathOf(0), new Random(1))
    val bytes = Files.readAllBytes(path)
    val file = RunMerge.File(path, division.nameOf(0), () => ())
    // The index is at the end.
    for (at <- Seq.fill(60)(random.nextInt(bytes.length)) ++ bytes.indices.takeRight(60)) {
      Files.write(path, bytes.updated(at, (bytes(at) ^ 1 << random.nextInt(8)).toByte))
      assertThrows(classOf[StageFailure], () => assertRows(0, Schema.indices, Seq(Key), Seq(file)))
    }
  }
}

private object DivisionTest {
  private val Partitions = 5
  private val Schema = RandomRows.Everything.add("key", IntegerType)
  private val Key = Schema.size - 1
  private val names = (0 until Partitions).map(new Digest(0, _))

  /** Blocks of all sizes, some of one partition. Partition 3 has no rows, and most keys have many. */
  private val blocks = Seq(1, 700, 3, 64, 65, 2, 300, 1, 900, 2000).zipWithIndex.map {
    case (count, seed) =>
      val random = new Random(seed)
      RandomRows(Schema, count, seed).map { row =>
        row.update(Key, if (random.nextInt(20) == 0) null else random.nextInt(30) - 5)
        Seq(0, 1, 2, 4)(random.nextInt(4)) -> row
      }
  }

  private val encoded = blocksOf(blocks)

  private def blocksOf(all: Seq[Seq[(Int, InternalRow)]]) = {
    val out = new ByteArrayOutputStream
    val shares = Shares.of(new Array(Partitions), Partitions)
    Using.resource(new PartitionedEncoder(Schema, shares, (_, b, at, n) => out.write(b, at, n))) {
      encoder =>
        for (rows <- all) {
          rows.foreach { case (partition, row) => encoder.add(partition, row) }
          encoder.flush()
        }
    }
    out.toByteArray
  }

  private def share(dir: Path, sortedBy: Seq[Int], memoryBytes: Long)(open: => InputStream) =
    new Division(
      Files.createTempDirectory(dir, "").resolve("runs"),
      names,
      Schema.size,
      new RunCutter(Schema, sortedBy, BlockDecoder.ALL_SLOTS, Partitions),
      () => open -> encoded.length.toLong,
      maxRunBytes = memoryBytes
    )

  private def divided(dir: Path, sortedBy: Seq[Int]) = {
    val division = share(dir, sortedBy, 1L << 30)(new ByteArrayInputStream(encoded))
    assertTrue(divide(division, TaskContext.get()))
    division
  }

  private def divide(division: Division, task: TaskContext) = {
    division.help(task)
    division.await()
  }

  private def byEachReducer[T](body: TaskContext => T): Seq[T] = {
    val task = TaskContext.get()
    Await.result(
      Future.traverse((0 until Partitions).toList)(_ => Future(body(task))),
      Duration.Inf
    )
  }

  private def fileOf(division: Division, output: Int) =
    RunMerge.File(division.pathOf(output), division.nameOf(output), () => division.discard())

  /** Each of the inputs has all the slot's rows. */
  private def assertRows(
      slot: Int,
      columns: Seq[Int],
      sortedBy: Seq[Int],
      inputs: Seq[RunMerge.Input]
  ): Unit = {
    val all = inputs.flatMap(_ => blocks.flatten.collect { case (`slot`, row) => row })
    val expected = all
      .sortBy(row => sortedBy.headOption.filterNot(row.isNullAt).map(row.getInt))
      .map(row => InternalRow.fromSeq(columns.map(it => row.get(it, Schema(it).dataType))))
    val read =
      new RunMerge(Schema, columns.toArray, sortedBy, 1 << 20, TaskContext.get()).of(inputs)
    val schema = StructType(columns.map(Schema(_)))
    assertTrue(
      canonical(schema, read.flatMap(_.rowIterator.asScala)) == canonical(schema, expected),
      s"slot $slot, columns $columns, sorted by $sortedBy"
    )
  }
}
