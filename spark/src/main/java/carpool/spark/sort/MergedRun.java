package carpool.spark.sort;

import java.util.List;
import java.util.PriorityQueue;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/** Merges runs. Of equal rows, those of the earlier run come first. */
final class MergedRun implements Run {
  private record Head(Run run, int position, UnsafeRow row) {}

  private final PriorityQueue<Head> heads;

  /** It moves on only at the next call, so that its row stays valid until then. */
  private Head returned;

  MergedRun(List<? extends Run> runs, RowOrder order) {
    heads =
        new PriorityQueue<>(
            (a, b) -> {
              int byKeys = order.comparator().compare(a.row, b.row);
              return byKeys != 0 ? byKeys : a.position - b.position;
            });
    for (int i = 0; i < runs.size(); i++) {
      advance(new Head(runs.get(i), i, new UnsafeRow(order.fields())));
    }
  }

  private void advance(Head head) {
    if (head.run.next(head.row)) {
      heads.add(head);
    }
  }

  @Override
  public boolean next(UnsafeRow row) {
    if (returned != null) {
      advance(returned);
    }
    returned = heads.poll();
    if (returned == null) {
      return false;
    }
    UnsafeRow least = returned.row;
    row.pointTo(least.getBaseObject(), least.getBaseOffset(), least.getSizeInBytes());
    return true;
  }
}
