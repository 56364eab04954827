package carpool.metadata.jobs;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * The run of a needed job that a program began with.
 *
 * @param snapshotNight that run's, by which its writes to tables are known
 * @param outputId names its output's files, or is null if it had none
 */
public record NeededRun(String snapshotNight, String outputId) {
  public static NeededRun of(JobRecord needed) {
    Output output = needed.output();
    return new NeededRun(needed.snapshotNight(), output == null ? null : output.idOfParts());
  }

  /**
   * A version of each result that a job depends on, by the name of the job that made it. An output
   * is known by its bytes. A program that has written is known by its try, since a new try may
   * write other rows. A job sees such writes even if it needs the program only indirectly.
   */
  public static Map<String, String> versionsFor(Job job, Function<String, JobRecord> jobs) {
    Map<String, String> versions = new HashMap<>();
    Set<String> visited = new HashSet<>();
    var toVisit = new ArrayDeque<>(job.needs().values());
    while (!toVisit.isEmpty()) {
      String name = toVisit.remove();
      JobRecord needed = visited.add(name) ? jobs.apply(name) : null;
      if (needed == null || needed.output() == null) {
        continue;
      }
      toVisit.addAll(needed.job().needs().values());
      // A program that gives no table is needed only for its effects, which may be unseen.
      if (needed.job().isProgram()
          && (!needed.program().writes().isEmpty() || needed.output().schemaJson() == null)) {
        versions.put(name, needed.output().fingerprint());
      } else if (job.needs().containsValue(name)) {
        versions.put(name, needed.output().idOfParts());
      }
    }
    return versions;
  }

  /**
   * Whether that job's record still has this run's output. A later submission of a program may have
   * kept the files, but it no longer says which table they were saved to.
   */
  public boolean stillGivesOutputOf(JobRecord needed) {
    NeededRun latest = of(needed);
    return needed.job().isProgram()
        ? latest.equals(this) || needed.output() == null || needed.output().schemaJson() == null
        : Objects.equals(latest.outputId, outputId);
  }
}
