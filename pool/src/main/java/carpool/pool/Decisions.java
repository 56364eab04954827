package carpool.pool;

import java.util.List;
import java.util.Map;

/**
 * What shapes a job's bytes besides its text. It holds for retries and for the reference.
 *
 * @param tableSegments for each table that the job reads, the ids of its segments
 */
public record Decisions(int partitions, String salt, Map<String, List<String>> tableSegments) {
  public Decisions {
    tableSegments = Map.copyOf(tableSegments);
  }
}
