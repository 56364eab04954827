package carpool.metadata.jobs;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a retry needs in order to keep a program's complete run, once a later run has replaced its
 * record and its output. Many are kept for each job, so it must stay small.
 *
 * @param program see {@link ApplicationSpec#programDigest}
 * @param version that by which the jobs that need the run know it: see {@link NeededRun}
 * @param gaveTable whether those jobs could read its output
 * @param decisions they name the tables that it read, but none of their segments. May be null.
 * @param clock null unless it ran in a retry
 */
public record RunReceipt(
    String program,
    String version,
    boolean gaveTable,
    Decisions decisions,
    @JsonInclude(JsonInclude.Include.NON_NULL) ProgramState.ClockUse clock) {
  /** For a run that a release up to 0.5.0 remembered. Only {@code --done} keeps it. */
  public static final RunReceipt UNKNOWN = new RunReceipt("", "unknown", true, null, null);

  static RunReceipt of(JobRecord complete) {
    if (complete.program().restoredFrom() != null || complete.output() == null) {
      return complete.program().restoredFrom();
    }
    Output output = complete.output();
    boolean gaveTable = output.schemaJson() != null;
    boolean isKnownByItsRows = gaveTable && complete.program().writes().isEmpty();
    return new RunReceipt(
        ApplicationSpec.programDigest(complete.job()),
        isKnownByItsRows ? output.idOfParts() : output.fingerprint(),
        gaveTable,
        complete.decisions() == null ? null : abridged(complete.decisions()),
        complete.program().clock());
  }

  private static Decisions abridged(Decisions all) {
    Map<String, List<String>> tables = new HashMap<>();
    all.tableSegments().keySet().forEach(table -> tables.put(table, List.of()));
    return new Decisions(all.partitions(), all.salt(), tables, all.clock());
  }
}
