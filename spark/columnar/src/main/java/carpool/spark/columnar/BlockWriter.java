package carpool.spark.columnar;

import java.util.List;

/** Writes blocks from buffered columns. Not thread-safe. */
final class BlockWriter implements AutoCloseable {
  /** A block that has its header, and takes its fields in order. */
  static final class Draft {
    final int from;
    final int count;
    final Output block;

    /** A small block has one section for all its fields. Null for a larger one. */
    private final Output onlySection;

    private Draft(int version, int from, int count, Output block) {
      this.from = from;
      this.count = count;
      this.block = block;
      onlySection = count > BlockFormat.SMALL_ROWS ? null : new Output();
      block.clear();
      block.u8(version);
      block.varint(count);
    }
  }

  private final Codecs codecs = new Codecs();
  private final ColumnEncoder[] columns;
  private final Output section = new Output();

  BlockWriter(List<Shape> shapes) {
    columns = shapes.stream().map(s -> new ColumnEncoder(s, codecs)).toArray(ColumnEncoder[]::new);
  }

  /** Begins a block of {@code count} rows, starting at row {@code from}, in {@code block}. */
  Draft begin(int from, int count, Output block) {
    return new Draft(BlockFormat.VERSION, from, count, block);
  }

  /**
   * The same for a share of several partitions.
   *
   * @param slots the slot of each of the block's rows, from index 0. Its contents are lost.
   */
  Draft beginShared(int from, int count, long[] slots, Output block) {
    int present = BlockFormat.presentSlots(slots, count);
    Draft draft = new Draft(BlockFormat.SHARED_VERSION, from, count, block);
    block.varint(present);
    if (Integer.bitCount(present) > 1) {
      for (int i = 0; i < count; i++) {
        slots[i] = BlockFormat.rankOfSlot(present, (int) slots[i]);
      }
      section.clear();
      codecs.integers.write(slots, count, section);
      section.drainSectionTo(block);
    }
    return draft;
  }

  void writeField(Draft draft, ColumnBuffer rows, int field) {
    section.clear();
    Output target = draft.onlySection == null ? section : draft.onlySection;
    columns[field].write(rows, field, draft.from, draft.count, target);
    if (target == section || field == columns.length - 1) {
      target.drainSectionTo(draft.block);
    }
  }

  Output writeAllFields(Draft draft, ColumnBuffer rows) {
    for (int field = 0; field < columns.length; field++) {
      writeField(draft, rows, field);
    }
    return draft.block;
  }

  /** Frees native memory. */
  @Override
  public void close() {
    codecs.close();
  }
}
