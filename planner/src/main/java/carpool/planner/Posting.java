package carpool.planner;

import static java.util.Comparator.comparingDouble;

import carpool.planner.Workload.Job;
import java.util.Collections;
import java.util.List;

/** Gives each job to a pod, which then stores the job's tables. */
final class Posting {
  private Posting() {}

  /**
   * The longest job goes first, each to the pod where it delays the night least. So jobs that share
   * a stage stay together until their pod's cores cost more than sending that stage again.
   */
  static void post(Workload workload, List<PodNight> pods, double linkBytesPerSecond) {
    PodNight empty = new PodNight(pods.get(0).pod);
    List<Job> longestFirst =
        workload.jobs().stream().sorted(comparingDouble(job -> -empty.costOf(job).cpuSeconds())).toList();
    for (Job job : longestFirst) {
      Collections.min(pods, comparingDouble(night -> delay(night, job, linkBytesPerSecond))).add(job);
    }
    workload.tableBytes().keySet().stream()
        .filter(table -> pods.stream().noneMatch(night -> night.tables.contains(table)))
        .sorted(comparingDouble(table -> -workload.tableBytes().get(table)))
        .forEach(unread -> Collections.min(pods, comparingDouble(Posting::storedPerCore)).tables.add(unread));
  }

  private static double delay(PodNight night, Job job, double linkBytesPerSecond) {
    Cost added = night.costOf(job);
    return new Prices(linkBytesPerSecond, night.pod.cores)
        .seconds(added.linkBytes(), night.cost().cpuSeconds() + added.cpuSeconds());
  }

  private static double storedPerCore(PodNight night) {
    return night.tables.stream().map(night.pod::stored).mapToDouble(t -> (double) t.bytes * t.layout.r()).sum()
        / night.pod.cores;
  }
}
