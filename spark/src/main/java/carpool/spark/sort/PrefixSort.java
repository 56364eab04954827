package carpool.spark.sort;

import org.apache.spark.TaskContext;

/**
 * Finishes the sort of rows that arrive in order of its first few keys. It sorts a few pages at a
 * time, up to a change of those keys, so it stays in the cache and spills only for a huge key. The
 * result is that of a {@link StableSorter} over the whole input.
 */
public final class PrefixSort implements PageSource {
  private static final int MIN_STEP_ROWS = 4 * Page.MAX_ROWS;

  private final PageSource input;
  private final ColumnOrder prefix;
  private final PageBuffer buffer;
  private final StableSorter sorter;

  /** The input's rows from {@link #position} on have not been taken. Null before and after all. */
  private Page unread;

  private int position;

  public PrefixSort(TaskContext task, PageSource input, ColumnOrder order, int sortedKeys) {
    this.input = input;
    prefix = order.prefix(sortedKeys);
    buffer = new PageBuffer(order.schema());
    sorter = new StableSorter(task, order, buffer);
  }

  @Override
  public Page next() {
    Page page = sorter.next();
    if (page == null) {
      fill();
      page = sorter.next();
    }
    return page;
  }

  private void fill() {
    if (unread == null) {
      unread = input.next();
    }
    Page previous = null;
    for (long rows = 0; unread != null; unread = input.next()) {
      int end =
          rows < MIN_STEP_ROWS
              ? unread.size
              : prefix.firstAfter(unread, 0, previous, previous.size - 1, false);
      buffer.add(unread, position, end);
      sorter.added();
      rows += end - position;
      if (end < unread.size) {
        position = end;
        return;
      }
      previous = unread;
      position = 0;
    }
  }
}
