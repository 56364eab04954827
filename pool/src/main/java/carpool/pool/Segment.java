package carpool.pool;

import carpool.coding.Layout;
import java.util.List;

/**
 * What one load or append added to a table.
 *
 * @param id names these chunks and no others
 */
public record Segment(String id, Layout layout, List<StoredFile> chunks) {
  public Segment {
    chunks = List.copyOf(chunks);
  }
}
