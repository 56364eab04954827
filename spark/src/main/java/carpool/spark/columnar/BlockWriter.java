package carpool.spark.columnar;

import java.util.List;

/** Writes one block at a time, from buffered columns. Not thread-safe. */
final class BlockWriter implements AutoCloseable {
  private final Codecs codecs = new Codecs();
  private final ColumnEncoder[] columns;
  private final Output section = new Output();
  private final Output block = new Output();

  BlockWriter(List<Shape> shapes) {
    columns = shapes.stream().map(s -> new ColumnEncoder(s, codecs)).toArray(ColumnEncoder[]::new);
  }

  /** A block of {@code count} rows, starting at row {@code from}. It lasts until the next call. */
  Output write(ColumnBuffer rows, int from, int count) {
    begin(BlockFormat.VERSION, count);
    return finish(rows, from, count);
  }

  /**
   * The same for a share of several partitions.
   *
   * @param slots the slot of each of the block's rows, from index 0. Its contents are lost.
   */
  Output writeShared(ColumnBuffer rows, int from, int count, long[] slots) {
    int present = BlockFormat.presentSlots(slots, count);
    begin(BlockFormat.SHARED_VERSION, count);
    block.varint(present);
    if (Integer.bitCount(present) > 1) {
      for (int i = 0; i < count; i++) {
        slots[i] = BlockFormat.rankOfSlot(present, (int) slots[i]);
      }
      codecs.integers.write(slots, count, section);
      section.drainSectionTo(block);
    }
    return finish(rows, from, count);
  }

  private void begin(int version, int count) {
    block.clear();
    section.clear();
    block.u8(version);
    block.varint(count);
  }

  private Output finish(ColumnBuffer rows, int from, int count) {
    for (int field = 0; field < columns.length; field++) {
      columns[field].write(rows, field, from, count, section);
      if (count > BlockFormat.SMALL_ROWS || field == columns.length - 1) {
        section.drainSectionTo(block);
      }
    }
    return block;
  }

  /** Frees native memory. */
  @Override
  public void close() {
    codecs.close();
  }
}
