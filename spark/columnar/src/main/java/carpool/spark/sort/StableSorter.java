package carpool.spark.sort;

import carpool.planner.Spills;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.util.TaskCompletionListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sorts a task's rows so that equal rows keep their order of arrival, however often it spills.
 *
 * <p>Add all the rows, and then call {@link #next} until it returns null. After that it can be
 * filled again. The memory is the task's. When the sorter is refused more, or another operator
 * needs some, it sorts the rows that it holds into a <em>run</em> of {@link EncodedPages}, also
 * while it is being read. Those runs are so much smaller that it keeps as many as it can in memory,
 * and only the others go to disk. Memory and files are freed after the last page, or when the task
 * ends.
 */
public final class StableSorter extends MemoryConsumer implements PageSource {
  private static final Logger LOG = LoggerFactory.getLogger(StableSorter.class);
  private static final long MIN_REQUEST_BYTES = 64 << 10;
  private static final long MAX_REQUEST_BYTES = 4 << 20;

  /** Bounds the open files, and their buffers, which the task's memory does not count. */
  private static final int MAX_SPILLS = 128;

  /** Beyond so many runs the disk gets nearly all anyway, and longer runs are worth more. */
  private static final int MAX_SPILLS_WITH_MEMORY = 48;

  /** A run is encoded while its rows are still held, in memory that the task does not count. */
  private static final double MAX_SHARE_OF_A_NEW_RUN = 0.2;

  private final TaskContext task;
  private final ColumnOrder order;
  private final PageBuffer buffer;

  /** Oldest first. */
  private final List<EncodedPages> spills = new ArrayList<>();

  /** What {@link #spills} held in memory when that was last added up. */
  private long encodedBytes;

  private long peakBytes;

  /** The only thread that may spill, which saves a lock for each row. */
  private Thread owner = Thread.currentThread();

  /** While reading: what is left of the rows that were in memory when it began. */
  private PageSource newest = EMPTY;

  /** While reading: whether those rows are still unencoded. */
  private boolean newestIsInPages;

  /** Of the pages that have been read since memory was last given back. */
  private long readBytes;

  /** Null until reading begins. */
  private PageSource output;

  /**
   * @param buffer empty, and for this sorter alone. Call {@link #added} after adding to it
   *     directly.
   */
  public StableSorter(TaskContext task, ColumnOrder order, PageBuffer buffer) {
    super(task.taskMemoryManager(), MemoryMode.ON_HEAP);
    this.task = task;
    this.order = order;
    this.buffer = buffer;
    task.addTaskCompletionListener((TaskCompletionListener) context -> close());
  }

  /** Copies the row. */
  public void add(UnsafeRow row) {
    buffer.add(row);
    added();
  }

  /** Gets memory for what the buffer holds now, or spills it. */
  public void added() {
    if (buffer.bytes() > used - encodedBytes || buffer.isFull()) {
      reserveOrSpill();
    }
  }

  private void reserveOrSpill() {
    owner = Thread.currentThread();
    long headroom = Math.min(MAX_REQUEST_BYTES, Math.max(MIN_REQUEST_BYTES, used / 4));
    acquireMemory(Math.max(0, buffer.bytes() + encodedBytes - used) + headroom);
    // A run may always reach the smallest request, or a starved task would spill every row.
    if (buffer.bytes() > Math.max(used - encodedBytes, MIN_REQUEST_BYTES) || buffer.isFull()) {
      spillBuffer();
    }
  }

  @Override
  public Page next() {
    task.killTaskIfInterrupted();
    if (output == null) {
      startReading();
    }
    Page page = output.next();
    if (page == null) {
      close();
    }
    return page;
  }

  /** Reads it row by row, in place of {@link #next}. Reading begins with the first row. */
  public PageRows rows() {
    return new PageRows(order.schema(), this);
  }

  private void startReading() {
    long sortBytes = (long) buffer.size() * RadixSort.BYTES_PER_ROW;
    newest = buffer.sorted(order);
    newestIsInPages = true;
    readBytes = 0;
    task.taskMetrics().incPeakExecutionMemory(Math.max(0, used - peakBytes));
    peakBytes = Math.max(peakBytes, used);
    release(sortBytes);
    if (!spills.isEmpty()) {
      long inMemory = spills.stream().filter(run -> run.memoryBytes() > 0).count();
      LOG.info(
          "A sort outgrew its memory: it merges {} runs, of which {} are on disk",
          spills.size() + 1,
          spills.size() - inMemory);
    }
    List<PageSource> runs = new ArrayList<>();
    spills.forEach(run -> runs.add(run.read()));
    runs.add(this::nextOfNewest);
    output = runs.size() == 1 ? runs.get(0) : new MergedPages(runs, order);
  }

  /** Memory is given back as pages are read, since their reader may need it. */
  private Page nextOfNewest() {
    Page page = newest.next();
    if (page != null && newestIsInPages) {
      readBytes += (long) page.size * order.schema().size() * Long.BYTES;
      if (readBytes >= Math.min(MAX_REQUEST_BYTES, used / 8)) {
        release(readBytes);
        readBytes = 0;
      }
    }
    return page;
  }

  private void release(long bytes) {
    freeMemory(Math.max(0, Math.min(bytes, used - encodedBytes)));
  }

  @Override
  public long spill(long wantedBytes, MemoryConsumer trigger) {
    long heldBytes = used;
    if (trigger == this || Thread.currentThread() != owner || heldBytes == 0) {
      return 0;
    }
    if (buffer.size() > 0) {
      spillBuffer();
    } else if (newestIsInPages) {
      newest = encode(newest).read();
      newestIsInPages = false;
    }
    // Another sorter that has a fair part of the memory can encode its own rows instead.
    boolean mayKeepRuns = trigger instanceof StableSorter && 2 * trigger.getUsed() >= used;
    keepAtMost(mayKeepRuns ? heldBytes : heldBytes - wantedBytes);
    return heldBytes - used;
  }

  private void spillBuffer() {
    encode(buffer.sorted(order));
    if (spills.size() == MAX_SPILLS) {
      List<EncodedPages> merged = List.copyOf(spills);
      encode(new MergedPages(merged.stream().map(EncodedPages::read).toList(), order));
      merged.forEach(EncodedPages::close);
      spills.removeAll(merged);
    }
  }

  /**
   * Moves a run to the end of {@link #spills}, and gives back all memory that those do not hold.
   */
  private EncodedPages encode(PageSource run) {
    task.taskMetrics().incMemoryBytesSpilled(used - encodedBytes);
    long allowedBytes =
        spills.size() < MAX_SPILLS_WITH_MEMORY ? (long) (used * Spills.ENCODED_SHARE_OF_MEMORY) : 0;
    long maxBytes = Math.min((long) (used * MAX_SHARE_OF_A_NEW_RUN), allowedBytes - encodedBytes);
    EncodedPages encoded = new EncodedPages(order.schema(), task, maxBytes);
    spills.add(encoded);
    for (Page page = run.next(); page != null; page = run.next()) {
      encoded.add(page);
    }
    encoded.finish();
    keepAtMost(allowedBytes);
    return encoded;
  }

  /** Moves runs to disk until the others fit, and gives back the rest. No rows may be unencoded. */
  private void keepAtMost(long maxBytes) {
    encodedBytes = spills.stream().mapToLong(EncodedPages::memoryBytes).sum();
    for (int i = spills.size() - 1; i >= 0 && encodedBytes > maxBytes; i--) {
      encodedBytes -= spills.get(i).memoryBytes();
      spills.get(i).moveToDisk();
    }
    freeMemory(used - encodedBytes);
  }

  private void close() {
    buffer.clear();
    newest = EMPTY;
    newestIsInPages = false;
    output = null;
    if (used > 0) {
      freeMemory(used);
    }
    spills.forEach(EncodedPages::close);
    encodedBytes = 0;
    spills.clear();
  }
}
