package carpool.cli.night;

import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.SparkSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A job as the user described it, before any pool is asked.
 *
 * @param files those that are still to be shipped with it
 */
public record JobOrder(Job job, List<Path> files) {
  public JobOrder {
    files = List.copyOf(files);
  }

  /**
   * Gives each Spark setting to those of the jobs that it takes effect in.
   *
   * @throws carpool.metadata.common.UserError if it would take effect in none
   */
  public static List<JobOrder> withSettings(List<JobOrder> jobs, Map<String, String> settings) {
    for (String key : settings.keySet()) {
      if (jobs.stream().noneMatch(order -> SparkSettings.appliesTo(order.job, key))) {
        throw SparkSettings.refusal(key);
      }
    }
    return jobs.stream()
        .map(order -> new JobOrder(SparkSettings.applyTo(order.job, settings), order.files))
        .toList();
  }
}
