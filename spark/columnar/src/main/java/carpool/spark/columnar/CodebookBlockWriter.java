package carpool.spark.columnar;

import carpool.spark.columnar.codebook.Codebook;
import carpool.spark.columnar.codebook.ColumnValues;
import carpool.spark.columnar.codebook.SectionCodec;
import java.util.List;
import java.util.stream.Stream;

/** Writes one block at a time with a codebook, from buffered columns. Not thread-safe. */
final class CodebookBlockWriter {
  private final List<Shape> shapes;
  private final SectionCodec codec;
  private final ColumnValues[] columns;
  private final Output section = new Output();
  private final Output block = new Output();
  private int[] ownRows = new int[0];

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
   * A block of {@code count} rows, starting at row {@code from}, which lasts until the next call.
   * Returns null if their strings are too long for a codebook.
   *
   * @param slots the slot of each of the block's rows, from index 0
   */
  Output write(ColumnBuffer rows, int from, int count, long[] slots) {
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
        ownRows[own] = from + i;
        own += slots[i] == slot ? 1 : 0;
      }
      for (int field = 0; field < columns.length; field++) {
        if (gather(rows, own, field) > Codebook.MAX_TEXT_BYTES) {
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
  private long gather(ColumnBuffer rows, int count, int field) {
    ColumnValues column = columns[field];
    column.reset(count);
    column.borrowText(rows.text());
    long[] values = column.values();
    byte[] nulls = column.nulls();
    int start = rows.start(field);
    boolean hasNulls = rows.hasNulls(field);
    boolean isString = shapes.get(field).isSpan();
    long textBytes = 0;
    for (int i = 0; i < count; i++) {
      nulls[i] = hasNulls ? rows.nulls()[start + ownRows[i]] : 0;
      values[i] = rows.values()[start + ownRows[i]];
      textBytes += isString ? Spans.length(values[i]) : 0;
    }
    return textBytes;
  }
}
