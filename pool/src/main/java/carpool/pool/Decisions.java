package carpool.pool;

import java.util.List;
import java.util.Map;

/**
 * What shapes a job's bytes besides its text. It holds for retries and for the reference.
 *
 * @param tableSegments for each table that the job reads, the ids of its segments
 * @param clock null if the job is to read the real one
 */
public record Decisions(
    int partitions, String salt, Map<String, List<String>> tableSegments, Clock clock) {
  /** The time that the job's query sees in every attempt of this night, since the epoch. */
  public record Clock(String night, long micros) {}

  public Decisions {
    tableSegments = Map.copyOf(tableSegments);
  }

  public Decisions(int partitions, String salt, Map<String, List<String>> tableSegments) {
    this(partitions, salt, tableSegments, null);
  }
}
