package carpool.spark.sort;

import java.io.Serializable;
import java.util.Optional;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;
import org.apache.spark.sql.types.YearMonthIntervalType;

/** A field of the key row whose order can be read off its bits. */
public record SortKey(int ordinal, Kind kind, boolean ascending, boolean nullsFirst)
    implements Serializable {

  /** How a field is laid out in an {@code UnsafeRow}. */
  public enum Kind {
    BYTE,
    SHORT,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    BYTES;

    /** Empty for types that only Spark's ordering can compare. */
    public static Optional<Kind> of(DataType type) {
      if (type instanceof BooleanType || type instanceof ByteType) {
        return Optional.of(BYTE);
      } else if (type instanceof ShortType) {
        return Optional.of(SHORT);
      } else if (type instanceof IntegerType
          || type instanceof DateType
          || type instanceof YearMonthIntervalType) {
        return Optional.of(INT);
      } else if (type instanceof LongType
          || type instanceof TimestampType
          || type instanceof TimestampNTZType
          || type instanceof DayTimeIntervalType
          || type instanceof DecimalType d && d.precision() <= Decimal.MAX_LONG_DIGITS()) {
        return Optional.of(LONG);
      } else if (type instanceof FloatType) {
        return Optional.of(FLOAT);
      } else if (type instanceof DoubleType) {
        return Optional.of(DOUBLE);
      } else if (type instanceof BinaryType
          || type instanceof StringType s && s.supportsBinaryOrdering()) {
        return Optional.of(BYTES);
      }
      return Optional.empty();
    }
  }
}
