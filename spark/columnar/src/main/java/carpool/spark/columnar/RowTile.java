package carpool.spark.columnar;

import static carpool.spark.columnar.Buffers.word;

import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;

/**
 * Moves the fields of unsafe rows into a {@link ColumnBuffer}. It collects as many rows as stay in
 * the cache, and then picks out one field after another. Nothing in a null's slot or in the padding
 * is kept.
 */
final class RowTile {
  private static final int MAX_ROWS = 128;
  private static final int MAX_BYTES = 256 << 10;

  private final ColumnBuffer columns;
  private final int[] fields;
  private final int[] spanPositions;
  private final int[] offsets = new int[MAX_ROWS];
  private byte[] bytes = new byte[0];
  private int size;
  private int firstSlot;
  private int firstRow;
  private int count;

  /**
   * @param fields for each of a row's first fields, the field of the buffer that it fills
   */
  RowTile(ColumnBuffer columns, int[] fields) {
    this.columns = columns;
    this.fields = fields;
    spanPositions =
        IntStream.range(0, fields.length).filter(i -> columns.shape(fields[i]).isSpan()).toArray();
  }

  /**
   * Copies a row, which becomes the buffer's row {@code index} by the next {@link #drain}. Returns
   * the bytes that its spans cover.
   */
  long add(int index, UnsafeRow row) {
    if (count == MAX_ROWS || size >= MAX_BYTES || index != firstRow + count) {
      drain();
    }
    if (count == 0) {
      firstRow = index;
      firstSlot = UnsafeRow.calculateBitSetWidthInBytes(row.numFields());
    }
    int length = row.getSizeInBytes();
    if (bytes.length - Buffers.SLACK - size < length) {
      bytes = Buffers.extended(bytes, (long) size + length);
    }
    if (row.getBaseObject() instanceof byte[] source) {
      // Unlike the general copy, this is fast even before the JIT's last tier has been here.
      int offset = (int) (row.getBaseOffset() - Platform.BYTE_ARRAY_OFFSET);
      System.arraycopy(source, offset, bytes, size, length);
    } else {
      row.writeToMemory(bytes, (long) Platform.BYTE_ARRAY_OFFSET + size);
    }
    offsets[count++] = size;
    size += length;
    long spanBytes = 0;
    for (int position : spanPositions) {
      spanBytes += row.isNullAt(position) ? 0 : Spans.length(row.getLong(position));
    }
    return spanBytes;
  }

  /** It may be called again if it has failed. */
  void drain() {
    if (count == 0) {
      return;
    }
    columns.reserve(firstRow + count);
    for (int position = 0; position < fields.length; position++) {
      int field = fields[position];
      if (gather(position, field)) {
        columns.noteNulls(field);
      }
      if (columns.shape(field).isSpan()) {
        columns.adoptSpans(field, firstRow, count, bytes, false);
      }
    }
    count = 0;
    size = 0;
    if (bytes.length > 4 * MAX_BYTES) {
      bytes = new byte[0];
    }
  }

  /** Returns whether any row is null. */
  private boolean gather(int position, int field) {
    byte[] bytes = this.bytes;
    long[] values = columns.values();
    byte[] nulls = columns.nulls();
    int at = columns.start(field) + firstRow;
    int slot = firstSlot + position * Long.BYTES;
    int unusedBits = columns.shape(field).unusedBits();
    long rowMask = columns.shape(field).offsetMask();
    int anyNull = 0;
    for (int i = 0; i < count; i++) {
      int row = offsets[i];
      int isNull = bytes[row + (position >>> 3)] >> (position & 7) & 1;
      long value = word(bytes, row + slot) << unusedBits >> unusedBits;
      values[at + i] = value + (Spans.span(row, 0) & rowMask) & isNull - 1L;
      nulls[at + i] = (byte) isNull;
      anyNull |= isNull;
    }
    return anyNull != 0;
  }
}
