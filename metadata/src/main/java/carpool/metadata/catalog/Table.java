package carpool.metadata.catalog;

import carpool.metadata.common.Names;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An ordered list of immutable chunks.
 *
 * @param name {@code table} or {@code database.table}, kept in lower case
 * @param id tells it from other tables that have had its name. The catalog gives it to a new table,
 *     and writes and renames keep it. For a table of an earlier release, it is the name.
 */
public record Table(
    String name,
    String schemaJson,
    TableDefinition definition,
    List<Segment> segments,
    String id,
    LoadHistory history) {
  public Table {
    name = Names.table(name);
    id = id == null ? name : id;
    history = LoadHistory.upgraded(history, segments);
    segments = List.copyOf(segments);
    definition = definition == null ? LegacyTables.definitionOf(schemaJson, segments) : definition;
  }

  /** A new table. */
  public Table(String name, String schemaJson, TableDefinition definition, List<Segment> segments) {
    this(name, schemaJson, definition, segments, null, LoadHistory.EMPTY);
  }

  /** A new table without partition columns. To change a table, use {@link #withSegments}. */
  public Table(String name, String schemaJson, List<Segment> segments) {
    this(name, schemaJson, TableDefinition.PLAIN, segments);
  }

  public Table withSegments(List<Segment> newSegments) {
    return new Table(name, schemaJson, definition, newSegments, id, history);
  }

  Table withId(String newId) {
    return new Table(name, schemaJson, definition, segments, newId, history);
  }

  public Table withHistory(LoadHistory newHistory) {
    return new Table(name, schemaJson, definition, segments, id, newHistory);
  }

  /** The folders whose files an append passes over. */
  public Stream<PartitionFolder> loadedFolders() {
    return Stream.concat(
        segments.stream().flatMap(segment -> segment.loadedFolders().stream()),
        history.expiredFolders().stream());
  }

  /** The stamps of those files. */
  public Set<Long> loadedStamps() {
    return loadedFolders().flatMap(it -> it.fileStamps().stream()).collect(Collectors.toSet());
  }

  /** Tells whether a partition was dropped by its value, and not loaded again on purpose. */
  public Predicate<String> droppedPartitionTest() {
    Set<String> dropped = Set.copyOf(history.droppedPartitions());
    Set<String> live =
        segments.stream()
            .flatMap(segment -> segment.loadedFolders().stream())
            .map(PartitionFolder::path)
            .collect(Collectors.toSet());
    return partition ->
        !live.contains(partition)
            && Stream.iterate(partition, it -> !it.isEmpty(), it -> it.replaceFirst("/?[^/]*$", ""))
                .anyMatch(dropped::contains);
  }

  /**
   * This table followed by the segments of a load, with what that load found out about its files.
   */
  public Table followedBy(Table addition) {
    return withSegments(Stream.concat(segments.stream(), addition.segments.stream()).toList())
        .withHistory(history.withNotesOf(addition.history))
        .withSeen(addition.history.roots());
  }

  Table withSeen(List<LoadHistory.Root> seen) {
    return withHistory(history.withSeen(seen, loadedStamps()));
  }

  /** Its history with all the sharded loads, whether or not it still has their segments. */
  LoadHistory historyWithAllLoads() {
    return history.withLoadsOf(segments);
  }

  List<Segment> segmentsIn(Set<String> ids) {
    return segments.stream().filter(it -> ids.contains(it.id())).toList();
  }

  /**
   * Returns {@code latest}, provided that it is this very table, whatever rows it has by now.
   *
   * @throws UserError if it is missing, is a namesake, or has other columns or another definition
   */
  public Table requireSameAs(Optional<Table> latest) {
    return latest
        .filter(it -> it.id.equals(id))
        .filter(it -> it.schemaJson.equals(schemaJson) && it.definition.equals(definition))
        .orElseThrow(
            () ->
                new UserError(
                    "table %s was renamed, dropped or replaced meanwhile: run this again"
                        .formatted(name)));
  }

  public boolean hasRows() {
    return !idsOfSegmentsWithRows().isEmpty();
  }

  /** Creating or truncating a table leaves a segment that has none. */
  public Set<String> idsOfSegmentsWithRows() {
    return segments.stream()
        .filter(segment -> segment.chunks().stream().anyMatch(chunk -> chunk.rows() > 0))
        .map(Segment::id)
        .collect(Collectors.toSet());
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
