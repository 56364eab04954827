package carpool.spark.window;

import carpool.spark.sort.PageRow;
import carpool.spark.sort.PageSource;
import org.apache.spark.sql.types.StructType;

/**
 * The buffered side of a merge join, one key at a time. A key's rows are held, and spilled, as a
 * window's partition is, but only once the other side has that key.
 */
public final class JoinMatches {
  private final PartitionRows groups;
  private final PartitionRows.Cursor cursor;
  private final PageRow head;
  private boolean hasHead;
  private boolean isLoaded;

  /**
   * @param input sorted by {@code keys}, whose equal values must have equal bits
   * @param maxRows each key's later rows are skipped
   */
  public JoinMatches(StructType schema, PageSource input, int[] keys, long maxRows) {
    groups = new PartitionRows(schema, input, keys, maxRows, 0);
    cursor = groups.cursor(false);
    head = new PageRow(schema);
    hasHead = groups.peek(head);
  }

  /** The current key's first row, or null after the last key. */
  public PageRow head() {
    return hasHead ? head : null;
  }

  public void nextKey() {
    if (!isLoaded) {
      groups.skip();
    }
    isLoaded = false;
    hasHead = groups.peek(head);
  }

  /** Starts a pass over the current key's rows, and returns the index of the first. */
  public long start() {
    if (isLoaded) {
      groups.rewind();
    } else {
      isLoaded = groups.next();
    }
    return groups.firstIndex();
  }

  public long end() {
    return groups.endIndex();
  }

  /** Within one pass, indexes must not go down. */
  public PageRow at(long index) {
    return cursor.at(index);
  }
}
