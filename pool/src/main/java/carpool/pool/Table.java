package carpool.pool;

import java.util.List;
import java.util.Optional;

/** An ordered list of immutable chunks. The name is kept in lower case. */
public record Table(String name, String schemaJson, List<Segment> segments) {
  public Table {
    name = Names.table(name);
    segments = List.copyOf(segments);
  }

  public Table withSegments(List<Segment> others) {
    return new Table(name, schemaJson, others);
  }

  /** In the table's order. */
  public List<StoredFile> chunks() {
    return segments.stream().flatMap(segment -> segment.chunks().stream()).toList();
  }

  /**
   * The same chunks, in the same order and segments, with only that pod's holders and layouts.
   * Empty unless every chunk has a holder there: the pod was left out, or has yet to catch up.
   */
  public Optional<Table> inPod(PoolSpec pool, int pod) {
    List<Segment> views = segments.stream().flatMap(s -> s.inPod(pool, pod).stream()).toList();
    return views.size() < segments.size()
        ? Optional.empty()
        : Optional.of(new Table(name, schemaJson, views));
  }
}
