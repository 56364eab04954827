package carpool.cli.night;

import java.util.List;
import java.util.Map;

/**
 * A night as the user described it. See {@link carpool.pool.Night} for the fields.
 *
 * @param jobs each after those that it needs
 */
public record NightOrder(
    String name, List<JobOrder> jobs, long deadlineMillis, Map<String, Integer> priorities) {

  /** Of jobs that were simply listed. */
  public static NightOrder of(List<JobOrder> jobs) {
    return new NightOrder("", jobs, 0, Map.of());
  }
}
