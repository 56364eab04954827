package carpool.spark.columnar;

import static carpool.spark.columnar.Spans.length;

import java.util.Arrays;
import java.util.List;

/**
 * The rows that wait to be encoded, column by column. Not thread-safe.
 *
 * <p>Each field has a stretch of {@link #values} and of {@link #nulls}. A value is a number, or a
 * span of {@link #text} that holds a string, or a nested value in Spark's unsafe layout. All fields
 * share these three arrays, so their size is bounded by the rows' and any schema can reuse them.
 */
final class ColumnBuffer {
  /** Bounds the tables of all fields' interners together to about 12 MB. */
  private static final int MAX_INTERNED_STRINGS = 1 << 18;

  private final TextBuffer text = new TextBuffer();
  private long[] values = new long[0];
  private byte[] nulls = new byte[0];
  private List<Shape> shapes;
  private int maxRows;
  private int capacity;

  /** By field, where its stretch begins. The last stretch is spare, for {@link #moveRows}. */
  private int[] starts;

  private boolean[] hasNulls;

  /** By field, null unless it holds strings. */
  private StringInterner[] interners;

  /** Empties the buffer, for at most so many rows of these fields. */
  void reset(List<Shape> shapes, int maxRows) {
    this.shapes = shapes;
    this.maxRows = maxRows;
    capacity = Math.min(maxRows, values.length / (shapes.size() + 1));
    starts = new int[shapes.size() + 1];
    Arrays.setAll(starts, field -> field * capacity);
    hasNulls = new boolean[shapes.size()];
    long strings = shapes.stream().filter(shape -> shape.kind() == Shape.Kind.STRING).count();
    interners = new StringInterner[shapes.size()];
    Arrays.setAll(
        interners,
        field ->
            shapes.get(field).kind() == Shape.Kind.STRING
                ? new StringInterner(text, (int) (MAX_INTERNED_STRINGS / strings))
                : null);
    text.clear();
  }

  void clear() {
    reset(shapes, maxRows);
  }

  int fields() {
    return shapes.size();
  }

  Shape shape(int field) {
    return shapes.get(field);
  }

  long[] values() {
    return values;
  }

  /** For each row, 1 if it is null. Undefined for a field that has no nulls. */
  byte[] nulls() {
    return nulls;
  }

  byte[] text() {
    return text.bytes();
  }

  int start(int field) {
    return starts[field];
  }

  boolean hasNulls(int field) {
    return hasNulls[field];
  }

  /** Whether all the field's strings came from one {@link StringInterner}. */
  boolean isInterned(int field) {
    return interners[field] != null && interners[field].isActive();
  }

  /** Makes room for so many rows in all. It may replace the arrays and move the stretches. */
  void reserve(int rows) {
    if (rows <= capacity) {
      return;
    }
    int grown = Math.max(rows, Math.min(maxRows, 4 * capacity));
    long[] grownValues = new long[Math.multiplyExact(grown, starts.length)];
    byte[] grownNulls = new byte[grownValues.length];
    for (int field = 0; field < starts.length; field++) {
      System.arraycopy(values, starts[field], grownValues, field * grown, capacity);
      System.arraycopy(nulls, starts[field], grownNulls, field * grown, capacity);
      starts[field] = field * grown;
    }
    values = grownValues;
    nulls = grownNulls;
    capacity = grown;
  }

  /** Says that the caller has written a null into the field's stretch. */
  void noteNulls(int field) {
    hasNulls[field] = true;
  }

  /**
   * Takes over some of the field's values, which the caller has written as spans of {@code source}.
   * A null's span must be 0.
   *
   * @param isDecoded whether the source holds only this field, and repeats share their span
   */
  void adoptSpans(int field, int firstRow, int count, byte[] source, boolean isDecoded) {
    int from = starts[field] + firstRow;
    int to = from + count;
    if (isInterned(field)) {
      from = interners[field].internAll(source, values, from, to, isDecoded);
    }
    if (!isDecoded || !text.addWhole(source, values, from, to)) {
      text.addEach(source, values, from, to);
    }
  }

  /** The same for unscaled values of a wide decimal, which the caller has written as longs. */
  void adoptDecimals(int field, int firstRow, int count) {
    for (int i = starts[field] + firstRow, to = i + count; i < to; i++) {
      values[i] = text.addBigEndian(values[i], decimalBytes(values[i]));
    }
  }

  /**
   * What a wide decimal takes in an unsafe row: its unscaled value, as short as its sign allows.
   */
  static int decimalBytes(long unscaled) {
    return Buffers.bits(unscaled ^ unscaled >> 63) / Byte.SIZE + 1;
  }

  /** Copies rows of a buffer of the same fields to this one's rows from {@code firstRow} on. */
  void copyRows(ColumnBuffer source, int from, int count, int firstRow) {
    reserve(firstRow + count);
    for (int field = 0; field < fields(); field++) {
      int at = starts[field] + firstRow;
      System.arraycopy(source.values, source.starts[field] + from, values, at, count);
      if (source.hasNulls[field]) {
        System.arraycopy(source.nulls, source.starts[field] + from, nulls, at, count);
        noteNulls(field);
      } else {
        Arrays.fill(nulls, at, at + count, (byte) 0);
      }
      if (shape(field).isSpan()) {
        adoptSpans(field, firstRow, count, source.text(), false);
      }
    }
  }

  /** The size of some rows' values, and of all that their spans cover. */
  long bytesOfRows(int from, int count) {
    long bytes = (long) count * fields() * Long.BYTES;
    for (int field = 0; field < fields(); field++) {
      for (int i = 0; shape(field).isSpan() && i < count; i++) {
        bytes += length(values[starts[field] + from + i]);
      }
    }
    return bytes;
  }

  /** Moves one field of the first {@code count} rows to their places. No more rows may follow. */
  void moveRows(int field, int[] places, int count) {
    int spare = fields();
    int from = starts[field];
    scatter(values, from, starts[spare], places, count);
    if (hasNulls[field]) {
      scatter(nulls, from, starts[spare], places, count);
    }
    starts[field] = starts[spare];
    starts[spare] = from;
  }

  private static void scatter(long[] array, int from, int to, int[] places, int count) {
    for (int i = 0; i < count; i++) {
      array[to + places[i]] = array[from + i];
    }
  }

  private static void scatter(byte[] array, int from, int to, int[] places, int count) {
    for (int i = 0; i < count; i++) {
      array[to + places[i]] = array[from + i];
    }
  }
}
