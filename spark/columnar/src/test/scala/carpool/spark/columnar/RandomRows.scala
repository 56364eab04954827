package carpool.spark.columnar

import java.awt.geom.Point2D
import java.math.{BigDecimal => JBigDecimal, BigInteger}

import scala.util.Random

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{GenericInternalRow, UnsafeProjection, UnsafeRow}
import org.apache.spark.sql.catalyst.util.{ArrayBasedMapData, ArrayData, GenericArrayData}
import org.apache.spark.sql.types._
import org.apache.spark.types.variant.VariantBuilder
import org.apache.spark.unsafe.types.{CalendarInterval, UTF8String, VariantVal}

/** A user-defined type that is stored as an array. */
class PointType extends UserDefinedType[Point2D.Double] {
  override def sqlType: DataType = ArrayType(DoubleType)
  override def userClass: Class[Point2D.Double] = classOf
  override def serialize(p: Point2D.Double): Any =
    new GenericArrayData(Array(p.x, p.y))
  override def deserialize(datum: Any): Point2D.Double = {
    val array = datum.asInstanceOf[ArrayData]
    new Point2D.Double(array.getDouble(0), array.getDouble(1))
  }
}

/** Seeded rows. Each column draws a pattern of its own, so that every encoding gets its turn. */
object RandomRows {
  val Flat: StructType = StructType.fromDDL(
    """flag boolean, n int, id bigint, ratio double, day date, at timestamp, local timestamp_ntz,
      |price decimal(9, 2), total decimal(18, 4), name string, code string""".stripMargin
  )

  /** Every kind of type that stock Spark writes as Parquet. */
  val Writable: StructType = StructType(
    Flat ++ StructType.fromDDL(
      """tiny tinyint, small smallint, real float, wide decimal(38, 6), sum decimal(22, 2),
        |blob binary, folded string collate utf8_lcase, months interval year to month,
        |span interval day to second, json variant, flags array<boolean>, shorts array<smallint>,
        |grid array<array<int>>, tags map<string, array<decimal(30, 1)>>,
        |stop struct<city: string, at: struct<lat: double, lon: float>, seen: array<date>>,
        |legs array<struct<id: bigint, note: string>>""".stripMargin
    )
  ).add("point", new PointType)

  val Everything: StructType = Writable
    .add("nothing", NullType)
    .add("nothings", ArrayType(NullType))
    .add("empty", new StructType())
    .add("clock", TimeType())
    .add("gap", CalendarIntervalType)
    .add("gaps", ArrayType(new StructType().add("a", CalendarIntervalType).add("v", VariantType)))

  def apply(schema: StructType, count: Int, seed: Long): Vector[InternalRow] = {
    val next = present(schema, new Random(seed))
    Vector.fill(count)(next().asInstanceOf[InternalRow])
  }

  /** Copies in one form that can be compared, bit for bit. */
  def canonical(schema: StructType, rows: IterableOnce[InternalRow]): Vector[UnsafeRow] = {
    val project = UnsafeProjection.create(schema)
    rows.iterator.map(project(_).copy()).toVector
  }

  private def nullable(dataType: DataType, random: Random): () => Any = {
    val nullShare = Seq(0, 0, 0, 0.01, 0.3, 0.3, 0.98, 1)(random.nextInt(8))
    val next = present(dataType, random)
    () => if (random.nextDouble() < nullShare) null else next()
  }

  private def present(dataType: DataType, random: Random): () => Any = {
    val long = longs(random)
    dataType match {
      case NullType => () => null
      case BooleanType => () => long() % 2 == 0
      case ByteType => () => long().toByte
      case ShortType => () => long().toShort
      case IntegerType | _: YearMonthIntervalType => () => long().toInt
      case DateType => () => (long() % 100000).toInt
      case TimestampType | TimestampNTZType => () => long() % 4000000000000000L
      case LongType | _: DayTimeIntervalType | _: TimeType => () => long()
      case FloatType => () => long().toFloat / 8
      case DoubleType => doubles(long, random)
      case t: DecimalType => decimals(t, long, random)
      case _: StringType => strings(long, random)
      case BinaryType => () => BigInteger.valueOf(long()).toByteArray
      case CalendarIntervalType => () => new CalendarInterval(long().toInt, long().toInt, long())
      case VariantType =>
        () => {
          val variant = VariantBuilder.parseJson(s"""{"k${long() % 3}": [${long()}]}""", false)
          new VariantVal(variant.getValue, variant.getMetadata)
        }
      case t: UserDefinedType[_] => present(t.sqlType, random)
      case ArrayType(element, _) =>
        val next = nullable(element, random)
        val longest = Seq(0, 3, 3, 9)(random.nextInt(4))
        () => new GenericArrayData(Array.fill[Any](random.nextInt(longest + 1))(next()))
      case MapType(key, value, _) =>
        val (nextKey, nextValue) = (present(key, random), nullable(value, random))
        () => {
          val keys = Array.fill[Any](random.nextInt(4))(nextKey()).distinct
          ArrayBasedMapData(keys, keys.map(_ => nextValue()))
        }
      case StructType(fields) =>
        val nexts = fields.map(field => nullable(field.dataType, random))
        () => new GenericInternalRow(nexts.map(_()))
    }
  }

  private def longs(random: Random): () => Long = {
    var last = random.nextLong() >> random.nextInt(64)
    val base = last
    val shift = random.nextInt(64)
    val unit = Seq(1L, 1L, 10L, 1000L, 4096L, 3600000000L)(random.nextInt(6))
    val pool = Array.fill(1 << random.nextInt(11))(random.nextLong() >> shift)
    val edges = Array(Long.MinValue, Long.MaxValue, -1L, 0L, Int.MinValue, Int.MaxValue)
    val draw: () => Long = random.nextInt(8) match {
      case 0 => () => random.nextLong() >> shift
      case 1 => () => base + unit * random.nextInt(100000)
      case 2 => () => last + unit * random.nextInt(300)
      case 3 => () => last + unit * (random.nextInt(21) - 10)
      case 4 => () => pool((pool.length * math.pow(random.nextDouble(), 3)).toInt)
      case 5 => () => if (random.nextInt(90) == 0) random.nextLong() >> shift else last
      case 6 => () => edges(random.nextInt(edges.length))
      case _ => () => if (random.nextInt(500) == 0) random.nextLong() else unit * random.nextInt(9)
    }
    () => { last = draw(); last }
  }

  private def doubles(long: () => Long, random: Random): () => Double = {
    val odd = Array(Double.NaN, -0.0, Double.NegativeInfinity, Double.MinPositiveValue, 1e300)
    val oddShare = Seq(0, 0, 0.002, 0.5)(random.nextInt(4))
    val divisor = Seq(1.0, 100.0, 1e6, 3.0)(random.nextInt(4))
    () =>
      if (random.nextDouble() < oddShare) odd(random.nextInt(odd.length))
      else long() % 1000000000 / divisor
  }

  private def decimals(t: DecimalType, long: () => Long, random: Random): () => Decimal = {
    val factor = BigInteger.valueOf(if (random.nextBoolean()) 1 else Long.MaxValue)
    val limit = BigInteger.TEN.pow(t.precision)
    () => {
      val unscaled = BigInteger.valueOf(long()).multiply(factor).remainder(limit)
      Decimal(new JBigDecimal(unscaled, t.scale), t.precision, t.scale)
    }
  }

  private def strings(long: () => Long, random: Random): () => UTF8String = {
    val format: Long => String = random.nextInt(5) match {
      case 0 => n => f"SC-${n & 0xfffff}%07d"
      case 1 => n => s"left at dóor $n"
      case 2 => n => "x" * (n & 127).toInt
      case 3 => n => f"$n%070d"
      case _ => n => if (n % 2 == 0) "" else "\u0000"
    }
    () => UTF8String.fromString(format(long()))
  }
}
