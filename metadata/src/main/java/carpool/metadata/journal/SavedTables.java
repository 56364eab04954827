package carpool.metadata.journal;

import carpool.link.Digest;
import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.client.Documents;
import carpool.metadata.common.Json;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.ProgramReads;
import carpool.metadata.jobs.WriteLog;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Tells whether the rows that a complete program saved to the pool's tables are as it left them.
 */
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
        .filter(table -> !isOfALake(table, program))
        .filter(table -> !CatalogWrites.hasDroppedOrRenamed(own, table))
        .filter(
            table -> ofItsRun.stream().noneMatch(log -> CatalogWrites.hasRemovedRowsOf(log, table)))
        .filter(table -> !hasSegmentsOf(documents, table, segmentPrefixOf(program)))
        .toList();
  }

  /**
   * The tables that the program changed, and that cannot be shown to be as it left them.
   *
   * @param dependents the jobs whose later changes to those tables do not count
   * @param isGivenUp by name, whether that includes the rows that one added without completing
   */
  static List<String> changedByOthers(
      Documents documents,
      JobRecord program,
      List<JobRecord> dependents,
      Predicate<String> isGivenUp) {
    List<String> prefixes =
        Stream.concat(Stream.of(program), dependents.stream())
            .filter(it -> it.hasCompleted() || isGivenUp.test(it.job().name()))
            .flatMap(SavedTables::segmentPrefixesOf)
            .toList();
    ProgramReads reads =
        Optional.ofNullable(program.decisions())
            .map(Decisions::programReads)
            .orElse(ProgramReads.NONE)
            .expanded();
    WriteLog own = program.program().writes();
    return Stream.concat(CatalogWrites.changedTables(own), reads.tables().keySet().stream())
        .distinct()
        .filter(
            table -> !isAsLeft(segmentsOf(documents, table), table, reads, prefixes, dependents))
        .toList();
  }

  /** A digest that changes with the rows of any table that these writes have changed. */
  static String stateOf(Documents documents, WriteLog writes) {
    List<List<String>> ids =
        CatalogWrites.changedTables(writes)
            .map(table -> segmentsOf(documents, table).stream().map(Segment::id).toList())
            .toList();
    return Digest.of(Json.toBytes(ids)).hex();
  }

  /**
   * The log of writes has the same words for a table that was created in a lake. But its name there
   * always has a database, and the program's reads have only the pool's tables.
   */
  private static boolean isOfALake(String table, JobRecord program) {
    return table.contains(".")
        && Optional.ofNullable(program.decisions())
            .map(Decisions::programReads)
            .filter(reads -> reads.tables().keySet().stream().noneMatch(table::equalsIgnoreCase))
            .isPresent();
  }

  private static boolean isAsLeft(
      List<Segment> now,
      String table,
      ProgramReads reads,
      List<String> prefixes,
      List<JobRecord> dependents) {
    List<ProgramReads.Version> versions = reads.tables().getOrDefault(table, List.of());
    List<String> left =
        versions.isEmpty() ? List.of() : versions.get(versions.size() - 1).segmentIds();
    List<String> ids = now.stream().map(Segment::id).toList();
    boolean othersAddedNothing =
        ids.stream()
            .allMatch(id -> left.contains(id) || prefixes.stream().anyMatch(id::startsWith));
    boolean othersRemovedNothing =
        ids.containsAll(left)
            || dependents.stream()
                .anyMatch(it -> CatalogWrites.hasRemovedRowsOf(it.program().writes(), table));
    return othersAddedNothing && othersRemovedNothing;
  }

  /** The id of each segment that a program saves begins with that of its try. */
  private static String segmentPrefixOf(JobRecord program) {
    return program.output().fingerprint() + "-";
  }

  private static Stream<String> segmentPrefixesOf(JobRecord program) {
    return program.hasCompleted()
        ? Stream.of(segmentPrefixOf(program))
        : program.program().tries().stream().map(id -> id + "-");
  }

  static boolean exists(Documents documents, String table) {
    return !segmentsOf(documents, table).isEmpty();
  }

  private static List<Segment> segmentsOf(Documents documents, String table) {
    return documents
        .read(ZnodePaths.of(ZnodePaths.TABLES, table), Table.class)
        .optional()
        .map(Table::segments)
        .orElse(List.of());
  }

  /** Even a save of no rows leaves a segment. */
  private static boolean hasSegmentsOf(Documents documents, String table, String prefix) {
    List<Segment> saved =
        segmentsOf(documents, table).stream()
            .filter(
                segment -> segment.id().startsWith(prefix) || segment.originId().startsWith(prefix))
            .toList();
    return !saved.isEmpty() && saved.stream().allMatch(segment -> segment.id().startsWith(prefix));
  }
}
