package carpool.metadata.journal;

import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.client.Documents;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.WriteLog;
import java.util.List;

/** Tells whether the rows that a complete program saved to the pool's tables are still there. */
final class SavedTables {
  private SavedTables() {}

  /**
   * The tables from which others have removed all that the program saved, or rewritten a part.
   *
   * @param run the later jobs of the program's own run, whose changes to those tables are intended
   */
  static List<String> replacedByOthers(
      Documents documents, JobRecord program, List<JobRecord> run) {
    WriteLog own = program.program().writes();
    List<WriteLog> ofItsRun = run.stream().map(record -> record.program().writes()).toList();
    return CatalogWrites.savedTables(own)
        .distinct()
        .filter(table -> !CatalogWrites.hasDroppedOrRenamed(own, table))
        .filter(
            table -> ofItsRun.stream().noneMatch(log -> CatalogWrites.hasRemovedRowsOf(log, table)))
        .filter(table -> !hasSegmentsOf(documents, table, program.output().fingerprint() + "-"))
        .toList();
  }

  /** Even a save of no rows leaves a segment. Its id begins with that of the program's try. */
  private static boolean hasSegmentsOf(Documents documents, String table, String prefix) {
    List<Segment> saved =
        documents.read(ZnodePaths.of(ZnodePaths.TABLES, table), Table.class).optional().stream()
            .flatMap(found -> found.segments().stream())
            .filter(
                segment -> segment.id().startsWith(prefix) || segment.originId().startsWith(prefix))
            .toList();
    return !saved.isEmpty() && saved.stream().allMatch(segment -> segment.id().startsWith(prefix));
  }
}
