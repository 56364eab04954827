package carpool.metadata.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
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
 * @param stripedKey null unless the job shuffles a key by stripes, so that a sort can share the
 *     shuffle
 * @param withoutReply whether it reads an index, where it would otherwise send a request
 * @param cuts those that earlier nights chose for hot keys, by the name of what they cut. Each
 *     stands unless the rows no longer suit it.
 */
public record Decisions(
    int partitions,
    String salt,
    Map<String, List<String>> tableSegments,
    Clock clock,
    ProgramReads programReads,
    @JsonInclude(JsonInclude.Include.NON_NULL) StripedKey stripedKey,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withoutReply,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, List<String>> cuts) {

  /**
   * @param shift the width of an index's stripes, or null if the table's keys are to give one
   */
  public record StripedKey(
      String table, String column, @JsonInclude(JsonInclude.Include.NON_NULL) Integer shift) {}

  /**
   * The time that the job's query sees, since the epoch.
   *
   * @param night the run's first attempt
   * @param runMicros null, unless a retry has given the job the real time in place of this one
   */
  public record Clock(
      String night, long micros, @JsonInclude(JsonInclude.Include.NON_NULL) Long runMicros) {
    public Clock(String night, long micros) {
      this(night, micros, null);
    }

    public static Clock at(String night, Instant time) {
      return new Clock(night, ChronoUnit.MICROS.between(Instant.EPOCH, time));
    }

    public Instant time() {
      return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
    }

    public boolean hasRealTime() {
      return runMicros != null;
    }

    public Clock withRealTime(Instant now) {
      return new Clock(night, at(night, now).micros, withRunsTime().micros);
    }

    public Clock withRunsTime() {
      return hasRealTime() ? new Clock(night, runMicros) : this;
    }
  }

  public Decisions {
    tableSegments = Map.copyOf(tableSegments);
    cuts = cuts == null ? Map.of() : Map.copyOf(cuts);
  }

  public Decisions(int partitions, String salt, Map<String, List<String>> tableSegments) {
    this(partitions, salt, tableSegments, null);
  }

  public Decisions(
      int partitions, String salt, Map<String, List<String>> tableSegments, Clock clock) {
    this(partitions, salt, tableSegments, clock, null);
  }

  public Decisions(
      int partitions,
      String salt,
      Map<String, List<String>> tableSegments,
      Clock clock,
      ProgramReads programReads) {
    this(partitions, salt, tableSegments, clock, programReads, null, false, null);
  }

  public Decisions withClock(Clock time) {
    return new Decisions(
        partitions, salt, tableSegments, time, programReads, stripedKey, withoutReply, cuts);
  }

  public Decisions withStripedKey(StripedKey key) {
    return new Decisions(
        partitions, salt, tableSegments, clock, programReads, key, withoutReply, cuts);
  }

  public Decisions withoutReply(boolean isGivenUp) {
    return new Decisions(
        partitions, salt, tableSegments, clock, programReads, stripedKey, isGivenUp, cuts);
  }

  public Decisions withCuts(Map<String, List<String>> others) {
    return new Decisions(
        partitions, salt, tableSegments, clock, programReads, stripedKey, withoutReply, others);
  }

  /** For a run that gives the same files, but reuses no stage and reads the clock again. */
  public Decisions afresh(String newSalt) {
    return new Decisions(
        partitions, newSalt, tableSegments, null, null, stripedKey, withoutReply, cuts);
  }

  /** Without the tables that the program changed, whose {@link #programReads} say more. */
  public Decisions ofUnchangedTables() {
    Map<String, List<String>> unchanged = new HashMap<>(tableSegments);
    if (programReads != null) {
      unchanged.keySet().removeAll(programReads.tables().keySet());
    }
    return new Decisions(
        partitions, salt, unchanged, clock, programReads, stripedKey, withoutReply, cuts);
  }
}
