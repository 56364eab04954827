package carpool.spark.sort;

import java.util.function.BooleanSupplier;
import org.apache.spark.TaskContext;

/**
 * Finishes the sort of rows that arrive in order of its first few keys. It sorts a few pages at a
 * time, up to a change of those keys, so it stays in the cache and spills only for a huge key. The
 * result is that of a {@link StableSorter} over the whole input.
 */
public final class PrefixSort implements PageSource {
  private static final int MIN_STEP_ROWS = 3 * Page.MAX_ROWS;

  private final PageBuffer buffer;
  private final BooleanSupplier addMore;
  private final ColumnOrder prefix;
  private final StableSorter sorter;

  /** The first rows of the next step. */
  private final PageBuffer carried;

  private boolean hasEnded;

  /**
   * @param buffer empty, and for this sort alone
   * @param addMore adds some more of the input to the buffer, or returns false at its end
   */
  public PrefixSort(
      TaskContext task,
      PageBuffer buffer,
      BooleanSupplier addMore,
      ColumnOrder order,
      int sortedKeys) {
    this.buffer = buffer;
    this.addMore = addMore;
    prefix = order.prefix(sortedKeys);
    sorter = new StableSorter(task, order, buffer);
    carried = new PageBuffer(order.schema());
  }

  @Override
  public Page next() {
    Page page = sorter.next();
    if (page == null && !hasEnded) {
      fill();
      page = sorter.next();
    }
    return page;
  }

  private void fill() {
    long rows = carried.size();
    carried.moveTail(0, buffer);
    carried.clear();
    while (carried.size() == 0 && !hasEnded) {
      int firstAdded = buffer.size();
      hasEnded = !addMore.getAsBoolean();
      rows += buffer.size() - firstAdded;
      if (!hasEnded && rows >= MIN_STEP_ROWS && buffer.size() > firstAdded) {
        int cut = buffer.firstRowOfLastKey(prefix, firstAdded);
        // The key at row 0 may have rows that were spilled, and no task's memory counts a long
        // tail.
        if (cut > 0 && cut >= firstAdded) {
          buffer.moveTail(cut, carried);
        }
      }
      sorter.added();
    }
  }
}
