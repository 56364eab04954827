package carpool.cli.report;

import carpool.cli.text.TextTable;
import carpool.cli.text.Units;
import carpool.coding.Layout;
import carpool.metadata.catalog.PartitionFolder;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.catalog.Trust;
import carpool.metadata.index.TableIndex;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.spec.StoredFile;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * What {@code carpool tables TABLE} shows: its columns, and a row for each load or append, oldest
 * first.
 */
@JsonNaming(SnakeCaseStrategy.class)
public record TableDescription(
    String table,
    List<Columns.Column> columns,
    List<String> partitionColumns,
    List<String> trust,
    List<Row> segments,
    List<IndexDescription> indexes) {
  /** The last ones: the segments that one program saved all begin alike. */
  private static final int SHORT_ID_CHARS = 8;

  /**
   * @param bytes of one copy
   * @param heldBytes by the name of each node that has any
   */
  @JsonNaming(SnakeCaseStrategy.class)
  public record Row(
      String id,
      String loadedAt,
      long rows,
      long bytes,
      int chunks,
      String code,
      List<String> folders,
      Map<String, Long> heldBytes) {}

  public static TableDescription of(Table table, PoolSpec pool, List<TableIndex> indexes) {
    return new TableDescription(
        table.name(),
        Columns.of(table),
        table.definition().partitionColumns(),
        table.history().conventions().trust().stream().map(Trust::word).toList(),
        table.segments().stream().map(s -> row(s, pool)).toList(),
        indexes.stream().map(IndexDescription::of).toList());
  }

  private static Row row(Segment segment, PoolSpec pool) {
    Map<String, Long> heldBytes = new TreeMap<>();
    for (StoredFile chunk : segment.chunks()) {
      chunk
          .holders()
          .forEach(id -> heldBytes.merge(pool.node(id).name(), chunk.bytes(), Long::sum));
    }
    Layout layout = segment.layout();
    return new Row(
        segment.id(),
        Instant.ofEpochMilli(segment.loadedAtMillis())
            .atZone(ZoneId.systemDefault())
            .truncatedTo(ChronoUnit.SECONDS)
            .format(DateTimeFormatter.ISO_OFFSET_DATE_TIME),
        segment.chunks().stream().mapToLong(StoredFile::rows).sum(),
        segment.chunks().stream().mapToLong(StoredFile::bytes).sum(),
        segment.chunks().size(),
        layout.family().name().toLowerCase(Locale.ROOT) + ", r=" + layout.r(),
        segment.folders().stream().map(PartitionFolder::path).toList(),
        heldBytes);
  }

  public String toText() {
    var types = new TextTable("COLUMN", "TYPE");
    columns.forEach(column -> types.row(column.name(), column.type()));
    var text =
        new TextTable(
            "SEGMENT", "LOADED", ">ROWS", ">SIZE", ">CHUNKS", ">HOLDERS", "CODE", "FOLDERS");
    for (Row row : segments) {
      text.row(
          row.id().substring(Math.max(0, row.id().length() - SHORT_ID_CHARS)),
          row.loadedAt(),
          Units.count(row.rows()),
          Units.bytes(row.bytes()),
          row.chunks(),
          row.heldBytes().size(),
          row.code(),
          range(row.folders()));
    }
    String partitions =
        partitionColumns.isEmpty()
            ? ""
            : "\nPartitioned by " + String.join(", ", partitionColumns) + "\n";
    String promises =
        trust.isEmpty() ? "" : "\nLoaded with --trust " + String.join(",", trust) + "\n";
    return types + partitions + promises + "\n" + text + IndexDescription.toText(indexes);
  }

  private static String range(List<String> folders) {
    int count = folders.size();
    return count < 2
        ? String.join("", folders)
        : "%s to %s (%d)".formatted(folders.get(0), folders.get(count - 1), count);
  }
}
