package carpool.pool;

import static carpool.pool.CatalogWrites.APPEND;
import static carpool.pool.CatalogWrites.CREATE;
import static carpool.pool.CatalogWrites.DROP;
import static carpool.pool.CatalogWrites.OVERWRITE;
import static carpool.pool.CatalogWrites.targets;

import carpool.pool.jobs.ProgramState;
import carpool.pool.jobs.ProgramState.OtherRun;
import carpool.pool.jobs.ProgramState.SharingNight;
import carpool.pool.jobs.Resubmission;
import carpool.pool.jobs.WriteLog;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a submission finds in the journal and the catalog about a complete program.
 *
 * @param latest the latest record of each job, by name
 * @param upset the jobs that the submission replaces, and those that need them
 * @param startedAgain the programs before it in the submission that do not stay complete
 * @param heldBack the programs whose new runs might undo the writes of one that would not start
 */
record SinceCompletion(
    Documents documents,
    JobRecord program,
    Map<String, JobRecord> latest,
    Set<String> upset,
    Set<String> startedAgain,
    Set<String> heldBack)
    implements Resubmission.Since {

  @Override
  public boolean nightIsIncomplete() {
    return jobsOfItsNight().anyMatch(record -> record.state() != JobRecord.State.COMPLETE);
  }

  @Override
  public boolean nightIsRunningWell() {
    boolean isUnderWay =
        jobsOfItsNight().anyMatch(record -> record.state() == JobRecord.State.RUNNING)
            || unfinishedJobsThatNeedIt().findAny().isPresent();
    return isUnderWay
        && jobsOfItsNight()
            .noneMatch(
                record -> record.state().endedShort() || upset.contains(record.job().name()));
  }

  @Override
  public Stream<String> unfinishedJobsThatNeedIt() {
    return jobsOfItsNight()
        .filter(record -> !record.state().finished() && needsIt(record))
        .map(record -> record.job().name())
        .filter(name -> !upset.contains(name));
  }

  @Override
  public Stream<String> runningProgramsThatNeedIt() {
    return unfinishedJobsThatNeedIt()
        .map(latest::get)
        .filter(record -> record.job().isProgram())
        .filter(record -> record.state() == JobRecord.State.RUNNING || record.hasStartedAsProgram())
        .map(record -> record.job().name());
  }

  @Override
  public boolean needsAreReplaced() {
    return program.job().needs().values().stream().anyMatch(upset::contains);
  }

  @Override
  public boolean neededProgramRunsAgain() {
    return withNeeds(program).anyMatch(record -> startedAgain.contains(record.job().name()));
  }

  @Override
  public Stream<Job> completeProgramsThatNeedIt() {
    return jobsOfItsNight()
        .filter(record -> record.job().isProgram() && hasCompleted(record))
        .filter(this::needsIt)
        .map(JobRecord::job);
  }

  @Override
  public boolean mayUndoAProgramThatStays() {
    return heldBack.contains(program.job().name());
  }

  @Override
  public boolean tablesHaveNewRows() {
    // A program's segments begin with the id of its try, which is its output's fingerprint.
    List<String> nightsOwn =
        jobsOfItsNight()
            .filter(record -> record.job().isProgram() && record.output() != null)
            .map(record -> record.output().fingerprint() + "-")
            .toList();
    return withNeeds(program)
        .flatMap(this::segmentsAddedSince)
        .anyMatch(id -> nightsOwn.stream().noneMatch(id::startsWith));
  }

  @Override
  public boolean tablesHaveLostRows() {
    WriteLog writes = program.program().writes();
    String own = program.output().fingerprint() + "-";
    Stream<String> withRowsThatWereRead =
        withNeeds(program)
            .flatMap(this::tablesReadBy)
            .filter(read -> !read.getValue().isEmpty())
            .map(Map.Entry::getKey);
    Stream<String> gone =
        Stream.concat(targets(writes, CREATE, APPEND, OVERWRITE), withRowsThatWereRead)
            .filter(table -> segmentsOf(table).isEmpty());
    Stream<String> withoutItsAppend =
        targets(writes, APPEND)
            .filter(
                table ->
                    segmentsOf(table).orElse(Set.of()).stream()
                        .noneMatch(id -> id.startsWith(own)));
    Stream<String> withoutWhatWasRead =
        withNeeds(program)
            .flatMap(this::tablesReadBy)
            .filter(
                read ->
                    segmentsOf(read.getKey())
                        .filter(ids -> !ids.containsAll(read.getValue()))
                        .isPresent())
            .map(Map.Entry::getKey);
    Stream<String> replaced =
        targets(writes, CREATE, OVERWRITE)
            .filter(table -> holdsOnlyRowsOfOthers(table) || wasEmptied(table));
    return gone.anyMatch(table -> !itsNightMayHaveDone(table, DROP))
        || replaced.anyMatch(table -> !itsNightMayHaveDone(table))
        || Stream.concat(withoutItsAppend, withoutWhatWasRead)
            .anyMatch(table -> !itsNightMayHaveDone(table, DROP, OVERWRITE));
  }

  @Override
  public Stream<String> programsThatAwaitTheirUser() {
    Stream<String> refused =
        jobsOfItsNight()
            .filter(record -> record.program().refused())
            .map(record -> record.job().name());
    return Stream.concat(programsThatEndedHalfway(), refused);
  }

  @Override
  public Stream<String> programsThatEndedHalfway() {
    return jobsOfItsNight()
        .filter(record -> record.state().endedShort())
        .filter(record -> record.program().interrupted() || !record.program().writes().isEmpty())
        .map(record -> record.job().name());
  }

  /** However indirectly. */
  boolean needsAnyOf(Set<String> jobs) {
    return withNeeds(program).skip(1).anyMatch(record -> jobs.contains(record.job().name()));
  }

  /** Even a save of no rows leaves a segment, so only {@code carpool drop} leaves none. */
  private boolean wasEmptied(String table) {
    return segmentsOf(table).filter(Set::isEmpty).isPresent();
  }

  /** Whether a table that it saved has segments, none of them its night's. */
  private boolean holdsOnlyRowsOfOthers(String table) {
    Set<String> ids = segmentsOf(table).orElse(Set.of());
    return !ids.isEmpty()
        && jobsOfItsNight()
            .filter(record -> record.job().isProgram())
            .noneMatch(
                record ->
                    record.output() != null
                            && ids.stream()
                                .anyMatch(id -> id.startsWith(record.output().fingerprint() + "-"))
                        || !record.job().equals(program.job())
                            && CatalogWrites.hasSavedTo(record.program().writes(), table));
  }

  private boolean needsIt(JobRecord record) {
    return withNeeds(record).skip(1).anyMatch(it -> it.job().equals(program.job()));
  }

  /** A refusal that lists no writes was for a complete run, and leaves that run's rows in place. */
  private static boolean hasCompleted(JobRecord record) {
    ProgramState state = record.program();
    return record.state() == JobRecord.State.COMPLETE
        || state.refused()
            && (state.writes().isEmpty()
                || state.otherRuns().stream().anyMatch(OtherRun::keepable));
  }

  /** A rename takes a table from one name and gives other rows to another, so it always counts. */
  private boolean itsNightMayHaveDone(String table, String... operations) {
    return jobsOfItsNight()
        .map(record -> record.program().writes())
        .anyMatch(
            log ->
                log.truncated()
                    || Stream.concat(targets(log, operations), CatalogWrites.renamed(log))
                        .anyMatch(table::equals));
  }

  private Stream<String> segmentsAddedSince(JobRecord reader) {
    return tablesReadBy(reader)
        .flatMap(
            read ->
                segmentsOf(read.getKey()).orElse(Set.of()).stream()
                    .filter(id -> !read.getValue().contains(id)));
  }

  /** The catalog's, each with the ids of the segments that were read. */
  private Stream<Map.Entry<String, List<String>>> tablesReadBy(JobRecord reader) {
    if (reader.decisions() == null) {
      return Stream.empty();
    }
    return reader.decisions().tableSegments().entrySet().stream()
        .filter(read -> !isAnOutput(read.getKey(), reader))
        .filter(read -> !read.getKey().startsWith(Names.CACHED_FILES_PREFIX));
  }

  /** Empty if there is no such table. */
  private Optional<Set<String>> segmentsOf(String table) {
    return documents
        .read(Paths.of(Paths.TABLES, table), Table.class)
        .optional()
        .map(Table::segmentIds);
  }

  /** A needed program's output does not hide a table that the program wrote to. */
  private boolean isAnOutput(String table, JobRecord reader) {
    JobRecord needed = latest.get(reader.job().needs().get(table));
    return needed != null && !CatalogWrites.hasSavedTo(needed.program().writes(), table);
  }

  private Stream<JobRecord> withNeeds(JobRecord record) {
    Stream<JobRecord> needed =
        record.job().needs().values().stream().map(latest::get).filter(Objects::nonNull);
    return Stream.concat(Stream.of(record), needed.flatMap(this::withNeeds));
  }

  /** With those of the earlier nights that share the program's run. */
  private Stream<JobRecord> jobsOfItsNight() {
    Stream<String> earlier =
        Stream.ofNullable(program.program().origin())
            .flatMap(origin -> origin.earlierNights().stream())
            .map(SharingNight::id);
    return Stream.concat(Stream.of(program.night()), earlier)
        .flatMap(id -> documents.read(Paths.of(Paths.NIGHTS, id), Night.class).optional().stream())
        .flatMap(night -> night.jobs().stream())
        .map(Job::name)
        .distinct()
        .map(latest::get)
        .filter(Objects::nonNull);
  }
}
