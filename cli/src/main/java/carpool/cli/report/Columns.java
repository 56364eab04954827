package carpool.cli.report;

import carpool.metadata.catalog.Table;
import carpool.metadata.common.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;

/** Reads a table's columns from Spark's JSON, since the command line does not load Spark. */
final class Columns {
  /**
   * @param type as --schema takes it
   */
  public record Column(String name, String type) {}

  private Columns() {}

  static List<Column> of(Table table) {
    byte[] json = table.schemaJson().getBytes(StandardCharsets.UTF_8);
    return fields(Json.fromBytes(json, JsonNode.class));
  }

  private static List<Column> fields(JsonNode struct) {
    return struct
        .path("fields")
        .valueStream()
        .map(field -> new Column(field.path("name").asText(), declaredType(field)))
        .toList();
  }

  /** Spark keeps a CHAR or VARCHAR column as a string, with the declared type in its metadata. */
  private static String declaredType(JsonNode field) {
    return field.at("/metadata/__CHAR_VARCHAR_TYPE_STRING").asText(sql(field.path("type")));
  }

  private static String sql(JsonNode type) {
    String kind = type.isTextual() ? type.asText() : type.path("type").asText();
    return switch (kind) {
      case "struct" ->
          fields(type).stream()
              .map(field -> field.name() + ": " + field.type())
              .collect(Collectors.joining(", ", "struct<", ">"));
      case "array" -> "array<" + sql(type.path("elementType")) + ">";
      case "map" -> "map<" + sql(type.path("keyType")) + ", " + sql(type.path("valueType")) + ">";
      case "byte" -> "tinyint";
      case "short" -> "smallint";
      case "integer" -> "int";
      case "long" -> "bigint";
      default -> kind;
    };
  }
}
