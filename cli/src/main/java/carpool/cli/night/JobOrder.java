package carpool.cli.night;

import carpool.pool.Job;
import java.nio.file.Path;
import java.util.List;

/**
 * A job as the user described it, before any pool is asked.
 *
 * @param files those that are still to be shipped with it
 */
public record JobOrder(Job job, List<Path> files) {
  public JobOrder {
    files = List.copyOf(files);
  }
}
