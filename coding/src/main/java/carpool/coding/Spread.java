package carpool.coding;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which pod runs which job. Jobs that share a shuffle in one pod send it once, and jobs in
 * different pods use more cores. So they stay together as long as the link is what the night waits
 * for, and no longer.
 */
public final class Spread {
  /** Each try lets a pod take this much more work than the last. */
  private static final double STEP = 1.25;

  /**
   * @param coreSeconds what it costs by itself
   * @param linkSeconds for how long each of its shuffles would fill the link, by the shuffle's id
   * @param pods where it may run: at least one
   */
  public record Job(
      String name, double coreSeconds, Map<String, Double> linkSeconds, List<Integer> pods) {}

  /**
   * @param coreSeconds the work that it has already
   */
  public record Pod(int cores, double coreSeconds) {}

  private final Map<Integer, Pod> pods;
  private final Map<Integer, Double> coreSeconds = new HashMap<>();
  private final Map<Integer, Set<String>> shuffles = new HashMap<>();
  private final Map<String, Integer> podOfJob = new LinkedHashMap<>();
  private double linkSeconds;

  /** The pod of each job, by its name. */
  public static Map<String, Integer> of(List<Job> jobs, Map<Integer, Pod> pods) {
    List<Job> ordered = sharersTogether(jobs);
    Spread best = new Spread(ordered, pods, Double.POSITIVE_INFINITY);
    double leastSeconds = best.busiestSeconds() / pods.size() / STEP;
    for (double most = best.busiestSeconds() / STEP; most > leastSeconds; most /= STEP) {
      Spread wider = new Spread(ordered, pods, most);
      best = wider.seconds() < best.seconds() ? wider : best;
    }
    return best.podOfJob;
  }

  private Spread(List<Job> jobs, Map<Integer, Pod> pods, double mostSecondsForAPod) {
    this.pods = pods;
    pods.forEach(
        (id, pod) -> {
          coreSeconds.put(id, pod.coreSeconds);
          shuffles.put(id, new HashSet<>());
        });
    jobs.forEach(job -> place(job, mostSecondsForAPod));
  }

  private void place(Job job, double mostSecondsForAPod) {
    Comparator<Integer> bySaving =
        Comparator.comparingDouble(
            pod -> secondsWith(job, pod) > mostSecondsForAPod ? 0 : -saved(job, shuffles.get(pod)));
    int pod =
        job.pods.stream()
            .min(bySaving.thenComparingDouble(other -> secondsWith(job, other)))
            .orElseThrow();
    linkSeconds += saved(job, job.linkSeconds.keySet()) - saved(job, shuffles.get(pod));
    shuffles.get(pod).addAll(job.linkSeconds.keySet());
    coreSeconds.merge(pod, job.coreSeconds, Double::sum);
    podOfJob.put(job.name, pod);
  }

  private double secondsWith(Job job, int pod) {
    return (coreSeconds.get(pod) + job.coreSeconds) / pods.get(pod).cores;
  }

  private double busiestSeconds() {
    return podOfJob.values().stream()
        .mapToDouble(pod -> coreSeconds.get(pod) / pods.get(pod).cores)
        .max()
        .orElse(0);
  }

  private double seconds() {
    return Math.max(linkSeconds, busiestSeconds());
  }

  /** The link's time that the job is spared where these shuffles run anyway. */
  private static double saved(Job job, Set<String> running) {
    return job.linkSeconds.entrySet().stream()
        .filter(shuffle -> running.contains(shuffle.getKey()))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** The heaviest job, then all that are linked to it by shared shuffles, and so on. */
  private static List<Job> sharersTogether(List<Job> jobs) {
    Map<String, Job> ordered = new LinkedHashMap<>();
    Set<String> seen = new HashSet<>();
    Comparator<Job> nextFirst =
        Comparator.comparingDouble((Job job) -> saved(job, seen))
            .thenComparingDouble(Job::coreSeconds);
    while (ordered.size() < jobs.size()) {
      Job next =
          jobs.stream().filter(job -> !ordered.containsKey(job.name)).max(nextFirst).orElseThrow();
      ordered.put(next.name, next);
      seen.addAll(next.linkSeconds.keySet());
    }
    return List.copyOf(ordered.values());
  }
}
