package carpool.spark.window;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.util.TaskCompletionListener;

/**
 * The rows of one window partition at a time: {@link #clear}, {@link #add} them all, and then read
 * them through cursors. They lie end to end in one array that every partition reuses. A partition
 * that outgrows it overflows, whole, into an {@link OverflowFile}. Row indexes have 64 bits,
 * because one key can have more rows than an int can count.
 */
public final class PartitionRows {
  /** The task's memory does not count these. */
  static final int MAX_ARRAY_BYTES = 8 << 20;

  private static final int MAX_ARRAY_ROWS = 1 << 19;

  private final int fields;
  private final long firstIndex;
  private final List<Cursor> cursors = new ArrayList<>();
  private byte[] bytes = new byte[4 << 10];

  /** Row {@code i} ends where row {@code i + 1} starts. */
  private int[] starts = new int[128];

  private int arrayRows;
  private long endIndex;

  /** Null while the partition fits the array. */
  private OverflowFile overflow;

  /**
   * @param firstIndex the index of each partition's first row
   */
  public PartitionRows(int fields, long firstIndex) {
    this.fields = fields;
    this.firstIndex = firstIndex;
    this.endIndex = firstIndex;
    TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> clear());
  }

  /** The index after the last row. */
  public long endIndex() {
    return endIndex;
  }

  public void clear() {
    arrayRows = 0;
    endIndex = firstIndex;
    if (overflow != null) {
      overflow.delete();
      overflow = null;
      cursors.forEach(Cursor::rewind);
    }
  }

  /** Copies the row. */
  public void add(UnsafeRow row) {
    int length = row.getSizeInBytes();
    if (overflow == null
        && (length > bytes.length - starts[arrayRows] || arrayRows + 1 == starts.length)) {
      makeRoom(length);
    }
    if (overflow == null) {
      row.writeToMemory(bytes, Platform.BYTE_ARRAY_OFFSET + starts[arrayRows]);
      starts[arrayRows + 1] = starts[arrayRows] + length;
      arrayRows++;
    } else {
      overflow.add(row);
    }
    endIndex++;
  }

  private void makeRoom(int length) {
    long neededBytes = (long) starts[arrayRows] + length;
    if (neededBytes > MAX_ARRAY_BYTES || arrayRows + 1 == MAX_ARRAY_ROWS) {
      overflow = new OverflowFile(fields);
      UnsafeRow row = new UnsafeRow(fields);
      for (int index = 0; index < arrayRows; index++) {
        overflow.add(point(row, index));
      }
      return;
    }
    if (neededBytes > bytes.length) {
      bytes = Arrays.copyOf(bytes, (int) Math.min(MAX_ARRAY_BYTES, 2 * neededBytes));
    }
    if (arrayRows + 1 == starts.length) {
      starts = Arrays.copyOf(starts, 2 * starts.length);
    }
  }

  private UnsafeRow point(UnsafeRow row, int index) {
    int start = starts[index];
    row.pointTo(bytes, Platform.BYTE_ARRAY_OFFSET + start, starts[index + 1] - start);
    return row;
  }

  /**
   * A cursor for this and all later partitions.
   *
   * @param looksBack whether it may return to earlier rows, as far as {@link Cursor#forgetBefore}
   *     allows. In an overflow, those rows are on the heap, as a sliding frame's are in Spark.
   */
  public Cursor cursor(boolean looksBack) {
    Cursor cursor = new Cursor(looksBack);
    cursors.add(cursor);
    return cursor;
  }

  /** Reads a partition's rows by their index. */
  public final class Cursor {
    private final boolean looksBack;
    private final UnsafeRow pointer = new UnsafeRow(fields);

    // The rest serves an overflow, which can only be read in order.
    private OverflowFile.Reader unread;
    private long nextIndex = firstIndex;
    private UnsafeRow lastRead;

    /** Copies of the latest rows read. */
    private final List<UnsafeRow> kept = new ArrayList<>();

    private Cursor(boolean looksBack) {
      this.looksBack = looksBack;
    }

    /** The row is valid until this cursor's next call, or until the partition is cleared. */
    public UnsafeRow at(long index) {
      return overflow == null ? point(pointer, (int) (index - firstIndex)) : fromOverflow(index);
    }

    /** Promises that no earlier row of this partition will be asked for. */
    public void forgetBefore(long index) {
      long unwanted = Math.min(kept.size(), index - (nextIndex - kept.size()));
      // In bulk, so that each row is moved a constant number of times.
      if (unwanted > kept.size() / 2) {
        kept.subList(0, (int) unwanted).clear();
      }
    }

    private UnsafeRow fromOverflow(long index) {
      if (unread == null) {
        unread = overflow.newReader();
      }
      for (; nextIndex <= index; nextIndex++) {
        lastRead = unread.next();
        if (looksBack) {
          kept.add(lastRead.copy());
        }
      }
      return looksBack ? kept.get(kept.size() - Math.toIntExact(nextIndex - index)) : lastRead;
    }

    private void rewind() {
      unread = null;
      nextIndex = firstIndex;
      kept.clear();
    }
  }
}
