package carpool.spark.load.format

import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types._

/**
 * Turns the values of a Parquet column into a type that holds only some of them. It throws an
 * `ArithmeticException` for any other value.
 *
 * @param from the type that Spark reads the column as
 */
private[load] abstract class ExactConversion(val from: DataType) {

  /** The value at this place of the row, which is not null. */
  def apply(row: InternalRow, place: Int, column: String): Any
}

private[load] object ExactConversion {
  private val NanosPerMicro = 1000

  /** A `DOUBLE` tells all whole numbers apart up to this one. */
  private val MaxExactWhole = 1L << 53

  /** pandas writes whole numbers as `DOUBLE` in just those files in which one of them is missing. */
  def between(from: DataType, isNanoseconds: Boolean, to: DataType): Option[ExactConversion] =
    Some((from, to)).collect {
      case (LongType, TimestampType | TimestampNTZType) if isNanoseconds => ToMicroseconds
      case (LongType, DoubleType) if !isNanoseconds => ToDouble
      case (DoubleType, LongType) => ToWhole
    }

  private object ToMicroseconds extends ExactConversion(LongType) {
    def apply(row: InternalRow, place: Int, column: String): Any = {
      val nanos = row.getLong(place)
      if (nanos % NanosPerMicro == 0) nanos / NanosPerMicro
      else refuse(column, "a time that is finer than microseconds", "BIGINT")
    }
  }

  private object ToDouble extends ExactConversion(LongType) {
    def apply(row: InternalRow, place: Int, column: String): Any = {
      val whole = row.getLong(place)
      if (-MaxExactWhole <= whole && whole <= MaxExactWhole) whole.toDouble
      else refuse(column, s"$whole", "BIGINT")
    }
  }

  private object ToWhole extends ExactConversion(DoubleType) {
    def apply(row: InternalRow, place: Int, column: String): Any = {
      val number = row.getDouble(place)
      if (number.isWhole && number.abs <= MaxExactWhole.toDouble) number.toLong
      else refuse(column, s"$number", "DOUBLE")
    }
  }

  private def refuse(column: String, value: String, kind: String): Nothing =
    throw new ArithmeticException(s"its column $column has $value, which needs the type $kind")
}
