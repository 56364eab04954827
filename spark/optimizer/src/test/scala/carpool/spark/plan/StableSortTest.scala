package carpool.spark.plan

import java.io.UncheckedIOException
import java.nio.file.{Files, Path}

import scala.jdk.StreamConverters._
import scala.util.{Random, Using}

import carpool.spark.plan.GreedyOperator.takeAllMemory
import carpool.spark.sort.SortSteps
import org.apache.spark.TaskContext
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.GenericArrayData
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String
import org.assertj.core.api.Assertions.{assertThat, assertThatThrownBy}
import org.junit.jupiter.api._
import org.junit.jupiter.api.io.TempDir

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class StableSortTest {
  import StableSortTest._

  private var spark: LocalSpark = _
  private var localDir: String = _

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    localDir = folder.toString
    spark = new LocalSpark(LocalSpark.Cramped :+ ("spark.local.dir" -> localDir): _*)
  }

  @AfterAll def stop(): Unit = spark.close()

  private def inTask(body: () => Unit): Unit =
    spark.session.sparkContext.parallelize(Seq(0), 1).foreach(_ => body())

  @Test def agreesWithAStableSortBySparksOrderingForAnyKeys(): Unit = inTask { () =>
    for (seed <- 0 until 400) {
      val random = new Random(seed)
      val types = Types(seed % Types.size) +: Seq.fill(random.nextInt(4))(pick(random, Types))
      val example = new Example(random, types, pick(random, Seq(0, 1, 2, 90, 300, 3000, 9000)))
      val spillEvery = pick(random, Seq(Int.MaxValue, Int.MaxValue, 2500, 70))
      val sorter = example.newSorter()
      for ((row, i) <- example.rows.zipWithIndex) {
        sorter.add(row)
        if ((i + 1) % spillEvery == 0) takeAllMemory()
      }
      assert(drain(sorter) == example.expected, s"seed $seed: ${example.order}")
    }
  }

  @Test def spillsWhenRefusedMemoryAndFreesAllAfterTheLastRow(): Unit = {
    val dir = localDir
    inTask { () =>
      val example = new Example(new Random(1), Seq(StringType, LongType), 2000000)
      val sorter = example.filledSorter()
      assertThat(spillFiles(dir).size).isGreaterThan(2)
      assert(drain(sorter) == example.expected)
      assertThat(spillFiles(dir).size).isZero
      assertThat(sorter.getUsed).isZero
    }
  }

  @Test def keepsEncodedRunsInMemoryUntilAnotherOperatorNeedsIt(): Unit = {
    val dir = localDir
    inTask { () =>
      val input = Seq(AttributeReference("key", LongType)(), AttributeReference("id", LongType)())
      val order = Seq(SortOrder(BoundReference(0, LongType, nullable = true), Ascending))
      val rows = (0L until 300000).map(id => (id * 7919 % 1000, id))
      def sorted() =
        sort(order, input, rows.iterator.map { case (key, id) => InternalRow(key, id) })
          .map(row => (row.getLong(0), row.getLong(1)))
      // As the two sides of a join would be.
      val (left, right) = (sorted(), sorted())
      val heads = Seq(left, right).map(side => Vector.fill(50000)(side.next()))
      assertThat(TaskContext.get().taskMetrics().memoryBytesSpilled).isPositive
      assertThat(spillFiles(dir).size).isZero
      takeAllMemory()
      assertThat(spillFiles(dir).size).isGreaterThan(2)
      for ((head, rest) <- heads.zip(Seq(left, right))) assert(head ++ rest == rows.sortBy(_._1))
    }
  }

  @Test def givesUpItsMemoryWhileBeingRead(): Unit = inTask { () =>
    for (rows <- Seq(5000, 60000)) {
      val example = new Example(new Random(2), Seq(IntegerType), rows)
      val sorter = example.filledSorter()
      val head = Seq.fill(999)(sorter.next().copy())
      val held = sorter.next()
      assertThat(sorter.getUsed).isPositive
      takeAllMemory()
      assertThat(sorter.getUsed).isZero
      assert((head :+ held.copy()) ++ drain(sorter) == example.expected)
    }
  }

  @Test def keepsFewFilesAndLeavesNoneWhenATaskStopsEarly(): Unit = {
    val dir = localDir
    inTask { () =>
      val example = new Example(new Random(3), Seq(BooleanType), 400)
      val sorter = example.newSorter()
      for (row <- example.rows) {
        sorter.add(row)
        takeAllMemory()
      }
      assertThat(spillFiles(dir).size).isBetween(1, 128)
      assert(Seq.fill(399)(sorter.next().copy()) == example.expected.init)
    }
    assertThat(spillFiles(dir).size).isZero
  }

  @Test def sortsRowsLargerThanItsMemory(): Unit = inTask { () =>
    val input = Seq(AttributeReference("bytes", BinaryType)())
    val order = Seq(SortOrder(BoundReference(0, BinaryType, nullable = true), Ascending))
    val rows = Seq(3, 1, 2).map(value => InternalRow(Array.fill(4 << 20)(value.toByte)))
    val sorted = sort(order, input, rows.iterator)
    assert(sorted.map(_.getBinary(0).last).toSeq == Seq(1, 2, 3))
  }

  @Test def aDamagedSpillFailsTheTask(): Unit = {
    val dir = localDir
    inTask { () =>
      val sorter = new Example(new Random(4), Seq(LongType), 5000).filledSorter()
      takeAllMemory()
      for (file <- spillFiles(dir)) {
        val bytes = Files.readAllBytes(file)
        bytes(bytes.length / 2) = (bytes(bytes.length / 2) ^ 1).toByte
        Files.write(file, bytes)
      }
      assertThatThrownBy(() => drain(sorter)).isInstanceOf(classOf[UncheckedIOException])
    }
  }
}

object StableSortTest {
  private val Types: Seq[DataType] = Seq(
    BooleanType,
    ByteType,
    ShortType,
    IntegerType,
    LongType,
    FloatType,
    DoubleType,
    DateType,
    TimestampType,
    TimestampNTZType,
    DayTimeIntervalType(),
    YearMonthIntervalType(),
    DecimalType(18, 2),
    DecimalType(30, 2),
    StringType,
    StringType("UTF8_LCASE"),
    BinaryType,
    ArrayType(IntegerType),
    new StructType().add("x", DoubleType),
    NullType
  )

  private val Doubles = Seq(
    0.0,
    -0.0,
    Double.NaN,
    java.lang.Double.longBitsToDouble(-1),
    Double.MinPositiveValue,
    -Double.MinPositiveValue,
    Double.PositiveInfinity,
    Double.NegativeInfinity
  )

  private def pick[T](random: Random, from: Seq[T]): T = from(random.nextInt(from.size))

  /** Rows of these keys and an arrival number, with random directions, ranges, ties and nulls. */
  private final class Example(random: Random, types: Seq[DataType], size: Int) {
    private val input = (types :+ IntegerType).map(AttributeReference("c", _)())

    val order: Seq[SortOrder] = types.zipWithIndex.map { case (dataType, ordinal) =>
      val column = BoundReference(ordinal, dataType, nullable = true)
      val key = if (random.nextInt(6) == 0) Coalesce(Seq(column, column)) else column
      val nulls = pick(random, Seq(NullsFirst, NullsLast))
      SortOrder(key, pick(random, Seq(Ascending, Descending)), nulls, Nil)
    }

    val rows: Seq[UnsafeRow] = {
      val toUnsafe = UnsafeProjection.create(input.map(_.dataType).toArray)
      val columns = types.map(values)
      Vector.tabulate(size)(i => toUnsafe(InternalRow.fromSeq(columns.map(_()) :+ i)).copy())
    }

    def newSorter() = new RowSorter(new SortSteps(order, DataTypeUtils.fromAttributes(input), 0))

    lazy val expected: Seq[UnsafeRow] = rows.sorted[InternalRow](RowOrdering.create(order, input))

    def filledSorter(): RowSorter = {
      val sorter = newSorter()
      rows.foreach(sorter.add)
      sorter
    }

    private def values(dataType: DataType): () => Any = {
      val (dropped, padded) = (random.nextInt(64), pick(random, Seq(0, 0, 5, 40)))
      val prefix = "p" * pick(random, Seq(0, 0, 6, 15, 26, 29, 40))
      def number() = random.nextLong() >> dropped << padded
      def double() = if (random.nextInt(4) == 0) pick(random, Doubles) else number() / 8.0
      def text() = prefix + Seq.fill(random.nextInt(5))(pick(random, "aAb\u0000é")).mkString
      def value(): Any = dataType match {
        case BooleanType => random.nextBoolean()
        case ByteType => number().toByte
        case ShortType => number().toShort
        case IntegerType | DateType | _: YearMonthIntervalType => number().toInt
        case FloatType => double().toFloat
        case DoubleType => double()
        case decimal: DecimalType => Decimal(number() / 10, decimal.precision, decimal.scale)
        case _: StringType => UTF8String.fromString(text())
        case BinaryType => UTF8String.fromString(text()).getBytes
        case _: ArrayType => new GenericArrayData(Seq.fill(random.nextInt(3))(number().toInt))
        case _: StructType => InternalRow(double())
        case NullType => null
        case _ => number()
      }
      val choices = Vector.fill(pick(random, Seq(1, 3, 40, 10000)))(value())
      val nullShare = pick(random, Seq(0, 0, 0.2, 0.9995))
      () => if (random.nextDouble() < nullShare) null else pick(random, choices)
    }
  }

  /** A sorter that is read row by row. */
  private final class RowSorter(steps: SortSteps) {
    private val sink = steps.sink()
    private lazy val rows = steps.rowsOf(sink.sorter)

    def add(row: UnsafeRow): Unit = sink.add(row)
    def next(): UnsafeRow = rows.nextOption().orNull.asInstanceOf[UnsafeRow]
    def getUsed: Long = sink.sorter.getUsed
  }

  private def sort(order: Seq[SortOrder], input: Seq[Attribute], rows: Iterator[InternalRow]) = {
    val steps = new SortSteps(order, DataTypeUtils.fromAttributes(input), 0)
    steps.rowsOf(steps.ofRows(rows))
  }

  private def drain(sorter: RowSorter): Seq[UnsafeRow] =
    Iterator.continually(sorter.next()).takeWhile(_ != null).map(_.copy()).toVector

  private def spillFiles(dir: String): Seq[Path] =
    Using.resource(Files.walk(Path.of(dir)))(
      _.toScala(Seq).filter(_.toString.contains("temp_local"))
    )
}
