package carpool.spark.plan;

import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;

/** Another operator of the running task. In Java, which can reach the task's memory manager. */
public final class GreedyOperator extends MemoryConsumer {
  private GreedyOperator() {
    super(TaskContext.get().taskMemoryManager(), MemoryMode.ON_HEAP);
  }

  /** Makes every other operator spill, and then gives the memory back. */
  public static void takeAllMemory() {
    GreedyOperator operator = new GreedyOperator();
    operator.freeMemory(operator.acquireMemory(1L << 40));
  }

  @Override
  public long spill(long bytes, MemoryConsumer trigger) {
    return 0;
  }
}
