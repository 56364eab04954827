package carpool.spark.aggregate;

import carpool.spark.sort.StableSorter;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.util.TaskCompletionListener;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task's aggregate. Each group's rows are folded once, in their order of arrival.
 *
 * <p>Write each row into {@link #batch} and call {@link #endRow}. Then call {@link #nextGroup}
 * until it returns false. The memory is the task's. When the table is refused more, or another
 * operator needs some, its groups move to {@link SpilledGroups}, also while they are being read.
 * That changes no buffer, and no order if the groups are sorted.
 */
public final class Aggregation extends MemoryConsumer {
  private static final Logger LOG = LoggerFactory.getLogger(Aggregation.class);

  /** A table may always grow this far, since spilling it would gain less than the sort costs. */
  private static final long MIN_SPILL_BYTES = 512 << 10;

  private static final long MAX_REQUEST_BYTES = 4 << 20;
  private static final int MAX_GROUPS = 1 << 28;
  private static final int TOUCHED_GROUPS = 128;

  public final RowBatch batch;

  /** After {@link #nextGroup}, the table that has that group. */
  public GroupTable table;

  /** After {@link #nextGroup}, that group's number in {@link #table}. */
  public int group;

  private final TaskContext task;
  private final RecordLayout layout;
  private final Fold fold;
  private final Supplier<StableSorter> sorters;
  private final boolean isSorted;
  private final int sortBytesPerGroup;

  /** Null until the groups have outgrown the memory. */
  private SpilledGroups spilled;

  /** The only thread that may spill, which saves a lock for each row. */
  private Thread owner = Thread.currentThread();

  private boolean isReading;

  /** The numbers of the table's groups in the order of reading, or null if that is their own. */
  private int[] order;

  private int groupsRead;
  private int stretchEnd;

  /**
   * @param sorters makes the sorter of {@link SpilledGroups}
   * @param isSorted whether groups must come in the order of their keys, or may come in any
   */
  public Aggregation(
      TaskContext task,
      RecordLayout layout,
      Fold fold,
      Supplier<StableSorter> sorters,
      boolean isSorted) {
    super(task.taskMemoryManager(), MemoryMode.ON_HEAP);
    this.task = task;
    this.layout = layout;
    this.fold = fold;
    this.sorters = sorters;
    this.isSorted = isSorted;
    sortBytesPerGroup = isSorted ? KeyOrder.BYTES_PER_GROUP : 0;
    batch = new RowBatch(layout);
    table = new GroupTable(layout);
    task.addTaskCompletionListener((TaskCompletionListener) context -> close());
  }

  public void endRow() {
    if (batch.endRow()) {
      foldBatch();
    }
  }

  private void foldBatch() {
    if (spilled != null) {
      spilled.addRows(batch);
      batch.clear();
      return;
    }
    int firstNewGroup = table.size();
    table.findGroups(batch);
    fold.start(table, firstNewGroup);
    fold.update(table, batch);
    batch.clear();
    reserveOrSpill();
  }

  private void reserveOrSpill() {
    owner = Thread.currentThread();
    long neededBytes = table.bytes() + (long) sortBytesPerGroup * table.size();
    if (neededBytes <= Math.max(used, MIN_SPILL_BYTES) && table.size() < MAX_GROUPS) {
      return;
    }
    acquireMemory(Math.max(0, neededBytes - used) + Math.min(MAX_REQUEST_BYTES, neededBytes / 8));
    if (spilled != null) {
      // An operator that was asked for memory needed some to spill, and took this one's.
      keepAtMost(0);
    } else if (neededBytes > used || table.size() >= MAX_GROUPS) {
      spillTable();
    }
  }

  /** Moves on to the next group. What was read of the last one stays valid. */
  public boolean nextGroup() {
    return hasStretch() && nextInStretch();
  }

  /** Moves on if the current stretch of groups is used up. Returns false after the last. */
  public boolean hasStretch() {
    if (groupsRead < stretchEnd) {
      return true;
    }
    if (!isReading) {
      startReading();
    }
    if (groupsRead == table.size() && !takeSpilledGroups()) {
      close();
      return false;
    }
    stretchEnd = Math.min(table.size(), groupsRead + TOUCHED_GROUPS);
    if (order != null) {
      touchNextGroups();
    }
    return true;
  }

  /** Like {@link #nextGroup}, but it returns false at the end of the stretch. */
  public boolean nextInStretch() {
    if (groupsRead == stretchEnd) {
      return false;
    }
    group = order == null ? groupsRead : order[groupsRead];
    groupsRead++;
    return true;
  }

  private void startReading() {
    foldBatch();
    isReading = true;
    task.killTaskIfInterrupted();
    task.taskMetrics().incPeakExecutionMemory(used);
    table.dropIndex();
    if (isSorted) {
      order = KeyOrder.of(table, layout.keys());
    }
    keepAtMost(table.bytes() + (isSorted ? (long) Long.BYTES * table.size() : 0));
  }

  private void touchNextGroups() {
    int count = stretchEnd - groupsRead;
    for (int i = 0; i < count; i++) {
      batch.groups[i] = order[groupsRead + i];
    }
    table.touch(batch.groups, count);
  }

  private boolean takeSpilledGroups() {
    if (spilled == null) {
      return false;
    }
    task.killTaskIfInterrupted();
    readFrom(spilled.nextGroups(fold, batch));
    return table.size() > 0;
  }

  @Override
  public long spill(long wantedBytes, MemoryConsumer trigger) {
    long heldBytes = used;
    boolean isWorthIt = spilled == null && heldBytes > MIN_SPILL_BYTES;
    if (trigger == this || Thread.currentThread() != owner || !isWorthIt) {
      return 0;
    }
    spillTable();
    // The sorter took its memory just now, so the task's memory manager will not ask it this time.
    spilled.spill(Math.max(wantedBytes, spilled.usedBytes()), trigger);
    return Math.max(0, heldBytes - spilled.usedBytes());
  }

  /** Moves the unread groups to the sorter, which gets the table's memory as its pages empty. */
  private void spillTable() {
    LOG.info("An aggregate outgrew its memory at {} groups: it sorts the rest", table.size());
    task.taskMetrics().incMemoryBytesSpilled(table.bytes());
    spilled = new SpilledGroups(layout, sorters.get());
    table.dropIndex();
    keepAtMost(used / 2);
    if (order != null) {
      Arrays.sort(order, groupsRead, order.length);
    }
    for (int i = groupsRead; i < table.size(); i++) {
      int unread = order == null ? i : order[i];
      if (i % GroupTable.PAGE_GROUPS == 0) {
        table.dropPagesBefore(unread);
        keepAtMost(table.bytes());
      }
      spilled.addGroup(table, unread);
    }
    readFrom(new GroupTable(layout));
    keepAtMost(0);
  }

  private void readFrom(GroupTable groups) {
    table = groups;
    order = null;
    groupsRead = stretchEnd = 0;
  }

  private void keepAtMost(long bytes) {
    if (used > bytes) {
      freeMemory(used - bytes);
    }
  }

  /** The sorter closes itself. */
  private void close() {
    spilled = null;
    readFrom(new GroupTable(layout));
    keepAtMost(0);
  }
}
