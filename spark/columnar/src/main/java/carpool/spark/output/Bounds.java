package carpool.spark.output;

import static org.apache.parquet.schema.PrimitiveComparator.UNSIGNED_LEXICOGRAPHICAL_BINARY_COMPARATOR;

import carpool.spark.columnar.Spans;
import java.util.Arrays;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;

/**
 * Finds a column's minimum and maximum, which let readers skip a row group. Parquet's statistics
 * make several virtual calls for each value, so they are shown only the two extremes.
 */
final class Bounds {
  private Bounds() {}

  static Statistics<?> of(Values values) {
    Values shown = values.count() == 0 ? values : candidates(values);
    Statistics<?> statistics = Statistics.createStats(shown.type());
    for (int i = shown.from(); i < shown.to(); i++) {
      long value = shown.array()[i];
      switch (shown.typeName()) {
        case BOOLEAN -> statistics.updateStats(value != 0);
        case INT32 -> statistics.updateStats((int) value);
        case INT64 -> statistics.updateStats(value);
        case FLOAT -> statistics.updateStats(Float.intBitsToFloat((int) value));
        case DOUBLE -> statistics.updateStats(Double.longBitsToDouble(value));
        default ->
            statistics.updateStats(
                Binary.fromConstantByteArray(
                    shown.bytes(), Spans.offset(value), Spans.length(value)));
      }
    }
    return statistics;
  }

  /** Returns the two extremes, or all values if they have an order of their own. */
  private static Values candidates(Values values) {
    return switch (values.typeName()) {
      case BOOLEAN, INT32, INT64 -> extremeNumbers(values, 0);
      case FLOAT, DOUBLE -> extremeNumbers(values, Long.MAX_VALUE);
      case FIXED_LEN_BYTE_ARRAY ->
          values.type().getLogicalTypeAnnotation() instanceof DecimalLogicalTypeAnnotation
              ? extremeDecimals(values)
              : values;
      default ->
          values.type().<Binary>comparator() == UNSIGNED_LEXICOGRAPHICAL_BINARY_COMPARATOR
              ? extremeStrings(values)
              : values;
    };
  }

  /**
   * @param flip the bits to invert in a negative value. Inverting all but the sign makes the bits
   *     of floats and doubles compare as {@link Double#compare} does.
   */
  private static Values extremeNumbers(Values values, long flip) {
    long[] array = values.array();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = values.from(); i < values.to(); i++) {
      long key = flipIfNegative(array[i], flip);
      min = Math.min(min, key);
      max = Math.max(max, key);
    }
    return pair(values, flipIfNegative(min, flip), flipIfNegative(max, flip));
  }

  private static long flipIfNegative(long value, long flip) {
    return value ^ (value >> 63 & flip);
  }

  /** The first eight bytes settle most comparisons. */
  private static Values extremeStrings(Values values) {
    long[] spans = values.array();
    byte[] bytes = values.bytes();
    long min = spans[values.from()];
    long max = min;
    long minKey = Spans.sortKey(bytes, min, 0, 0);
    long maxKey = minKey;
    for (int i = values.from() + 1; i < values.to(); i++) {
      long key = Spans.sortKey(bytes, spans[i], 0, 0);
      if (key <= minKey && isLess(bytes, spans[i], min)) {
        min = spans[i];
        minKey = key;
      } else if (key >= maxKey && isLess(bytes, max, spans[i])) {
        max = spans[i];
        maxKey = key;
      }
    }
    return pair(values, min, max);
  }

  /** They all have one length, so those of one sign compare as strings do. */
  private static Values extremeDecimals(Values values) {
    long[] spans = values.array();
    long min = spans[values.from()];
    long max = min;
    for (int i = values.from() + 1; i < values.to(); i++) {
      if (isLessDecimal(values.bytes(), spans[i], min)) {
        min = spans[i];
      } else if (isLessDecimal(values.bytes(), max, spans[i])) {
        max = spans[i];
      }
    }
    return pair(values, min, max);
  }

  private static boolean isLessDecimal(byte[] bytes, long a, long b) {
    int order = bytes[Spans.offset(a)] - bytes[Spans.offset(b)];
    return order == 0 ? isLess(bytes, a, b) : order < 0;
  }

  private static boolean isLess(byte[] bytes, long a, long b) {
    int order =
        Arrays.compareUnsigned(
            bytes, Spans.offset(a), Spans.end(a), bytes, Spans.offset(b), Spans.end(b));
    return order < 0;
  }

  private static Values pair(Values source, long min, long max) {
    return new Values(source.type(), new long[] {min, max}, source.bytes(), 0, 2);
  }
}
