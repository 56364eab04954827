package carpool.spark.sort;

import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.NullType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.UserDefinedType;

/** How a {@link Page} holds the values of a type, and how they are compared. */
public enum ColumnKind {
  /** Also booleans, dates, times, intervals of one unit, and decimals of up to 18 digits. */
  INTEGER,
  FLOAT,
  DOUBLE,

  /** Binary values, and strings whose collation compares their bytes. */
  BYTES,

  /** The big-endian bytes of the unscaled value. */
  WIDE_DECIMAL,

  /** Bytes in Spark's unsafe layout, which only Spark's own ordering can compare. */
  OPAQUE;

  public static ColumnKind of(DataType type) {
    if (type instanceof UserDefinedType<?> userType) {
      return of(userType.sqlType());
    } else if (type instanceof FloatType) {
      return FLOAT;
    } else if (type instanceof DoubleType) {
      return DOUBLE;
    } else if (type instanceof DecimalType decimal) {
      return decimal.precision() <= Decimal.MAX_LONG_DIGITS() ? INTEGER : WIDE_DECIMAL;
    } else if (type instanceof NullType || CodeGenerator.isPrimitiveType(type)) {
      return INTEGER;
    } else if (type instanceof BinaryType
        || type instanceof StringType string && string.supportsBinaryOrdering()) {
      return BYTES;
    }
    return OPAQUE;
  }

  /** Whether a value is a span of a {@link Text}, and not a number. */
  boolean isSpan() {
    return this != INTEGER && this != FLOAT && this != DOUBLE;
  }
}
