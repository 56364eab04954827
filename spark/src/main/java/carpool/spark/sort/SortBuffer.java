package carpool.spark.sort;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntBinaryOperator;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/** The rows of one run, while they are in memory. */
final class SortBuffer {
  private final RowOrder order;
  private final RowPages rows = new RowPages();
  private final KeyColumn[] columns;
  private long keyBytes;

  SortBuffer(RowOrder order) {
    this.order = order;
    columns = order.keys().stream().map(KeyColumn::new).toArray(KeyColumn[]::new);
  }

  void add(UnsafeRow row) {
    int number = rows.size();
    rows.add(row);
    UnsafeRow keyRow = order.keyRow().apply(row);
    for (KeyColumn column : columns) {
      column.set(number, keyRow);
    }
    if (rows.size() % KeyWord.BLOCK_ROWS == 0) {
      keyBytes = 0;
      for (KeyColumn column : columns) {
        keyBytes += column.bytes();
      }
    }
  }

  int size() {
    return rows.size();
  }

  /** What is held now, to within a block of keys, and what sorting it will need. */
  long bytes() {
    return rows.bytes() + keyBytes + (long) rows.size() * RadixSort.BYTES_PER_ROW;
  }

  /** Ties stay in arrival order. The run does not keep this buffer's keys alive. */
  Run sort() {
    List<KeyWord> words = new ArrayList<>();
    boolean exact = order.complete();
    for (KeyColumn column : columns) {
      words.addAll(column.words());
      if (!column.isExact()) {
        exact = false;
        break;
      }
    }
    return rows.inOrder(RadixSort.sort(rows.size(), words, exact ? null : rowComparator()));
  }

  private IntBinaryOperator rowComparator() {
    UnsafeRow left = new UnsafeRow(order.fields());
    UnsafeRow right = new UnsafeRow(order.fields());
    return (leftNumber, rightNumber) -> {
      rows.point(left, leftNumber);
      rows.point(right, rightNumber);
      return order.comparator().compare(left, right);
    };
  }
}
