package carpool.spark.aggregate;

import carpool.spark.sort.PageRows;
import carpool.spark.sort.StableSorter;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.codegen.UnsafeRowWriter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.unsafe.Platform;

/**
 * Groups that did not fit in memory, and all the rows that came after them, in a stable sort by
 * key.
 *
 * <p>A key's buffers come out of the sort before its later rows, and those in their order of
 * arrival. So its fold carries on where it had stopped. Buffers are never merged, which would
 * round, overflow or choose differently.
 */
public final class SpilledGroups {
  /** Groups are read back in tables of about this size, which the task's memory does not count. */
  private static final int TABLE_GROUPS = 4 * GroupTable.PAGE_GROUPS;

  private static final long TABLE_BYTES = 1 << 20;

  private final RecordLayout layout;
  private final StableSorter sorter;
  private final PageRows sorted;
  private final int isGroupColumn;
  private final int firstBufferColumn;
  private final int firstArgumentColumn;
  private final UnsafeRowWriter writer;

  /** The row that the last table had no room for. */
  private InternalRow unread;

  /** The sorter must take rows of {@link #columns}, and order them by their keys. */
  SpilledGroups(RecordLayout layout, StableSorter sorter) {
    this.layout = layout;
    this.sorter = sorter;
    sorted = sorter.rows();
    isGroupColumn = layout.keys().size();
    firstBufferColumn = isGroupColumn + 1;
    firstArgumentColumn = firstBufferColumn + layout.buffers().size();
    writer = new UnsafeRowWriter(firstArgumentColumn + layout.arguments().size());
  }

  /** The keys, a flag, a group's buffers, and a row's arguments. All may be null. */
  public static List<DataType> columns(RecordLayout layout) {
    return Stream.of(
            typesOf(layout.keys()),
            Stream.of(DataTypes.BooleanType),
            typesOf(layout.buffers()),
            typesOf(layout.arguments()))
        .flatMap(types -> types)
        .toList();
  }

  private static Stream<DataType> typesOf(List<Field> fields) {
    return fields.stream()
        .map(field -> field.kind() == Field.Kind.BYTES ? DataTypes.BinaryType : DataTypes.LongType);
  }

  void addGroup(GroupTable table, int group) {
    long[] page = table.page(group);
    int at = table.start(group);
    startRow(true);
    for (int k = 0; k < isGroupColumn; k++) {
      write(k, layout.keys().get(k), page, at, table.dictionary(k));
    }
    write(firstBufferColumn, layout.buffers(), page, at, table.bufferBytes);
    writeNulls(firstArgumentColumn, layout.arguments().size());
    sorter.add(writer.getRow());
  }

  void addRows(RowBatch batch) {
    for (int at = 0; at < batch.end; at += batch.rowWords) {
      startRow(false);
      write(0, layout.keys(), batch.rows, at, batch.bytes);
      writeNulls(firstBufferColumn, layout.buffers().size());
      write(firstArgumentColumn, layout.arguments(), batch.rows, at, batch.bytes);
      sorter.add(writer.getRow());
    }
  }

  private void startRow(boolean isGroup) {
    writer.reset();
    writer.zeroOutNullBytes();
    writer.write(isGroupColumn, isGroup);
  }

  private void writeNulls(int firstColumn, int count) {
    for (int i = 0; i < count; i++) {
      writer.setNullAt(firstColumn + i);
    }
  }

  private void write(int firstColumn, List<Field> fields, long[] records, int at, ByteStore store) {
    for (int i = 0; i < fields.size(); i++) {
      write(firstColumn + i, fields.get(i), records, at, store);
    }
  }

  private void write(int column, Field field, long[] records, int at, ByteStore store) {
    if (field.isNull(records, at)) {
      writer.setNullAt(column);
    } else if (field.kind() == Field.Kind.BYTES) {
      writer.write(column, store.string((int) field.get(records, at)));
    } else {
      writer.write(column, field.get(records, at));
    }
  }

  /** Has the sorter give up memory that another operator needs. */
  void spill(long wantedBytes, MemoryConsumer trigger) {
    sorter.spill(wantedBytes, trigger);
  }

  long usedBytes() {
    return sorter.getUsed();
  }

  /**
   * The next groups in the order of their keys, with all their rows folded in. It is empty after
   * the last.
   *
   * @param batch an empty batch to work in
   */
  GroupTable nextGroups(Fold fold, RowBatch batch) {
    GroupTable table = new GroupTable(layout);
    InternalRow row = unread != null ? unread : sorted.next();
    for (; row != null; row = sorted.next()) {
      readKeys(row, table, batch);
      if (table.size() == 0 || !table.hasKeys(table.size() - 1, batch.rows, batch.end)) {
        if (table.size() == TABLE_GROUPS || table.size() > 0 && table.bytes() > TABLE_BYTES) {
          batch.dropRow();
          break;
        }
        int group = table.append(batch.rows, batch.end);
        if (row.getBoolean(isGroupColumn)) {
          readBuffers(row, table, group);
          batch.dropRow();
          continue;
        }
        fold.start(table, group);
      }
      readArguments(row, batch);
      batch.groups[batch.size()] = table.size() - 1;
      if (batch.endRow()) {
        fold.update(table, batch);
        batch.clear();
      }
    }
    unread = row;
    fold.update(table, batch);
    batch.clear();
    return table;
  }

  private void readKeys(InternalRow row, GroupTable table, RowBatch batch) {
    for (int k = 0; k < isGroupColumn; k++) {
      Field key = layout.keys().get(k);
      if (!readNumber(row, k, key, batch.rows, batch.end)) {
        int handle = table.dictionary(k).intern(batch.bytes, copyBytes(row, k, batch));
        key.set(batch.rows, batch.end, handle);
      }
    }
  }

  private void readArguments(InternalRow row, RowBatch batch) {
    for (int i = 0; i < layout.arguments().size(); i++) {
      Field argument = layout.arguments().get(i);
      if (!readNumber(row, firstArgumentColumn + i, argument, batch.rows, batch.end)) {
        argument.set(batch.rows, batch.end, copyBytes(row, firstArgumentColumn + i, batch));
      }
    }
  }

  private void readBuffers(InternalRow row, GroupTable table, int group) {
    long[] page = table.page(group);
    int at = table.start(group);
    for (int i = 0; i < layout.buffers().size(); i++) {
      Field buffer = layout.buffers().get(i);
      if (!readNumber(row, firstBufferColumn + i, buffer, page, at)) {
        byte[] bytes = row.getBinary(firstBufferColumn + i);
        int handle = table.bufferBytes.replace(0, bytes, Platform.BYTE_ARRAY_OFFSET, bytes.length);
        buffer.set(page, at, handle);
      }
    }
  }

  /** Reads a null or a number into a record of zeros. Returns false if the column has bytes. */
  private static boolean readNumber(
      InternalRow row, int column, Field field, long[] records, int at) {
    if (row.isNullAt(column)) {
      field.setNull(records, at);
    } else if (field.kind() == Field.Kind.BYTES) {
      return false;
    } else {
      field.set(records, at, row.getLong(column));
    }
    return true;
  }

  private static int copyBytes(InternalRow row, int column, RowBatch batch) {
    byte[] bytes = row.getBinary(column);
    return batch.bytes.add(bytes, Platform.BYTE_ARRAY_OFFSET, bytes.length);
  }
}
