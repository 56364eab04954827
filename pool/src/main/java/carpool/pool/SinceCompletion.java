package carpool.pool;

import carpool.pool.jobs.Resubmission;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a submission finds in the journal and the catalog about a complete program.
 *
 * @param latest the latest record of each job, by name
 * @param upset the jobs that the submission replaces, and those that need them
 * @param startedAgain the programs before it in the submission that do not stay complete
 */
record SinceCompletion(
    Documents documents,
    JobRecord program,
    Map<String, JobRecord> latest,
    Set<String> upset,
    Set<String> startedAgain)
    implements Resubmission.Since {

  @Override
  public boolean nightIsIncomplete() {
    return jobsOfItsNight().anyMatch(record -> record.state() != JobRecord.State.COMPLETE);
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
  public Stream<String> completeProgramsThatNeedIt() {
    return jobsOfItsNight()
        .filter(record -> record.job().isProgram() && record.state() == JobRecord.State.COMPLETE)
        .filter(record -> withNeeds(record).skip(1).anyMatch(it -> it.job().equals(program.job())))
        .map(record -> record.job().name());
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

  private Stream<String> segmentsAddedSince(JobRecord reader) {
    if (reader.decisions() == null) {
      return Stream.empty();
    }
    return reader.decisions().tableSegments().entrySet().stream()
        .filter(read -> !isAnOutput(read.getKey(), reader))
        .filter(read -> !read.getKey().startsWith(Names.CACHED_FILES_PREFIX))
        .flatMap(
            read ->
                documents
                    .read(Paths.of(Paths.TABLES, read.getKey()), Table.class)
                    .optional()
                    .stream()
                    .flatMap(table -> table.segmentIds().stream())
                    .filter(id -> !read.getValue().contains(id)));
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

  private Stream<JobRecord> jobsOfItsNight() {
    return documents.read(Paths.of(Paths.NIGHTS, program.night()), Night.class).optional().stream()
        .flatMap(night -> night.jobs().stream())
        .map(job -> latest.get(job.name()))
        .filter(Objects::nonNull);
  }
}
