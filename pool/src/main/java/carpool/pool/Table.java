package carpool.pool;

import carpool.pool.catalog.TableDefinition;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An ordered list of immutable chunks.
 *
 * @param name {@code table} or {@code database.table}, kept in lower case
 */
public record Table(
    String name, String schemaJson, TableDefinition definition, List<Segment> segments) {
  public Table {
    name = Names.table(name);
    segments = List.copyOf(segments);
    definition = definition == null ? LegacyTables.definitionOf(schemaJson, segments) : definition;
  }

  /** A new table without partition columns. To change a table, use {@link #withSegments}. */
  public Table(String name, String schemaJson, List<Segment> segments) {
    this(name, schemaJson, TableDefinition.PLAIN, segments);
  }

  public Table withSegments(List<Segment> newSegments) {
    return new Table(name, schemaJson, definition, newSegments);
  }

  public Set<String> segmentIds() {
    return segments.stream().map(Segment::id).collect(Collectors.toSet());
  }

  Table withoutSegments(Set<String> ids) {
    return withSegments(segments.stream().filter(it -> !ids.contains(it.id())).toList());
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
    return views.size() < segments.size() ? Optional.empty() : Optional.of(withSegments(views));
  }
}
