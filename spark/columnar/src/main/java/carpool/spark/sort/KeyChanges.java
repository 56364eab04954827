package carpool.spark.sort;

import java.util.Arrays;

/**
 * Finds the rows whose keys differ from those of the row before, in consecutive pages. It compares
 * bits, so it suits only types whose equal values have equal bits.
 */
public final class KeyChanges {
  private final int[] columns;
  private final long[] differences = new long[Page.MAX_ROWS];
  private Page previous;

  public KeyChanges(int[] columns) {
    this.columns = columns;
  }

  /**
   * Fills {@code rows} with the numbers of the next page's rows that start a new key, and ends them
   * with the page's size. The first page's first row is one of them.
   *
   * @param rows has room for one more than {@link Page#MAX_ROWS}
   */
  public void find(Page page, int[] rows) {
    Arrays.fill(differences, 0, page.size, 0);
    differences[0] = previous == null ? 1 : 0;
    for (int column : columns) {
      if (previous != null && !isSame(previous, previous.size - 1, page, 0, column)) {
        differences[0] = 1;
      }
      compareWithin(page, column);
    }
    previous = page;
    int count = 0;
    for (int row = 0; row < page.size; row++) {
      // Written for every row and then overwritten, since a branch here would be unpredictable.
      rows[count] = row;
      count += (int) ((differences[row] | -differences[row]) >>> 63);
    }
    rows[count] = page.size;
  }

  private void compareWithin(Page page, int column) {
    long[] values = page.values[column];
    Text text = page.texts[column];
    if (text == null) {
      for (int row = 1; row < page.size; row++) {
        differences[row] |= values[row] ^ values[row - 1];
      }
    } else {
      for (int row = 1; row < page.size; row++) {
        differences[row] |= Text.isSame(text, values[row - 1], text, values[row]) ? 0 : 1;
      }
    }
    byte[] nulls = page.nulls[column];
    for (int row = 1; nulls != null && row < page.size; row++) {
      differences[row] |= nulls[row] ^ nulls[row - 1];
    }
  }

  private static boolean isSame(Page page, int row, Page other, int otherRow, int column) {
    long value = page.values[column][row];
    long otherValue = other.values[column][otherRow];
    return isNull(page, row, column) == isNull(other, otherRow, column)
        && (page.texts[column] == null
            ? value == otherValue
            : Text.isSame(page.texts[column], value, other.texts[column], otherValue));
  }

  private static boolean isNull(Page page, int row, int column) {
    return page.nulls[column] != null && page.nulls[column][row] != 0;
  }
}
