package carpool.metadata.catalog;

import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.JobStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Protects a table from a program whose rows may come from a kept run. A retry keeps a complete
 * program although the tables that it read have changed, and by then its night's snapshots may have
 * been released. So the segments that it read stand in for them.
 */
final class KeptReadsGuard {
  private KeptReadsGuard() {}

  /**
   * @param before the table before the write, or null if there is none
   * @param after the table after the write, or null if there is none
   * @throws UserError if the write removes rows that a kept program has not seen, or could bring
   *     back rows that it read and that others have dropped
   */
  static void check(JobStore store, JobRecord writer, String table, Table before, Table after) {
    List<JobRecord> programs =
        store.read(List.copyOf(Writers.withNeeds(writer.job().name(), store))).stream()
            .map(JobStore.Entry::record)
            .filter(record -> record != null && record.job().isProgram())
            .toList();
    Set<String> present = before == null ? Set.of() : before.segmentIds();
    for (JobRecord kept : programs) {
      if (kept.snapshotNight().equals(writer.snapshotNight()) || !hasRead(kept, table, programs)) {
        continue;
      }
      List<String> read = kept.decisions().tableSegments().get(table);
      Set<String> unseen = new HashSet<>(present);
      read.forEach(unseen::remove);
      unseen.removeIf(id -> programs.stream().anyMatch(program -> hasWritten(program, id)));
      if (!(after == null ? Set.<String>of() : after.segmentIds()).containsAll(unseen)) {
        throw new UserError(
            "rows were added to %s after %s had read it in an earlier attempt, so this change would lose them. Run the night with a new --run-id"
                .formatted(table, kept.job().name()));
      }
      if (!present.containsAll(read)
          && programs.stream()
              .noneMatch(it -> CatalogWrites.hasRemovedRowsOf(it.program().writes(), table))) {
        throw Overwrite.rowsWereDropped(table);
      }
    }
  }

  /** Reading a needed output of the same name does not count, unless its job saved to the table. */
  private static boolean hasRead(JobRecord reader, String table, List<JobRecord> programs) {
    String needed = reader.job().needs().get(table);
    return reader.hasCompleted()
        && reader.decisions() != null
        && reader.decisions().tableSegments().containsKey(table)
        && (needed == null
            || programs.stream()
                .filter(it -> it.job().name().equals(needed))
                .anyMatch(it -> CatalogWrites.hasSavedTo(it.program().writes(), table)));
  }

  /** A program's segments begin with the id of its try, which becomes its output's fingerprint. */
  private static boolean hasWritten(JobRecord program, String segment) {
    String tryId =
        program.hasCompleted() ? program.output().fingerprint() : program.program().tryId();
    return segment.startsWith(tryId + "-");
  }
}
