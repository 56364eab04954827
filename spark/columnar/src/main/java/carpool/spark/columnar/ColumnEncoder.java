package carpool.spark.columnar;

import static carpool.spark.columnar.Buffers.word;
import static carpool.spark.columnar.Spans.length;
import static carpool.spark.columnar.Spans.offset;
import static carpool.spark.columnar.Spans.span;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.apache.spark.sql.catalyst.expressions.UnsafeArrayData;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/**
 * Writes one column of a block. A nested value comes in Spark's unsafe layout, and is taken apart
 * into columns of its own. Nothing in a null's slot or in the padding reaches the output.
 */
final class ColumnEncoder {
  /** So many rows stay in the first-level cache while each of their fields is picked out. */
  private static final int TILE_ROWS = 128;

  private final Shape shape;
  private final Codecs codecs;
  private final ColumnEncoder[] children;

  /** The values that are not null: numbers, or spans of the buffer. */
  private long[] values = new long[0];

  /** For each row, 1 if it is null. */
  private byte[] nulls = new byte[0];

  private int rowCount;
  private int present;
  private boolean isInterned;
  private long[] lengths = new long[0];

  /** Never read: it only keeps the JIT from dropping {@link #prefetch}. */
  private int prefetched;

  ColumnEncoder(Shape shape, Codecs codecs) {
    this.shape = shape;
    this.codecs = codecs;
    this.children =
        shape.children().stream()
            .map(child -> new ColumnEncoder(child, codecs))
            .toArray(ColumnEncoder[]::new);
  }

  /** Writes {@code count} rows of one of the buffer's fields. */
  void write(ColumnBuffer columns, int field, int from, int count, Output out) {
    begin(count);
    int start = columns.start(field) + from;
    rowCount = count;
    if (columns.hasNulls(field)) {
      System.arraycopy(columns.nulls(), start, nulls, 0, count);
      present = copyPresent(columns.values(), start, count);
    } else {
      System.arraycopy(columns.values(), start, values, 0, count);
      present = count;
    }
    isInterned = columns.isInterned(field);
    if (shape.isSpan() && !isInterned) {
      prefetch(columns.text());
    }
    write(columns.text(), out);
  }

  private int copyPresent(long[] source, int start, int count) {
    long[] values = this.values;
    byte[] nulls = this.nulls;
    int next = 0;
    for (int i = 0; i < count; i++) {
      values[next] = source[start + i];
      next += 1 - nulls[i];
    }
    return next;
  }

  /** Gathers every field of the structs that {@code rows[from]} up to {@code rows[to]} span. */
  private static void gatherFields(
      ColumnEncoder[] fields, byte[] bytes, long[] rows, int from, int to) {
    for (ColumnEncoder field : fields) {
      field.begin(to - from);
    }
    int firstSlot = UnsafeRow.calculateBitSetWidthInBytes(fields.length);
    for (int start = from; start < to; start += TILE_ROWS) {
      int end = Math.min(to, start + TILE_ROWS);
      for (int i = 0; i < fields.length; i++) {
        fields[i].gatherField(bytes, rows, start, end, i, firstSlot + i * Long.BYTES);
      }
    }
  }

  /** Writes what was gathered, from the same buffer. */
  private void write(byte[] bytes, Output out) {
    if (present == 0 || shape.kind() == Shape.Kind.NULL) {
      out.u8(BlockFormat.ALL_NULL);
      return;
    }
    if (present < rowCount) {
      out.u8(BlockFormat.SOME_NULL);
      writeNulls(rowCount, out);
    }
    switch (shape.kind()) {
      case INTEGER -> codecs.integers.write(values, present, out);
      case DOUBLE -> codecs.doubles.write(values, present, out);
      case STRING -> codecs.strings.write(bytes, values, present, isInterned, out);
      case WIDE_DECIMAL -> writeWideDecimals(bytes, present, out);
      case ARRAY -> writeArrays(bytes, present, out);
      case MAP -> writeMaps(bytes, present, out);
      case STRUCT -> writeStructs(bytes, present, out);
      case INTERVAL -> writeIntervals(bytes, present, out);
      case VARIANT -> writeVariants(bytes, present, out);
      default -> throw new AssertionError(shape);
    }
  }

  /**
   * A partition's values are scattered over the text. These reads depend on nothing, so their cache
   * misses overlap, which those of the codecs cannot.
   */
  private void prefetch(byte[] bytes) {
    int sum = 0;
    for (int i = 0; i < present; i++) {
      int start = offset(values[i]);
      int length = length(values[i]);
      sum += bytes[start] + bytes[start + length / 2] + bytes[start + length];
    }
    prefetched = sum;
  }

  private void begin(int capacity) {
    values = Buffers.atLeast(values, capacity);
    nulls = Buffers.atLeast(nulls, capacity);
    rowCount = 0;
    present = 0;
  }

  private void gatherField(byte[] bytes, long[] rows, int from, int to, int field, int slot) {
    long[] values = this.values;
    byte[] nulls = this.nulls;
    int unusedBits = shape.unusedBits();
    long rowMask = shape.offsetMask();
    int nextRow = rowCount;
    int nextValue = present;
    for (int i = from; i < to; i++) {
      long span = rows[i];
      int row = offset(span);
      int isNull = bytes[row + (field >>> 3)] >> (field & 7) & 1;
      nulls[nextRow++] = (byte) isNull;
      // Written even for a null, and then overwritten: a branch here would be unpredictable.
      values[nextValue] = (word(bytes, row + slot) << unusedBits >> unusedBits) + (span & rowMask);
      nextValue += 1 - isNull;
    }
    rowCount = nextRow;
    present = nextValue;
  }

  /** Writes the elements of some unsafe arrays, which number {@code total}. */
  private void writeElements(byte[] bytes, long[] arrays, int count, int total, Output out) {
    out.claim((long) total * Long.BYTES);
    begin(total);
    int unusedBits = shape.unusedBits();
    for (int i = 0; i < count; i++) {
      int array = offset(arrays[i]);
      int size = (int) word(bytes, array);
      int slot = array + UnsafeArrayData.calculateHeaderPortionInBytes(size);
      long base = arrays[i] & shape.offsetMask();
      for (int element = 0; element < size; element++, slot += shape.slotBytes()) {
        int isNull = bytes[array + Long.BYTES + (element >>> 3)] >> (element & 7) & 1;
        nulls[rowCount++] = (byte) isNull;
        if (isNull == 0) {
          values[present++] = (word(bytes, slot) << unusedBits >> unusedBits) + base;
        }
      }
    }
    write(bytes, out);
  }

  private void writeNulls(int rows, Output out) {
    Arrays.fill(nulls, rows, rows + 7, (byte) 0);
    int size = (rows + 7) >>> 3;
    for (int i = 0; i < size; i++) {
      // The product's top byte collects the lowest bit of each of the eight bytes.
      nulls[i] = (byte) (word(nulls, i * 8) * 0x0102040810204080L >>> 56);
    }
    codecs.runs.writePlane(nulls, size, 0, 0xff, out);
  }

  /** Sums are wide by type, but nearly always small. Their bytes are big-endian, and signed. */
  private void writeWideDecimals(byte[] bytes, int count, Output out) {
    for (int i = 0; i < count; i++) {
      if (length(values[i]) > Long.BYTES) {
        out.u8(BlockFormat.DECIMAL_BYTES);
        codecs.strings.write(bytes, values, count, false, out);
        return;
      }
    }
    for (int i = 0; i < count; i++) {
      long bigEndian = Long.reverseBytes(word(bytes, offset(values[i])));
      values[i] = bigEndian >> (Long.SIZE - length(values[i]) * Byte.SIZE);
    }
    out.u8(BlockFormat.DECIMAL_LONGS);
    codecs.integers.write(values, count, out);
  }

  private void writeArrays(byte[] bytes, int count, Output out) {
    int total = writeLengths(bytes, count, out);
    children[0].writeElements(bytes, values, count, total, out);
  }

  /** An unsafe map is the size in bytes of its array of keys, that array, and one of values. */
  private void writeMaps(byte[] bytes, int count, Output out) {
    for (int i = 0; i < count; i++) {
      int map = offset(values[i]);
      values[i] = span(map + Long.BYTES, (int) word(bytes, map));
    }
    int total = writeLengths(bytes, count, out);
    children[0].writeElements(bytes, values, count, total, out);
    for (int i = 0; i < count; i++) {
      values[i] += span(length(values[i]), 0);
    }
    children[1].writeElements(bytes, values, count, total, out);
  }

  private int writeLengths(byte[] bytes, int count, Output out) {
    lengths = Buffers.atLeast(lengths, count);
    int total = 0;
    for (int i = 0; i < count; i++) {
      lengths[i] = word(bytes, offset(values[i]));
      total += (int) lengths[i];
    }
    codecs.integers.write(lengths, count, out);
    return total;
  }

  private void writeStructs(byte[] bytes, int count, Output out) {
    out.u8(BlockFormat.STRUCT);
    gatherFields(children, bytes, values, 0, count);
    for (ColumnEncoder field : children) {
      field.write(bytes, out);
    }
  }

  /** An interval is its months and days, as ints, and its microseconds. */
  private void writeIntervals(byte[] bytes, int count, Output out) {
    writeParts(
        bytes,
        count,
        out,
        span -> (int) word(bytes, offset(span)),
        span -> (int) word(bytes, offset(span) + Integer.BYTES),
        span -> word(bytes, offset(span) + Long.BYTES));
  }

  /** A variant is the length of its value, as an int, that value, and its metadata. */
  private void writeVariants(byte[] bytes, int count, Output out) {
    writeParts(
        bytes,
        count,
        out,
        span -> span(offset(span) + Integer.BYTES, (int) word(bytes, offset(span))),
        span -> {
          int skipped = Integer.BYTES + (int) word(bytes, offset(span));
          return span(offset(span) + skipped, length(span) - skipped);
        });
  }

  /** Writes values as structs, whose fields are never null and are picked out of each span. */
  private void writeParts(byte[] bytes, int count, Output out, LongUnaryOperator... parts) {
    out.u8(BlockFormat.STRUCT);
    for (int part = 0; part < parts.length; part++) {
      ColumnEncoder child = children[part];
      child.begin(count);
      for (int i = 0; i < count; i++) {
        child.values[child.present++] = parts[part].applyAsLong(values[i]);
      }
      child.rowCount = count;
      child.write(bytes, out);
    }
  }
}
