package carpool.spark.output;

import carpool.spark.columnar.Spans;
import java.util.Arrays;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * A run of a leaf column's values, {@code array[from]} up to {@code array[to]}. Integers stand for
 * themselves, floats and doubles are their bits, and binary values are {@link Spans} of the bytes.
 */
record Values(PrimitiveType type, long[] array, byte[] bytes, int from, int to) {
  int count() {
    return to - from;
  }

  PrimitiveTypeName typeName() {
    return type.getPrimitiveTypeName();
  }

  boolean areSpans() {
    return typeName() == PrimitiveTypeName.BINARY
        || typeName() == PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
  }

  Values slice(int sliceFrom, int sliceTo) {
    return new Values(type, array, bytes, sliceFrom, sliceTo);
  }

  /** Orders two values, given by index, so that similar ones are close. It is not SQL's order. */
  int compare(int first, int second) {
    if (!areSpans()) {
      return Long.compare(array[first], array[second]);
    }
    int a = Spans.offset(array[first]);
    int b = Spans.offset(array[second]);
    return Arrays.compare(
        bytes, a, a + Spans.length(array[first]), bytes, b, b + Spans.length(array[second]));
  }

  /** The least and the greatest, which let readers skip a row group. */
  Statistics<?> bounds() {
    Statistics<?> statistics = Statistics.createStats(type);
    for (int i = from; i < to; i++) {
      long value = array[i];
      switch (typeName()) {
        case BOOLEAN -> statistics.updateStats(value != 0);
        case INT32 -> statistics.updateStats((int) value);
        case INT64 -> statistics.updateStats(value);
        case FLOAT -> statistics.updateStats(Float.intBitsToFloat((int) value));
        case DOUBLE -> statistics.updateStats(Double.longBitsToDouble(value));
        default ->
            statistics.updateStats(
                Binary.fromConstantByteArray(bytes, Spans.offset(value), Spans.length(value)));
      }
    }
    return statistics;
  }
}
