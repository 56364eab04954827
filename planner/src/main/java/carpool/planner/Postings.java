package carpool.planner;

import static java.util.Comparator.comparingDouble;

import carpool.coding.Spread;
import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which pod runs each job, and which stores each table that no job reads. */
final class Postings {
  private Postings() {}

  /** The pod of each job, by the leader's own rule. The pods are still empty, and all alike. */
  static Map<String, Integer> spread(
      Workload workload, List<PodNight> pods, double linkBytesPerSecond) {
    Map<Integer, Spread.Pod> idle = new TreeMap<>();
    pods.forEach(night -> idle.put(night.pod.id, new Spread.Pod(night.pod.cores, 0)));
    List<Integer> anyPod = List.copyOf(idle.keySet());
    PodNight sample = pods.get(0);
    return Spread.of(
        workload.jobs().stream()
            .map(
                job ->
                    new Spread.Job(
                        job.name(),
                        sample.costOf(job).cpuSeconds(),
                        linkSeconds(sample, job, linkBytesPerSecond),
                        anyPod))
            .toList(),
        idle);
  }

  private static Map<String, Double> linkSeconds(
      PodNight night, Job job, double linkBytesPerSecond) {
    Map<String, Double> seconds = new HashMap<>();
    for (Stage stage : job.stages()) {
      Cost cost = night.costs.shuffle(night.pod.stage(job, stage));
      seconds.put(stage.id(), cost.linkBytes() / linkBytesPerSecond);
    }
    return seconds;
  }

  /** The largest first, each in the pod that stores least. */
  static void storeUnread(Workload workload, List<PodNight> pods) {
    workload.tableBytes().keySet().stream()
        .filter(table -> pods.stream().noneMatch(night -> night.tables.contains(table)))
        .sorted(comparingDouble(table -> -workload.tableBytes().get(table)))
        .forEach(
            unread ->
                Collections.min(pods, comparingDouble(Postings::storedPerCore)).tables.add(unread));
  }

  private static double storedPerCore(PodNight night) {
    return night.storedBytes() / night.pod.cores;
  }
}
