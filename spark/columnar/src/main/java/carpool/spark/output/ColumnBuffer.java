package carpool.spark.output;

import carpool.spark.columnar.Spans;
import carpool.spark.sort.Text;
import java.util.Arrays;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.io.api.Binary;
import org.apache.spark.unsafe.Platform;

/**
 * One leaf column of the current row group, not yet encoded. It has an entry, with its two levels,
 * for each value and each null. NaNs are made canonical, since their other bits vary by processor.
 */
final class ColumnBuffer implements ColumnWriter {
  /** Sums what the columns of a row group hold. */
  static final class Gauge {
    long bytes;
  }

  static final int ENTRY_BYTES = Long.BYTES + 2;

  /** Up to this length, a loop over words is cheaper than a call that copies memory. */
  private static final int MAX_WORD_COPY_BYTES = 64;

  private final ColumnDescriptor descriptor;
  private final Gauge gauge;
  private byte[] repetitionLevels = new byte[64];
  private byte[] definitionLevels = new byte[64];
  private long[] values = new long[64];
  private byte[] bytes = new byte[Spans.SLACK];
  private int entryCount;
  private int valueCount;
  private int byteCount;

  ColumnBuffer(ColumnDescriptor descriptor, Gauge gauge) {
    if (descriptor.getMaxDefinitionLevel() > Byte.MAX_VALUE) {
      throw new IllegalArgumentException("column " + descriptor + " is nested too deeply");
    }
    this.descriptor = descriptor;
    this.gauge = gauge;
  }

  ColumnDescriptor descriptor() {
    return descriptor;
  }

  int entryCount() {
    return entryCount;
  }

  byte[] repetitionLevels() {
    return repetitionLevels;
  }

  byte[] definitionLevels() {
    return definitionLevels;
  }

  /** A view of the values that are not null, which lasts until the next write. */
  Values values() {
    return new Values(descriptor.getPrimitiveType(), values, bytes, 0, valueCount);
  }

  void clear() {
    entryCount = 0;
    valueCount = 0;
    byteCount = 0;
  }

  @Override
  public void writeNull(int repetitionLevel, int definitionLevel) {
    addEntry(repetitionLevel, definitionLevel);
  }

  @Override
  public void write(long value, int repetitionLevel, int definitionLevel) {
    addEntry(repetitionLevel, definitionLevel);
    values[valueCount++] = value;
  }

  @Override
  public void write(int value, int repetitionLevel, int definitionLevel) {
    write((long) value, repetitionLevel, definitionLevel);
  }

  @Override
  public void write(boolean value, int repetitionLevel, int definitionLevel) {
    write(value ? 1L : 0L, repetitionLevel, definitionLevel);
  }

  @Override
  public void write(float value, int repetitionLevel, int definitionLevel) {
    write(Float.floatToIntBits(value), repetitionLevel, definitionLevel);
  }

  @Override
  public void write(double value, int repetitionLevel, int definitionLevel) {
    write(Double.doubleToLongBits(value), repetitionLevel, definitionLevel);
  }

  @Override
  public void write(Binary value, int repetitionLevel, int definitionLevel) {
    byte[] source = value.getBytesUnsafe();
    long span = reserve(source.length);
    System.arraycopy(source, 0, bytes, Spans.offset(span), source.length);
    write(span, repetitionLevel, definitionLevel);
    gauge.bytes += source.length;
  }

  /**
   * Adds an entry to a top-level optional column, whose repetition levels are always zero. The
   * caller counts its bytes.
   *
   * @param definitionLevel 1 for a value, or 0 for a null, whose value is ignored
   */
  void addFlat(int definitionLevel, long value) {
    if (entryCount == values.length) {
      grow();
    }
    definitionLevels[entryCount++] = (byte) definitionLevel;
    values[valueCount] = value;
    valueCount += definitionLevel;
  }

  /** Like {@link #addFlat}, for a string that is padded to whole words, as in an unsafe row. */
  void addFlatString(Object base, long address, int length) {
    long span = reserve(length);
    byte[] target = bytes;
    long at = (long) Platform.BYTE_ARRAY_OFFSET + Spans.offset(span);
    if (length > MAX_WORD_COPY_BYTES) {
      Platform.copyMemory(base, address, target, at, length);
    } else {
      for (long i = 0; i < length; i += Long.BYTES) {
        Platform.putLong(target, at + i, Platform.getLong(base, address + i));
      }
    }
    addFlat(1, span);
  }

  /**
   * Like {@link #addFlat} for a range of a page's column.
   *
   * @param nulls may be null if there are none
   */
  void addFlat(long[] source, byte[] nulls, int from, int to) {
    int count = to - from;
    while (entryCount + count > values.length) {
      grow();
    }
    if (nulls == null) {
      Arrays.fill(definitionLevels, entryCount, entryCount + count, (byte) 1);
      System.arraycopy(source, from, values, valueCount, count);
      valueCount += count;
    } else {
      int next = valueCount;
      for (int i = 0; i < count; i++) {
        int level = 1 - nulls[from + i];
        definitionLevels[entryCount + i] = (byte) level;
        values[next] = source[from + i];
        next += level;
      }
      valueCount = next;
    }
    entryCount += count;
  }

  void addFlatDoubles(long[] source, byte[] nulls, int from, int to) {
    int first = valueCount;
    addFlat(source, nulls, from, to);
    for (int i = first; i < valueCount; i++) {
      values[i] = Double.doubleToLongBits(Double.longBitsToDouble(values[i]));
    }
  }

  void addFlatStrings(Text text, long[] spans, byte[] nulls, int from, int to) {
    int first = valueCount;
    addFlat(spans, nulls, from, to);
    long[] added = values;
    long totalBytes = 0;
    for (int i = first; i < valueCount; i++) {
      totalBytes += Spans.length(added[i]);
    }
    int at = Spans.offset(reserve(Math.toIntExact(totalBytes)));
    for (int i = first, end = valueCount; i < end; i++) {
      int length = Spans.length(added[i]);
      text.appendTo(added[i], bytes, at);
      added[i] = Spans.span(at, length);
      at += length;
    }
  }

  @Override
  public long getBufferedSizeInMemory() {
    return (long) entryCount * ENTRY_BYTES + byteCount;
  }

  @Override
  public void close() {}

  private void addEntry(int repetitionLevel, int definitionLevel) {
    if (entryCount == values.length) {
      grow();
    }
    repetitionLevels[entryCount] = (byte) repetitionLevel;
    definitionLevels[entryCount++] = (byte) definitionLevel;
    gauge.bytes += ENTRY_BYTES;
  }

  /**
   * Returns the span of the next string, with at least {@link Spans#SLACK} bytes of room after it.
   */
  private long reserve(int length) {
    if (bytes.length - Spans.SLACK - byteCount < length) {
      int needed = Math.addExact(byteCount + Spans.SLACK, length);
      bytes = Arrays.copyOf(bytes, Math.max(needed, 2 * bytes.length));
    }
    byteCount += length;
    return Spans.span(byteCount - length, length);
  }

  private void grow() {
    values = Arrays.copyOf(values, 2 * values.length);
    repetitionLevels = Arrays.copyOf(repetitionLevels, values.length);
    definitionLevels = Arrays.copyOf(definitionLevels, values.length);
  }
}
