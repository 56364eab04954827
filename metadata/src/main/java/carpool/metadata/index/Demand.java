package carpool.metadata.index;

import java.io.Serializable;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One exchange of a query that could read an index of a table in place of shuffling it.
 *
 * @param reader names the query. Only the demands of different readers found an index.
 * @param needsEveryKey false if an index by only some of the key's columns would do as well
 * @param takesStripes whether the query could be planned with stripes in place of a hash
 * @param columns those that it reads
 * @param scannedRows of the partition folders that it reads
 * @param scannedBytes the same, of all the table's columns
 * @param sentRows how many rows it is sure to shuffle by itself. With none it may read an index,
 *     but pays for none.
 * @param widths of all the table's columns, in order: the bytes of one row in a shuffle
 */
public record Demand(
    String reader,
    String table,
    List<String> key,
    boolean needsEveryKey,
    Routing routing,
    boolean takesStripes,
    List<String> columns,
    long scannedRows,
    long scannedBytes,
    long sentRows,
    Map<String, Double> widths)
    implements Serializable {

  public Demand {
    key = List.copyOf(key);
    columns = List.copyOf(columns);
    widths = Collections.unmodifiableMap(new LinkedHashMap<>(widths));
  }

  public Demand sending(long rows) {
    return with(rows, widths);
  }

  /** The register keeps no widths, since each later demand brings the table's latest. */
  Demand withoutWidths() {
    return with(sentRows, Map.of());
  }

  private Demand with(long rows, Map<String, Double> otherWidths) {
    return new Demand(
        reader,
        table,
        key,
        needsEveryKey,
        routing,
        takesStripes,
        columns,
        scannedRows,
        scannedBytes,
        rows,
        otherWidths);
  }
}
