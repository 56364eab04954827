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
 * <p>Call {@link #add} for every row, and then {@link #next} until it returns null. The memory is
 * the task's. When the sorter is refused more, or another operator needs some, it sorts the rows
 * that it holds into an {@link EncodedRun}, also while it is being read. Those runs are so much
 * smaller that it keeps as many as it can in memory, and only the others go to disk. Memory and
 * files are freed after the last row, or when the task ends.
 */
public final class StableSorter extends MemoryConsumer {
  private static final Logger LOG = LoggerFactory.getLogger(StableSorter.class);
  private static final long MIN_REQUEST_BYTES = 64 << 10;
  private static final long MAX_REQUEST_BYTES = 4 << 20;
  private static final int MAX_RUN_ROWS = 1 << 28;

  /** Bounds the open files, and their buffers, which the task's memory does not count. */
  private static final int MAX_SPILLS = 128;

  /** Beyond so many runs the disk gets nearly all anyway, and longer runs are worth more. */
  private static final int MAX_SPILLS_WITH_MEMORY = 48;

  /** A run is encoded while its rows are still held, in memory that the task does not count. */
  private static final double MAX_SHARE_OF_A_NEW_RUN = 0.2;

  private final TaskContext task;
  private final RowOrder order;
  private final UnsafeRow current;

  /** Oldest first. */
  private final List<EncodedRun> spills = new ArrayList<>();

  /** What {@link #spills} held in memory when that was last added up. */
  private long encodedBytes;

  /** The only thread that may spill, which saves a lock for each row. */
  private Thread owner = Thread.currentThread();

  /** Null once reading has begun. */
  private SortBuffer buffer;

  /** While reading: what is left of the rows that were in memory when it began. */
  private Run newest = Run.EMPTY;

  private Run output = Run.EMPTY;

  public StableSorter(TaskContext task, RowOrder order) {
    super(task.taskMemoryManager(), MemoryMode.ON_HEAP);
    this.task = task;
    this.order = order;
    current = new UnsafeRow(order.fields());
    buffer = new SortBuffer(order);
    task.addTaskCompletionListener((TaskCompletionListener) context -> close());
  }

  /** Copies the row. */
  public void add(UnsafeRow row) {
    buffer.add(row);
    if (buffer.bytes() > used - encodedBytes || buffer.size() == MAX_RUN_ROWS) {
      reserveOrSpill();
    }
  }

  private void reserveOrSpill() {
    owner = Thread.currentThread();
    long headroom = Math.min(MAX_REQUEST_BYTES, Math.max(MIN_REQUEST_BYTES, used / 4));
    acquireMemory(Math.max(0, buffer.bytes() + encodedBytes - used) + headroom);
    // A run may always reach the smallest request, or a starved task would spill every row.
    if (buffer.bytes() > Math.max(used - encodedBytes, MIN_REQUEST_BYTES)
        || buffer.size() == MAX_RUN_ROWS) {
      spillBuffer();
    }
  }

  /** The next row in order, valid until the next call; null after the last. */
  public UnsafeRow next() {
    if (buffer != null) {
      startReading();
    }
    if (output.next(current)) {
      return current;
    }
    close();
    return null;
  }

  private void startReading() {
    task.killTaskIfInterrupted();
    newest = buffer.sort();
    buffer = null;
    task.taskMetrics().incPeakExecutionMemory(used);
    if (!spills.isEmpty()) {
      long inMemory = spills.stream().filter(run -> run.memoryBytes() > 0).count();
      LOG.info(
          "A sort outgrew its memory: it merges {} runs, of which {} are on disk",
          spills.size() + 1,
          spills.size() - inMemory);
    }
    List<Run> runs = new ArrayList<>(spills);
    runs.add(row -> newest.next(row));
    output = runs.size() == 1 ? runs.get(0) : new MergedRun(runs, order);
  }

  @Override
  public long spill(long wantedBytes, MemoryConsumer trigger) {
    long heldBytes = used;
    if (trigger == this || Thread.currentThread() != owner || heldBytes == 0) {
      return 0;
    }
    if (buffer != null && buffer.size() > 0) {
      spillBuffer();
    } else if (buffer == null && !(newest instanceof EncodedRun)) {
      newest = encode(newest);
    }
    // Another sorter that has a fair part of the memory can encode its own rows instead.
    boolean mayKeepRuns = trigger instanceof StableSorter && 2 * trigger.getUsed() >= used;
    keepAtMost(mayKeepRuns ? heldBytes : heldBytes - wantedBytes);
    return heldBytes - used;
  }

  private void spillBuffer() {
    encode(buffer.sort());
    buffer = new SortBuffer(order);
    if (spills.size() == MAX_SPILLS) {
      List<EncodedRun> merged = List.copyOf(spills);
      encode(new MergedRun(merged, order));
      merged.forEach(EncodedRun::close);
      spills.removeAll(merged);
    }
  }

  /**
   * Moves a run to the end of {@link #spills}, and gives back all memory that those do not hold.
   */
  private Run encode(Run run) {
    task.killTaskIfInterrupted();
    task.taskMetrics().incMemoryBytesSpilled(used - encodedBytes);
    long allowedBytes =
        spills.size() < MAX_SPILLS_WITH_MEMORY ? (long) (used * Spills.ENCODED_SHARE_OF_MEMORY) : 0;
    EncodedRun encoded = new EncodedRun(order.schema(), task.taskMetrics());
    spills.add(encoded);
    encoded.write(
        run, Math.min((long) (used * MAX_SHARE_OF_A_NEW_RUN), allowedBytes - encodedBytes));
    keepAtMost(allowedBytes);
    return encoded;
  }

  /** Moves runs to disk until the others fit, and gives back the rest. No rows may be unencoded. */
  private void keepAtMost(long maxBytes) {
    encodedBytes = spills.stream().mapToLong(EncodedRun::memoryBytes).sum();
    for (int i = spills.size() - 1; i >= 0 && encodedBytes > maxBytes; i--) {
      encodedBytes -= spills.get(i).memoryBytes();
      spills.get(i).moveToDisk();
    }
    freeMemory(used - encodedBytes);
  }

  private void close() {
    buffer = null;
    newest = output = Run.EMPTY;
    if (used > 0) {
      freeMemory(used);
    }
    spills.forEach(EncodedRun::close);
    encodedBytes = 0;
    spills.clear();
  }
}
