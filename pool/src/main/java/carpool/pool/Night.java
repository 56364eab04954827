package carpool.pool;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Jobs that were submitted together.
 *
 * @param id unique to this submission
 * @param coding the r to force, or 0 to choose one for each stage
 * @param share whether jobs may share work
 * @param again reuse nothing from earlier runs
 */
public record Night(
    String id, List<Job> jobs, int coding, boolean share, boolean again, long submittedAtMillis) {
  public Night {
    jobs = List.copyOf(jobs);
    Set<String> names = new HashSet<>();
    for (Job job : jobs) {
      if (!names.add(job.name())) {
        throw new UserError("two jobs are named '" + job.name() + "': rename one of their files");
      }
    }
  }
}
