package carpool.spark.sort;

import org.apache.spark.sql.types.StructType;

/** Reads pages row by row. */
public final class PageRows {
  private final PageSource pages;
  private final PageRow row;
  private int index;
  private int size;
  private int stretchEnd;
  private boolean hasEnded;

  /**
   * @param schema of the pages, or of their first columns
   */
  public PageRows(StructType schema, PageSource pages) {
    this.pages = pages;
    row = new PageRow(schema);
  }

  /** The next row, which is always the same object; null after the last. */
  public PageRow next() {
    return index < size || nextPage() ? row.at(index++) : null;
  }

  /** Moves on if the current stretch of rows is used up. Returns false after the last. */
  public boolean hasStretch(int maxRows) {
    if (index == stretchEnd && (index < size || nextPage())) {
      stretchEnd = Math.min(size, index + maxRows);
    }
    return index < stretchEnd;
  }

  /** In place of {@link #next}. Null at the end of the stretch. */
  public PageRow nextInStretch() {
    return index < stretchEnd ? row.at(index++) : null;
  }

  private boolean nextPage() {
    Page page = hasEnded ? null : pages.next();
    hasEnded = page == null;
    if (page != null) {
      row.at(page, 0);
      index = 0;
      size = page.size;
    }
    return !hasEnded;
  }
}
