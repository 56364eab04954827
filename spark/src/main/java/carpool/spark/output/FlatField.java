package carpool.spark.output;

import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DateType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.IntegerType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.TimestampNTZType;
import org.apache.spark.sql.types.TimestampType;

/** A short cut from a row to a leaf column, for the common types that Parquet stores unchanged. */
final class FlatField {
  private static final int NULL_LEVEL = 0;
  private static final int VALUE_LEVEL = 1;

  private enum Kind {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    DECIMAL,
    STRING
  }

  private final int ordinal;
  private final DataType type;
  private final Kind kind;
  private final ColumnBuffer column;

  private FlatField(int ordinal, DataType type, Kind kind, ColumnBuffer column) {
    this.ordinal = ordinal;
    this.type = type;
    this.kind = kind;
    this.column = column;
  }

  /** Empty unless every field has the short cut. The columns must all be optional. */
  static Optional<FlatField[]> allOf(StructType schema, List<ColumnBuffer> columns) {
    FlatField[] fields = new FlatField[schema.length()];
    for (int i = 0; i < fields.length; i++) {
      DataType type = schema.fields()[i].dataType();
      Optional<Kind> kind = kindOf(type);
      if (kind.isEmpty()) {
        return Optional.empty();
      }
      fields[i] = new FlatField(i, type, kind.get(), columns.get(i));
    }
    return Optional.of(fields);
  }

  private static Optional<Kind> kindOf(DataType type) {
    if (type instanceof BooleanType) {
      return Optional.of(Kind.BOOLEAN);
    } else if (type instanceof IntegerType || type instanceof DateType) {
      return Optional.of(Kind.INT);
    } else if (type instanceof LongType
        || type instanceof TimestampType
        || type instanceof TimestampNTZType) {
      return Optional.of(Kind.LONG);
    } else if (type instanceof DoubleType) {
      return Optional.of(Kind.DOUBLE);
    } else if (type instanceof DecimalType d && d.precision() <= Decimal.MAX_LONG_DIGITS()) {
      return Optional.of(Kind.DECIMAL);
    } else if (type instanceof StringType) {
      return Optional.of(Kind.STRING);
    }
    return Optional.empty();
  }

  void copy(InternalRow row) {
    if (row.isNullAt(ordinal)) {
      column.writeNull(0, NULL_LEVEL);
    } else if (kind == Kind.STRING) {
      column.write(row.getUTF8String(ordinal), 0, VALUE_LEVEL);
    } else {
      column.write(number(row), 0, VALUE_LEVEL);
    }
  }

  /** In the form that {@link ColumnBuffer} keeps it. */
  private long number(InternalRow row) {
    return switch (kind) {
      case BOOLEAN -> row.getBoolean(ordinal) ? 1 : 0;
      case INT -> row.getInt(ordinal);
      case LONG -> row.getLong(ordinal);
      case DOUBLE -> Double.doubleToLongBits(row.getDouble(ordinal));
      case DECIMAL -> {
        DecimalType decimal = (DecimalType) type;
        yield row.getDecimal(ordinal, decimal.precision(), decimal.scale()).toUnscaledLong();
      }
      case STRING -> throw new AssertionError("not a number");
    };
  }
}
