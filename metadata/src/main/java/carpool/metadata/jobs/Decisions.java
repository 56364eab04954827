package carpool.metadata.jobs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What shapes a job's bytes besides its text. It holds for retries and for the reference.
 *
 * @param tableSegments for each table that the job reads, the ids of its segments
 * @param clock null if the job is to read the real one
 * @param programReads null unless it is a complete program. Also null if they were too many to
 *     keep, and in what an earlier release wrote.
 */
public record Decisions(
    int partitions,
    String salt,
    Map<String, List<String>> tableSegments,
    Clock clock,
    ProgramReads programReads) {
  /** The time that the job's query sees in every attempt of this night, since the epoch. */
  public record Clock(String night, long micros) {}

  public Decisions {
    tableSegments = Map.copyOf(tableSegments);
  }

  public Decisions(int partitions, String salt, Map<String, List<String>> tableSegments) {
    this(partitions, salt, tableSegments, null);
  }

  public Decisions(
      int partitions, String salt, Map<String, List<String>> tableSegments, Clock clock) {
    this(partitions, salt, tableSegments, clock, null);
  }

  /** Without the tables that the program changed, whose {@link #programReads} say more. */
  public Decisions ofUnchangedTables() {
    Map<String, List<String>> unchanged = new HashMap<>(tableSegments);
    if (programReads != null) {
      unchanged.keySet().removeAll(programReads.tables().keySet());
    }
    return new Decisions(partitions, salt, unchanged, clock, programReads);
  }
}
