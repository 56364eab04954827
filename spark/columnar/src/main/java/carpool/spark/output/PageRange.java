package carpool.spark.output;

import carpool.spark.sort.Page;
import carpool.spark.sort.PageRow;

/** Notes consecutive rows of a page, whose flat fields are then copied a column at a time. */
final class PageRange {
  private final FlatFields fields;
  private long[] rowBytes = new long[0];
  private Page page;
  private int from;
  private int to;

  PageRange(FlatFields fields) {
    this.fields = fields;
  }

  /** Returns the number of bytes that the row's flat fields add to the row group. */
  long add(PageRow row) {
    if (row.page() != page || row.index() != to) {
      startAt(row);
    }
    return rowBytes[to++];
  }

  private void startAt(PageRow row) {
    drain();
    if (row.page() != page) {
      page = row.page();
      if (rowBytes.length < page.size()) {
        rowBytes = new long[page.size()];
      }
      fields.measure(page, rowBytes);
    }
    from = to = row.index();
  }

  /** Copies the rows that were noted. */
  void drain() {
    if (from < to) {
      fields.copy(page, from, to);
      from = to;
    }
  }
}
