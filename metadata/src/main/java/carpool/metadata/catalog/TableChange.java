package carpool.metadata.catalog;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What one transaction does to a table, as the nights' snapshots record it.
 *
 * @param after the latest table once it is changed, or null if it is dropped
 * @param isPartial whether it only adds and removes some segments
 * @param written the added segments if it is partial. Otherwise the table that the writer reads
 *     from now on, or null.
 * @param removed the ids of the segments that a partial change removes
 * @param keepsRowsElsewhere whether the table only leaves this name for another
 */
record TableChange(
    Table after,
    boolean isPartial,
    Table written,
    Set<String> removed,
    boolean keepsRowsElsewhere) {
  static final TableChange RENAMED_AWAY = new TableChange(null, false, null, Set.of(), true);

  static TableChange whole(Table afterOrNull) {
    return whole(afterOrNull, afterOrNull);
  }

  static TableChange whole(Table after, Table asTheWriterReadsIt) {
    return new TableChange(after, false, asTheWriterReadsIt, Set.of(), false);
  }

  static TableChange partial(Table after, Table added, Set<String> removed) {
    Table written = after.withSegments(added.segments()).withHistory(LoadHistory.EMPTY);
    return new TableChange(after, true, written, removed, false);
  }

  /** Both as one change. Neither may be a drop or a rename. */
  TableChange followedBy(TableChange next) {
    if (!isPartial || !next.isPartial) {
      return whole(next.after);
    }
    Set<String> gone = new HashSet<>(removed);
    gone.addAll(next.removed);
    gone.removeAll(written.segmentIds());
    return partial(next.after, next.applyTo(written), gone);
  }

  /** What it makes of another version of the table. */
  Table applyTo(Table table) {
    if (!isPartial) {
      return written;
    }
    List<Segment> segments = new ArrayList<>(table.withoutSegments(removed).segments());
    segments.addAll(written.segments());
    return table.withSegments(segments);
  }
}
