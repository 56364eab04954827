package carpool.spark.output;

import carpool.spark.columnar.Spans;
import carpool.spark.sort.Page;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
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
import org.apache.spark.unsafe.Platform;

/**
 * Copies a row's flat fields straight from its memory to their columns. A field is flat if it is at
 * the top level and has one of the common types that Parquet stores unchanged.
 *
 * <p>Each kind of field has a loop of its own, so no value needs a test of its type or an object.
 * journal/executor-cpu.md compares this with generated code.
 */
final class FlatFields {
  private enum Kind {
    BOOLEAN,
    INT,
    LONG,
    DOUBLE,
    STRING
  }

  /**
   * @param slot where the field's eight bytes start in an unsafe row
   */
  private record Field(int ordinal, int slot, ColumnBuffer column) {
    /** Returns 1 if the field has a value, and 0 if it is null. */
    int definitionLevel(Object base, long start) {
      return (int) (~Platform.getLong(base, start + (ordinal >> 6) * Long.BYTES) >>> ordinal) & 1;
    }
  }

  private final Field[] booleans;
  private final Field[] ints;
  private final Field[] longs;
  private final Field[] doubles;
  private final Field[] strings;
  private final long entryBytesPerRow;

  /**
   * @param columns gives a flat field's column, which must be optional, by the field's ordinal
   */
  FlatFields(StructType schema, IntFunction<ColumnBuffer> columns) {
    booleans = fieldsOf(Kind.BOOLEAN, schema, columns);
    ints = fieldsOf(Kind.INT, schema, columns);
    longs = fieldsOf(Kind.LONG, schema, columns);
    doubles = fieldsOf(Kind.DOUBLE, schema, columns);
    strings = fieldsOf(Kind.STRING, schema, columns);
    long count = booleans.length + ints.length + longs.length + doubles.length + strings.length;
    entryBytesPerRow = count * ColumnBuffer.ENTRY_BYTES;
  }

  static boolean isFlat(DataType type) {
    return kindOf(type).isPresent();
  }

  /** Returns the number of bytes that the row adds to the row group. */
  long copy(UnsafeRow row) {
    Object base = row.getBaseObject();
    long start = row.getBaseOffset();
    for (Field field : booleans) {
      int value = Platform.getBoolean(base, start + field.slot) ? 1 : 0;
      field.column.addFlat(field.definitionLevel(base, start), value);
    }
    for (Field field : ints) {
      int value = Platform.getInt(base, start + field.slot);
      field.column.addFlat(field.definitionLevel(base, start), value);
    }
    for (Field field : longs) {
      long value = Platform.getLong(base, start + field.slot);
      field.column.addFlat(field.definitionLevel(base, start), value);
    }
    for (Field field : doubles) {
      long value = Double.doubleToLongBits(Platform.getDouble(base, start + field.slot));
      field.column.addFlat(field.definitionLevel(base, start), value);
    }
    return entryBytesPerRow + copyStrings(base, start);
  }

  private long copyStrings(Object base, long start) {
    long bytes = 0;
    for (Field field : strings) {
      if (field.definitionLevel(base, start) == 0) {
        field.column.addFlat(0, 0);
      } else {
        long span = Platform.getLong(base, start + field.slot);
        field.column.addFlatString(base, start + Spans.offset(span), Spans.length(span));
        bytes += Spans.length(span);
      }
    }
    return bytes;
  }

  /** Sets the number of bytes that each of the page's rows adds to the row group. */
  void measure(Page page, long[] rowBytes) {
    Arrays.fill(rowBytes, 0, page.size(), entryBytesPerRow);
    for (Field field : strings) {
      long[] spans = page.valuesOf(field.ordinal);
      for (int row = 0; row < page.size(); row++) {
        rowBytes[row] += Spans.length(spans[row]);
      }
    }
  }

  /** Copies the page's rows from {@code from} up to {@code to}. */
  void copy(Page page, int from, int to) {
    for (Field[] integers : List.of(booleans, ints, longs)) {
      for (Field field : integers) {
        field.column.addFlat(page.valuesOf(field.ordinal), page.nullsOf(field.ordinal), from, to);
      }
    }
    for (Field field : doubles) {
      int i = field.ordinal;
      field.column.addFlatDoubles(page.valuesOf(i), page.nullsOf(i), from, to);
    }
    for (Field field : strings) {
      int i = field.ordinal;
      field.column.addFlatStrings(page.text(i), page.valuesOf(i), page.nullsOf(i), from, to);
    }
  }

  private static Field[] fieldsOf(Kind kind, StructType schema, IntFunction<ColumnBuffer> columns) {
    int firstSlot = UnsafeRow.calculateBitSetWidthInBytes(schema.length());
    return IntStream.range(0, schema.length())
        .filter(i -> kindOf(schema.fields()[i].dataType()).equals(Optional.of(kind)))
        .mapToObj(i -> new Field(i, firstSlot + i * Long.BYTES, columns.apply(i)))
        .toArray(Field[]::new);
  }

  private static Optional<Kind> kindOf(DataType type) {
    if (type instanceof BooleanType) {
      return Optional.of(Kind.BOOLEAN);
    } else if (type instanceof IntegerType || type instanceof DateType) {
      return Optional.of(Kind.INT);
    } else if (type instanceof LongType
        || type instanceof TimestampType
        || type instanceof TimestampNTZType
        || (type instanceof DecimalType d && d.precision() <= Decimal.MAX_LONG_DIGITS())) {
      return Optional.of(Kind.LONG);
    } else if (type instanceof DoubleType) {
      return Optional.of(Kind.DOUBLE);
    } else if (type instanceof StringType) {
      return Optional.of(Kind.STRING);
    }
    return Optional.empty();
  }
}
