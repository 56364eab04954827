package carpool.spark.window;

import carpool.spark.sort.PageRow;
import carpool.spark.sort.PageSource;
import java.util.function.Supplier;
import org.apache.spark.sql.types.StructType;
import scala.collection.Iterator;

/**
 * The buffered side of a merge join, one key at a time. A key's rows are held, and spilled, as a
 * window's partition is, but only once the other side has that key.
 */
public final class JoinMatches {
  private final Supplier<PartitionRows> opener;
  private final PageRow head;

  /** Null until the other side has a key. */
  private PartitionRows groups;

  private PartitionRows.Cursor cursor;
  private boolean hasHead;
  private boolean isLoaded;

  /**
   * @param input has one element, which is sorted by {@code keys}, whose equal values must have
   *     equal bits
   * @param maxRows each key's later rows are skipped
   */
  public JoinMatches(StructType schema, Iterator<PageSource> input, int[] keys, long maxRows) {
    opener = () -> new PartitionRows(schema, input.next(), keys, maxRows, 0);
    head = new PageRow(schema);
  }

  /** The current key's first row, or null after the last key. */
  public PageRow head() {
    if (groups == null) {
      open();
    }
    return hasHead ? head : null;
  }

  private void open() {
    groups = opener.get();
    cursor = groups.cursor(false);
    hasHead = groups.peek(head);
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
