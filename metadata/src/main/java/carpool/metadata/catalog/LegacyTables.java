package carpool.metadata.catalog;

import carpool.metadata.common.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Reads the tables of releases that did not store a {@link TableDefinition}. */
public final class LegacyTables {
  /** The key in a column's metadata by which those releases marked a partition column. */
  public static final String PARTITION_FLAG = "carpool.partition";

  private static final String LEGACY = "carpool.legacy";
  private static final String RENAMED = "carpool.renamed";

  private LegacyTables() {}

  /** Those releases kept {@code db.t} under the name {@code db__t}, so this may be that table. */
  public static boolean mayBe(String nameWithDatabase, Table table) {
    Map<String, String> properties = table.definition().properties();
    return properties.containsKey(LEGACY)
        && !properties.containsKey(RENAMED)
        && table.name().equals(nameWithDatabase.replace(".", "__"))
        && !table.name().equals(nameWithDatabase);
  }

  /**
   * Those releases forgot a loaded table's partition columns when a program overwrote part of it.
   */
  public static boolean mayHaveLostPartitionColumns(TableDefinition definition) {
    return definition.properties().containsKey(LEGACY) && definition.partitionColumns().isEmpty();
  }

  /** They flagged declared partition columns in the schema, and else went by the first folder. */
  static TableDefinition definitionOf(String schemaJson, List<Segment> segments) {
    List<String> columns =
        Json.fromBytes(schemaJson.getBytes(StandardCharsets.UTF_8), JsonNode.class)
            .path("fields")
            .valueStream()
            .filter(field -> field.path("metadata").has(PARTITION_FLAG))
            .map(field -> field.path("name").asText())
            .toList();
    if (columns.isEmpty()) {
      columns =
          segments.stream()
              .flatMap(segment -> segment.folders().stream())
              .limit(1)
              .flatMap(folder -> Stream.of(folder.path().split("/")))
              .map(level -> level.substring(0, level.indexOf('=')).replace("+", "%2B"))
              .map(name -> URLDecoder.decode(name, StandardCharsets.UTF_8))
              .toList();
    }
    return new TableDefinition(columns, Map.of(LEGACY, "true"));
  }

  /** The user has settled the table's name by renaming it. */
  static TableDefinition renamed(TableDefinition definition) {
    return definition.properties().containsKey(LEGACY)
        ? new TableDefinition(
            definition.partitionColumns(), Map.of(LEGACY, "true", RENAMED, "true"))
        : definition;
  }
}
