package carpool.spark.runs;

import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;

/** The part of a task's memory in which it sorts one run. It is held only for that long. */
final class RunMemory extends MemoryConsumer implements AutoCloseable {
  /** A starved task may always use this much, or it would make runs of a few rows. */
  private static final long MIN_BYTES = 4 << 20;

  RunMemory(TaskContext task, long wantedBytes) {
    super(task.taskMemoryManager(), MemoryMode.ON_HEAP);
    acquireMemory(Math.max(1, wantedBytes));
  }

  long bytes() {
    return Math.max(MIN_BYTES, used);
  }

  @Override
  public long spill(long wantedBytes, MemoryConsumer trigger) {
    return 0;
  }

  @Override
  public void close() {
    freeMemory(used);
  }
}
