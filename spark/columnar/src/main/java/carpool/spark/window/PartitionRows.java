package carpool.spark.window;

import carpool.spark.sort.EncodedPages;
import carpool.spark.sort.KeyChanges;
import carpool.spark.sort.Page;
import carpool.spark.sort.PageRow;
import carpool.spark.sort.PageSource;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.TaskCompletionListener;

/**
 * The rows of one window partition at a time, read through cursors. No row is copied: a partition
 * is a range of the input's pages. Rows are indexed over the whole input, with 64 bits, because one
 * key can have more rows than an int can count.
 *
 * <p>A large partition takes the task's memory. If it is refused more, or another operator needs
 * some, the whole partition moves to a file, also while it is being read.
 */
public final class PartitionRows extends MemoryConsumer {
  /** The task's memory does not count this much. */
  static final int UNCOUNTED_BYTES = 4 << 20;

  private static final int REQUEST_BYTES = 1 << 20;

  /** A page, and the index of its first row. */
  private record Placed(Page page, long start) {
    long end() {
      return start + page.size();
    }
  }

  private final TaskContext task = TaskContext.get();
  private final Thread owner = Thread.currentThread();
  private final StructType schema;
  private final PageSource input;
  private final KeyChanges keyChanges;
  private final long maxRows;
  private final List<Cursor> cursors = new ArrayList<>();

  /** The input's latest page, where the next partition starts. Null after the last. */
  private Placed latest;

  /** The rows of that page at which partitions start, and then its size. */
  private final int[] starts = new int[Page.MAX_ROWS + 1];

  private int nextStart;
  private long firstIndex;
  private long endIndex;

  /** Whether the partition began in that page, and ends before the page does. */
  private boolean isWithinLatest;

  /** The partition's pages while it is in memory. */
  private final List<Placed> pages = new ArrayList<>();

  private long pageBytes;
  private boolean isLoading;

  /** Null while the partition is in memory. */
  private EncodedPages file;

  private long fileStart;

  /**
   * @param schema of the input's first columns, which are all that cursors read
   * @param keys the columns that tell partitions apart, by their bits
   * @param maxRows each partition's later rows are skipped
   * @param startIndex the index of the input's first row
   */
  public PartitionRows(
      StructType schema, PageSource input, int[] keys, long maxRows, long startIndex) {
    super(TaskContext.get().taskMemoryManager(), MemoryMode.ON_HEAP);
    this.schema = schema;
    this.input = input;
    this.maxRows = maxRows;
    keyChanges = new KeyChanges(keys);
    task.addTaskCompletionListener((TaskCompletionListener) context -> drop());
    readPage(startIndex);
  }

  public long firstIndex() {
    return firstIndex;
  }

  /** The index after the partition's last row. */
  public long endIndex() {
    return endIndex;
  }

  /** Moves on to the next partition, or returns false if there is none. */
  public boolean next() {
    return next(maxRows);
  }

  /**
   * A quicker {@link #next}. It moves on only if the current partition ends at {@code position},
   * and the next lies within the same, single page. Otherwise it returns false.
   */
  public boolean nextInPage(long position) {
    if (position != endIndex || !isWithinLatest || starts[nextStart + 1] == latest.page.size()) {
      return false;
    }
    firstIndex = latest.start + starts[nextStart++];
    endIndex = firstIndex + Math.min(maxRows, latest.start + starts[nextStart] - firstIndex);
    return true;
  }

  /** Passes over the next partition without holding its rows. */
  void skip() {
    next(0);
  }

  /** Points {@code row} at the next partition's first row, or returns false if there is none. */
  boolean peek(PageRow row) {
    if (latest != null) {
      row.at(latest.page, starts[nextStart]);
    }
    return latest != null;
  }

  /** Lets all cursors return to the partition's first row. */
  void rewind() {
    if (file != null) {
      file.closeReaders();
      cursors.forEach(Cursor::closeFile);
    }
  }

  private boolean next(long rowsToKeep) {
    if (pages.size() != 1 || used > 0 || latest == null) {
      drop();
      if (latest == null) {
        return false;
      }
      pages.add(latest);
    } else {
      pages.set(0, latest);
    }
    firstIndex = latest.start + starts[nextStart++];
    long end = latest.start + starts[nextStart];
    isWithinLatest = end < latest.end();
    if (!isWithinLatest) {
      end = readToTheNextKey(rowsToKeep);
    }
    endIndex = end - firstIndex > rowsToKeep ? firstIndex + rowsToKeep : end;
    return true;
  }

  /** Adds the pages that the partition goes on in. Returns the index at which it ends. */
  private long readToTheNextKey(long rowsToKeep) {
    isLoading = true;
    pageBytes = 0;
    long end;
    do {
      end = latest.end();
      readPage(end);
      if (latest != null && starts[0] > 0 && latest.start - firstIndex < rowsToKeep) {
        add(latest);
      }
    } while (latest != null && starts[0] == latest.page.size());
    isLoading = false;
    if (file != null) {
      file.finish();
    }
    return latest == null ? end : latest.start + starts[0];
  }

  private void readPage(long start) {
    Page page = input.next();
    latest = page == null ? null : new Placed(page, start);
    nextStart = 0;
    if (page != null) {
      keyChanges.find(page, starts);
    }
  }

  private void add(Placed placed) {
    if (file != null) {
      file.add(placed.page);
      return;
    }
    pages.add(placed);
    pageBytes += placed.page.bytes();
    long missingBytes = pageBytes - UNCOUNTED_BYTES - used;
    if (missingBytes > 0 && acquireMemory(missingBytes + REQUEST_BYTES) < missingBytes) {
      moveToFile();
    }
  }

  @Override
  public long spill(long wantedBytes, MemoryConsumer trigger) {
    long heldBytes = used;
    if (trigger == this || Thread.currentThread() != owner || heldBytes == 0) {
      return 0;
    }
    moveToFile();
    return heldBytes;
  }

  /** It may be there already: an operator that is asked for memory may need some to spill. */
  private void moveToFile() {
    if (file == null) {
      writePages();
    }
    freeMemory(used);
  }

  private void writePages() {
    task.taskMetrics().incMemoryBytesSpilled(pageBytes);
    file = new EncodedPages(schema, task, 0);
    fileStart = pages.get(0).start;
    pages.forEach(placed -> file.add(placed.page));
    if (!isLoading) {
      file.finish();
    }
    pages.clear();
  }

  private void drop() {
    pages.clear();
    if (used > 0) {
      freeMemory(used);
    }
    if (file != null) {
      file.close();
      file = null;
      cursors.forEach(Cursor::closeFile);
    }
  }

  /**
   * A cursor for this and all later partitions.
   *
   * @param looksBack whether it may return to earlier rows, as far as {@link Cursor#forgetBefore}
   *     allows. Those rows are on the heap even after a spill, as a sliding frame's are in Spark.
   */
  public Cursor cursor(boolean looksBack) {
    Cursor cursor = new Cursor(looksBack);
    cursors.add(cursor);
    return cursor;
  }

  private static Placed find(List<Placed> pages, long index) {
    int low = 0;
    for (int high = pages.size() - 1; low < high; ) {
      int middle = low + high + 1 >>> 1;
      if (pages.get(middle).start <= index) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return pages.get(low);
  }

  /** Reads a partition's rows by their index. */
  public final class Cursor {
    private final boolean looksBack;
    private final PageRow row = new PageRow(schema);

    /** The indexes of the page that {@link #row} is in. */
    private long pageStart;

    private long pageEnd;
    private long firstWanted;

    // The rest serves a file, which can only be read in order.
    private PageSource unread;
    private long unreadStart;
    private final List<Placed> kept = new ArrayList<>();

    private Cursor(boolean looksBack) {
      this.looksBack = looksBack;
    }

    /** The row stays at that index until this cursor's next call. */
    public PageRow at(long index) {
      if (index < pageStart || index >= pageEnd) {
        seek(index);
      }
      return row.at((int) (index - pageStart));
    }

    /** Promises that no earlier row will be asked for. */
    public void forgetBefore(long index) {
      firstWanted = index;
    }

    private void seek(long index) {
      if (file != null) {
        readFileUpTo(index);
      }
      Placed placed = find(file == null ? pages : kept, index);
      pageStart = placed.start;
      pageEnd = placed.end();
      row.at(placed.page, 0);
    }

    private void readFileUpTo(long index) {
      if (unread == null) {
        unread = file.read();
        unreadStart = fileStart;
      }
      long wanted = looksBack ? Math.min(firstWanted, index) : index;
      while (unreadStart <= index) {
        Placed placed = new Placed(unread.next(), unreadStart);
        unreadStart = placed.end();
        kept.removeIf(old -> old.end() <= wanted);
        kept.add(placed);
      }
    }

    private void closeFile() {
      unread = null;
      kept.clear();
    }
  }
}
