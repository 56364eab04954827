package carpool.spark.sort;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.util.TaskCompletionListener;

/**
 * Sorts a task's rows so that equal rows keep their order of arrival, however often it spills.
 *
 * <p>Call {@link #add} for every row, and then {@link #next} until it returns null. The memory is
 * the task's: the sorter spills when it is refused more, or when another operator needs some, also
 * while it is being read. Memory and files are freed after the last row, or when the task ends.
 */
public final class StableSorter extends MemoryConsumer {
  private static final long MIN_REQUEST_BYTES = 64 << 10;
  private static final long MAX_REQUEST_BYTES = 4 << 20;
  private static final int MAX_RUN_ROWS = 1 << 28;

  /** Bounds the open files, and their buffers, which the task's memory does not count. */
  private static final int MAX_SPILLS = 128;

  private final TaskContext task;
  private final RowOrder order;
  private final UnsafeRow current;

  /** Oldest first. */
  private final List<SpillFile> spills = new ArrayList<>();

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
    if (buffer.bytes() > used || buffer.size() == MAX_RUN_ROWS) {
      reserveOrSpill();
    }
  }

  private void reserveOrSpill() {
    owner = Thread.currentThread();
    long headroom = Math.min(MAX_REQUEST_BYTES, Math.max(MIN_REQUEST_BYTES, used / 4));
    acquireMemory(Math.max(0, buffer.bytes() - used) + headroom);
    // A run may always reach the smallest request, or a starved task would spill every row.
    if (buffer.bytes() > Math.max(used, MIN_REQUEST_BYTES) || buffer.size() == MAX_RUN_ROWS) {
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
    if (buffer != null) {
      spillBuffer();
    } else {
      newest = write(newest);
    }
    return heldBytes;
  }

  private void spillBuffer() {
    write(buffer.sort());
    buffer = new SortBuffer(order);
    if (spills.size() == MAX_SPILLS) {
      List<SpillFile> merged = List.copyOf(spills);
      write(new MergedRun(merged, order));
      merged.forEach(SpillFile::close);
      spills.removeAll(merged);
    }
  }

  /** Moves a run to a new file at the end of {@link #spills}, and gives all memory back. */
  private Run write(Run run) {
    task.killTaskIfInterrupted();
    SpillFile file = new SpillFile(order.schema());
    spills.add(file);
    task.taskMetrics().incDiskBytesSpilled(file.write(run));
    task.taskMetrics().incMemoryBytesSpilled(used);
    freeMemory(used);
    return file;
  }

  private void close() {
    buffer = null;
    newest = output = Run.EMPTY;
    if (used > 0) {
      freeMemory(used);
    }
    spills.forEach(SpillFile::close);
    spills.clear();
  }
}
