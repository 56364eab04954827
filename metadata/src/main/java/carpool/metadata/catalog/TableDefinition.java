package carpool.metadata.catalog;

import java.util.List;
import java.util.Map;

/**
 * What was declared about a table besides its columns. It is fixed when the table is created or
 * replaced, and no write changes it.
 *
 * @param partitionColumns the columns by whose values the table can be overwritten in part
 * @param properties as {@code CREATE TABLE} gave them to the catalog, such as its comment
 */
public record TableDefinition(List<String> partitionColumns, Map<String, String> properties) {
  /** No partition columns and no properties. */
  public static final TableDefinition PLAIN = new TableDefinition(List.of(), Map.of());

  public TableDefinition {
    partitionColumns = List.copyOf(partitionColumns);
    properties = Map.copyOf(properties);
  }
}
