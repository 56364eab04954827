package carpool.spark.output

import java.io.OutputStream
import java.security.{DigestOutputStream, MessageDigest}
import java.util.HexFormat

import scala.util.Random

import carpool.spark.columnar.RandomRows
import carpool.spark.columnar.RandomRows.{Flat, Writable}
import carpool.spark.sort.{PageRows, SortSteps}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection
import org.apache.spark.sql.catalyst.util.GenericArrayData
import org.apache.spark.sql.types._
import org.apache.spark.unsafe.types.UTF8String
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

/**
 * Pins the bytes of output files, because a lost part that is written again must match its recorded
 * digest. The digests are those of release 0.3.0's writer. An upgrade of Spark or zstd, or a change
 * to `RandomRows`, changes them too.
 */
class ParquetBytesTest {
  private type File = (StructType, Seq[InternalRow])

  /** Writes the files from generic rows, from one reused unsafe row, and from pages. */
  private def assertDigest(
      expected: String,
      files: Seq[File],
      maxTrialBytes: Int = Int.MaxValue
  ): Unit =
    for (form <- Seq("generic", "unsafe", "paged")) {
      val sha = MessageDigest.getInstance("SHA-256")
      for ((schema, rows) <- files) {
        val source = form match {
          case "generic" => rows.iterator
          case "unsafe" => rows.iterator.map(UnsafeProjection.create(schema))
          case _ =>
            val paged = new PageRows(schema, new SortSteps(Nil, schema, 0).ofRows(rows.iterator))
            Iterator.continually(paged.next()).takeWhile(_ != null)
        }
        ParquetPart.write(
          source,
          schema,
          new DigestOutputStream(OutputStream.nullOutputStream, sha),
          maxTrialBytes
        )
      }
      assertEquals(expected, HexFormat.of.formatHex(sha.digest).take(16), s"$form rows")
    }

  /** Draws columns from few and from many of the values, with and without nulls and repeats. */
  private def columnsOf(dataType: DataType, values: IndexedSeq[Any]): Seq[File] = {
    val random = new Random(values.size)
    val sizes = Seq.fill(20)(Seq(1 -> 1, 2 -> 3, 3 -> 40, 9 -> 9, 200 -> 3000)).flatten ++
      Seq(5000 -> 3000, 5000 -> 40000)
    for ((distinct, count) <- sizes) yield {
      val some = Vector.fill(distinct)(values(random.nextInt(values.size))) ++
        Option.when(random.nextBoolean())(null)
      val rows = Vector.fill(count)(InternalRow(some(random.nextInt(some.size))))
      new StructType().add("x", dataType) -> rows
    }
  }

  private def randomFiles(schema: StructType, counts: Seq[Int]): Seq[File] =
    counts.map(count => schema -> RandomRows(schema, count, seed = count))

  @Test def flatTypes(): Unit =
    assertDigest("ef20c3355f48792f", randomFiles(Flat, (0 to 20) ++ (3000 to 3020) :+ 70000))

  /** With short trials, strings of over 64 bytes can get another encoding. */
  @Test def flatTypesWithShortTrials(): Unit = assertDigest(
    "b64ab08359fa66e9",
    randomFiles(Flat, (0 to 20) ++ (3000 to 3020) :+ 70000),
    ParquetPart.MAX_TRIAL_BYTES
  )

  @Test def nestedAndRareTypesBesideFlatOnes(): Unit = {
    val random = new Random(1)
    val fields = Writable.add("nothing", NullType).add("a.b", "string collate unicode_ci").toVector
    val schemas = Seq.tabulate(fields.size)(n => StructType(random.shuffle(fields).take(n + 1)))
    assertDigest(
      "4a020881cda84cf6",
      schemas.flatMap(randomFiles(_, Seq(0, 17, 900)))
    )
  }

  @Test def veryWideRows(): Unit = {
    val schemas = Seq(Flat -> 1500, Writable -> 300).map { case (types, width) =>
      StructType(Seq.tabulate(width)(i => types(i % types.size).copy(name = s"c$i")))
    }
    assertDigest("82562a33ffe73141", schemas.flatMap(randomFiles(_, Seq(130))))
  }

  @Test def nansZerosAndInfinities(): Unit = {
    val numbers = Vector(0.0, 1.5, 2.5, Double.MinPositiveValue, Double.PositiveInfinity)
      .flatMap(number => Seq(number, -number))
    val doubleNans =
      Seq(0x7ff8000000000000L, 0x7ff8000000000001L, -1L).map(java.lang.Double.longBitsToDouble)
    val floatNans = Seq(0x7fc00000, 0x7fc00001, -1).map(java.lang.Float.intBitsToFloat)
    assertDigest(
      "d8d084f160a83ed9",
      columnsOf(DoubleType, numbers ++ doubleNans) ++
        columnsOf(FloatType, numbers.map(_.toFloat) ++ floatNans)
    )
  }

  @Test def decimalsAtTheirLimits(): Unit = {
    val files = Seq(1, 9, 10, 18, 19, 38).flatMap { precision =>
      val digits = Vector("0", "1", "9" * precision).flatMap(number => Seq(number, s"-$number"))
      val values = digits.map(n => Decimal(new java.math.BigDecimal(s"${n}e-1"), precision, 1))
      columnsOf(DecimalType(precision, 1), values)
    }
    assertDigest("38413434d0c78771", files)
  }

  /** The bytes are those where signed order, unsigned order and padding with zeros differ. */
  @Test def stringsOfOddBytesWithCommonPrefixes(): Unit = {
    val random = new Random(2)
    val odd = Array(0x00, 0x01, 0x7f, 0x80, 0x81, 0xff).map(_.toByte)
    def draw(length: Int) = Array.fill(length)(odd(random.nextInt(odd.length)))
    val files = Seq(Seq(0), Seq(5), Seq(60), Seq(0, 7, 15, 22, 40, 200)).flatMap { lengths =>
      val prefixes = lengths.map(draw)
      val values =
        Vector.tabulate(4000)(i => prefixes(i % prefixes.size) ++ draw(random.nextInt(11)))
      columnsOf(BinaryType, values) ++ Seq(StringType, StringType("UTF8_LCASE"))
        .flatMap(columnsOf(_, values.map(UTF8String.fromBytes)))
    }
    assertDigest("ee536581d9893323", files)
  }

  /** Each file has two row groups. Only the second file has a field that is not flat. */
  @Test def longStringsEndRowGroupsAtTheSameRow(): Unit = {
    val random = new Random(3)
    val schema = StructType.fromDDL("id int, text string, flag boolean, list array<int>")
    val rows = Vector.tabulate(40000) { i =>
      val text = UTF8String.fromString(s"é$i" * (if (i == 9) 1000000 else random.nextInt(300)))
      Seq[Any](i, text, i % 3 == 0, new GenericArrayData(Array.range(0, i % 4)))
        .map(value => if (i != 9 && random.nextInt(10) == 0) null else value)
    }
    val files = Seq(3, 4).map { width =>
      StructType(schema.take(width)) -> rows.map(row => InternalRow.fromSeq(row.take(width)))
    }
    assertDigest("395f051557e7bf82", files)
  }
}
