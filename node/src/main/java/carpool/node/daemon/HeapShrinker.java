package carpool.node.daemon;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;

/**
 * Gives back the heap that a load or a night made the daemon take. The serial collector shrinks it
 * only in a full collection, which an idle process never needs. Used by one thread.
 */
public final class HeapShrinker {
  public static final long LOOK_MILLIS = 5_000;
  private static final String MIN_FREE = "MinHeapFreeRatio";
  private static final String MAX_FREE = "MaxHeapFreeRatio";
  private static final int IDLE_FREE_PERCENT = 20;

  /** The first full collection under load makes the heap roomy again, the young generation too. */
  private static final int BUSY_FREE_PERCENT = 75;

  private static final long WORTH_A_COLLECTION_BYTES = 2 << 20;

  private long collectionsAtLastLook = -1;
  private long shrunkBytes;

  public void shrinkIfIdle() {
    long collections =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionCount)
            .sum();
    Runtime runtime = Runtime.getRuntime();
    if (collections == collectionsAtLastLook
        && runtime.totalMemory() > shrunkBytes + WORTH_A_COLLECTION_BYTES) {
      // In this order, because the least may never exceed the most.
      set(MIN_FREE, IDLE_FREE_PERCENT);
      set(MAX_FREE, IDLE_FREE_PERCENT);
      System.gc();
      set(MAX_FREE, 100);
      set(MIN_FREE, BUSY_FREE_PERCENT);
      shrunkBytes = runtime.totalMemory();
    }
    collectionsAtLastLook = collections;
  }

  private static void set(String option, int percent) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption(option, Integer.toString(percent));
  }
}
