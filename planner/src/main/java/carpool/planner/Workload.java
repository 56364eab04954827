package carpool.planner;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The sizes of a night's tables and jobs. They hold for any pod and any r.
 *
 * @param tableBytes of one copy, as stored; it has every table that a job reads
 */
public record Workload(Map<String, Long> tableBytes, List<Job> jobs) {

  /**
   * A stage that shuffles.
   *
   * @param id jobs in one pod run a stage with the same id only once
   * @param tables what it scans; with none, it cannot be coded
   * @param cpuSeconds for one pass over its input
   * @param feedsOutput whether twins would need it sent again
   */
  public record Stage(
      String id, List<String> tables, double bytes, double cpuSeconds, boolean feedsOutput) {
    Stage scaled(double factor) {
      return new Stage(id, tables, bytes * factor, cpuSeconds * factor, feedsOutput);
    }
  }

  /** A job's shuffles, and the tables, output and time of its last stage, which writes files. */
  public record Job(
      String name, List<Stage> stages, List<String> tables, double outputBytes, double cpuSeconds) {
    public Stream<String> allTables() {
      return Stream.concat(tables.stream(), stages.stream().flatMap(s -> s.tables().stream()))
          .distinct();
    }

    Job scaled(double factor) {
      List<Stage> scaled = stages.stream().map(stage -> stage.scaled(factor)).toList();
      return new Job(name, scaled, tables, outputBytes * factor, cpuSeconds * factor);
    }
  }

  public Workload {
    tableBytes = Collections.unmodifiableSortedMap(new TreeMap<>(tableBytes));
    jobs = List.copyOf(jobs);
  }

  /** The same night over so many times the rows. */
  public Workload scaled(double factor) {
    SortedMap<String, Long> tables = new TreeMap<>();
    tableBytes.forEach((name, bytes) -> tables.put(name, Math.round(bytes * factor)));
    return new Workload(tables, jobs.stream().map(job -> job.scaled(factor)).toList());
  }
}
