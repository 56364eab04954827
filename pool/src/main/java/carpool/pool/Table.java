package carpool.pool;

import java.util.List;

/** An ordered list of immutable chunks. The name is kept in lower case. */
public record Table(String name, String schemaJson, List<Segment> segments) {
  public Table {
    name = Names.table(name);
    segments = List.copyOf(segments);
  }

  /** In the table's order. */
  public List<StoredFile> chunks() {
    return segments.stream().flatMap(segment -> segment.chunks().stream()).toList();
  }
}
