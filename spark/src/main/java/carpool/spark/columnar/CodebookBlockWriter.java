package carpool.spark.columnar;

import static carpool.spark.columnar.Buffers.word;

import carpool.spark.columnar.codebook.Codebook;
import carpool.spark.columnar.codebook.ColumnValues;
import carpool.spark.columnar.codebook.SectionCodec;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/**
 * Writes one block at a time with a codebook, from rows in Spark's unsafe layout. Not thread-safe.
 */
final class CodebookBlockWriter {
  private final List<Shape> shapes;
  private final SectionCodec codec;
  private final ColumnValues[] columns;
  private final Output section = new Output();
  private final Output block = new Output();
  private long[] ownRows = new long[0];

  CodebookBlockWriter(List<Shape> shapes, Codebook codebook) {
    this.shapes = shapes;
    codec = new SectionCodec(codebook);
    columns = Stream.generate(ColumnValues::new).limit(shapes.size()).toArray(ColumnValues[]::new);
  }

  /** Whether a block came out larger than the sample's ordinary blocks were for so many rows. */
  boolean isPoor(Output written, int rows) {
    return written.size() > codec.codebook().ordinaryBytes(rows);
  }

  /**
   * A block of {@code count} rows, starting at {@code rows[from]}, which lasts until the next call.
   * Returns null if their strings are too long for a codebook.
   *
   * @param slots the slot of each of the block's rows, from index 0
   */
  Output write(byte[] bytes, long[] rows, int from, int count, long[] slots) {
    int present = BlockFormat.presentSlots(slots, count);
    block.clear();
    block.u8(BlockFormat.CODEBOOK_VERSION);
    block.word(codec.codebook().id());
    block.varint(present);
    ownRows = Buffers.atLeast(ownRows, count);
    for (int left = present; left != 0; left &= left - 1) {
      int slot = Integer.numberOfTrailingZeros(left);
      int own = 0;
      for (int i = 0; i < count; i++) {
        ownRows[own] = rows[from + i];
        own += slots[i] == slot ? 1 : 0;
      }
      for (int field = 0; field < columns.length; field++) {
        if (gather(bytes, own, field) > Codebook.MAX_TEXT_BYTES) {
          return null;
        }
      }
      int length = codec.write(columns);
      section.varint(own);
      section.raw(codec.written(), length);
      section.drainSectionTo(block);
    }
    return block;
  }

  /** Takes a field from the first {@code count} of {@link #ownRows}. Returns its strings' bytes. */
  private long gather(byte[] bytes, int count, int field) {
    ColumnValues column = columns[field];
    column.reset(count);
    column.borrowText(bytes);
    long[] values = column.values();
    byte[] nulls = column.nulls();
    int slot = UnsafeRow.calculateBitSetWidthInBytes(columns.length) + field * Long.BYTES;
    int unusedBits = Long.SIZE - shapes.get(field).slotBytes() * Byte.SIZE;
    boolean isString = shapes.get(field).isSpan();
    long textBytes = 0;
    for (int i = 0; i < count; i++) {
      int row = Spans.offset(ownRows[i]);
      int isNull = bytes[row + (field >>> 3)] >> (field & 7) & 1;
      long value = word(bytes, row + slot) << unusedBits >> unusedBits & isNull - 1L;
      nulls[i] = (byte) isNull;
      values[i] = isString ? value + Spans.span(row, 0) : value;
      textBytes += isString ? Spans.length(value) : 0;
    }
    return textBytes;
  }
}
