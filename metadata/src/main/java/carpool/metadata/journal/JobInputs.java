package carpool.metadata.journal;

import carpool.metadata.catalog.CatalogWrites;
import carpool.metadata.catalog.Segment;
import carpool.metadata.catalog.Table;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.Decisions;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.NeededRun;
import carpool.metadata.jobs.Output;
import carpool.metadata.jobs.SparkSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The tables that a job reads, including the outputs of the jobs that it needs. Thread-safe. */
public final class JobInputs {
  private final Journal journal;

  JobInputs(Journal journal) {
    this.journal = journal;
  }

  /**
   * The tables as the job sees them: the latest outputs of the jobs that it needs, and those of the
   * given tables that they don't hide. Linearizable.
   */
  public List<Table> tablesOf(Job job, List<Table> loaded) {
    Map<String, Table> tables = new TreeMap<>();
    loaded.forEach(table -> tables.put(table.name(), table));
    outputsFor(job).forEach(table -> tables.put(table.name(), table));
    return List.copyOf(tables.values());
  }

  /**
   * The tables that a planned job reads, by name, without what was appended to them later.
   *
   * @throws UserError if one of them has lost rows since
   */
  public List<Table> tablesAsDecided(JobRecord record, List<Table> loaded) {
    List<Table> now = tablesOf(record.job(), loaded);
    List<Table> decided = new ArrayList<>();
    Map<String, List<String>> read = new TreeMap<>(record.decisions().tableSegments());
    if (record.job().isProgram()) {
      read.values().removeIf(List::isEmpty); // It may have looked for a table that did not exist.
    }
    read.forEach(
        (name, ids) ->
            decided.add(
                now.stream()
                    .filter(table -> table.name().equals(name))
                    .map(
                        table ->
                            table.withSegments(
                                table.segments().stream()
                                    .filter(s -> ids.contains(s.id()))
                                    .toList()))
                    .filter(table -> table.segments().size() == ids.size())
                    .findAny()
                    .orElseThrow(
                        () ->
                            new UserError(
                                "table '"
                                    + name
                                    + "' was replaced after the job ran: run the job again"))));
    return decided;
  }

  /**
   * The latest outputs of the jobs that it needs, as tables. A program's output does not hide the
   * table that the program saved it to. Linearizable.
   */
  public List<Table> outputsFor(Job job) {
    return job.needs().entrySet().stream()
        .flatMap(
            need ->
                journal
                    .job(need.getValue())
                    .filter(it -> !CatalogWrites.hasSavedTo(it.program().writes(), need.getKey()))
                    .map(JobRecord::output)
                    .flatMap(output -> output.asTable(need.getKey()))
                    .stream())
        .toList();
  }

  /**
   * {@link #outputsFor} a program that is starting, which keeps these to its end.
   *
   * @throws UserError if a later run has already replaced one of them
   */
  public List<Table> outputsAtStart(Job program) {
    requireOutputsInPool(program);
    List<Table> outputs = outputsFor(program);
    // Read second: a night that has replaced one of those outputs has noted the earlier run by now.
    Map<String, NeededRun> runs = journal.job(program.name()).orElseThrow().neededRuns();
    for (String name : program.needs().values()) {
      NeededRun run = runs.get(name);
      if (run != null && !run.stillGivesOutputOf(journal.job(name).orElseThrow())) {
        throw new UserError(
            "%s, which it needs, was run again as it started: run the night again".formatted(name));
      }
    }
    return outputs;
  }

  /**
   * A program that no job needed may have saved its one result straight to a lake. A job that needs
   * it only since then would find no table of that name, or a loaded one. A principal's saves are
   * never tables, so the jobs that need such a program read its files by their path.
   */
  public void requireOutputsInPool(Job job) {
    for (String name : job.needs().values()) {
      Optional<JobRecord> needed =
          journal.job(name).filter(it -> !it.job().settings().containsKey(SparkSettings.PRINCIPAL));
      if (needed.map(JobRecord::output).filter(Output::isOneSave).isPresent()) {
        throw new UserError(
            "%s, which it needs, ran when no job needed it, so the pool kept no copy of its rows: run the night with --again"
                .formatted(name));
      }
    }
  }

  /** Whether those of the job's tables that matter are as they were when it was planned. */
  public boolean areUnchanged(
      Job job, Decisions decisions, List<Table> loaded, Predicate<String> matters) {
    Map<String, List<String>> now = new HashMap<>();
    tablesOf(job, loaded)
        .forEach(
            table -> now.put(table.name(), table.segments().stream().map(Segment::id).toList()));
    return decisions.tableSegments().entrySet().stream()
        .filter(read -> matters.test(read.getKey()))
        .allMatch(read -> read.getValue().equals(now.get(read.getKey())));
  }
}
