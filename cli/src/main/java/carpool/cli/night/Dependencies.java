package carpool.cli.night;

import carpool.metadata.common.UserError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** Who needs whose output in a night. Making one checks that all can be had. */
final class Dependencies {
  private final Map<String, JobOrder> jobs;
  private final Map<String, JobOrder> ordered = new LinkedHashMap<>();

  Dependencies(Map<String, JobOrder> jobs) {
    this.jobs = jobs;
    jobs.keySet().forEach(job -> visit(job, new ArrayList<>()));
  }

  /** Each after those that it needs. */
  List<JobOrder> inOrder() {
    return List.copyOf(ordered.values());
  }

  /** A job is at least as urgent as any that waits for it. Those of priority 0 are left out. */
  Map<String, Integer> priorities(Map<String, Integer> given) {
    Map<String, Integer> priorities = new HashMap<>();
    List<String> lastFirst = new ArrayList<>(ordered.keySet());
    Collections.reverse(lastFirst);
    for (String job : lastFirst) {
      int priority = priorities.merge(job, given.getOrDefault(job, 0), Math::max);
      needsOf(job).forEach(needed -> priorities.merge(needed, priority, Math::max));
    }
    priorities.values().removeIf(priority -> priority == 0);
    return priorities;
  }

  private void visit(String job, List<String> path) {
    if (path.contains(job)) {
      List<String> cycle = path.subList(path.indexOf(job), path.size());
      throw new UserError(
          "%s needs %s, so it could never start.".formatted(String.join(" needs ", cycle), job));
    }
    if (ordered.containsKey(job)) {
      return;
    }
    path.add(job);
    for (String needed : needsOf(job)) {
      if (!jobs.containsKey(needed)) {
        throw new UserError(
            "%s needs %s, which is not a job of this night. Add it: if nothing changed, it is not run again."
                .formatted(job, needed));
      }
      visit(needed, path);
    }
    path.remove(job);
    ordered.put(job, jobs.get(job));
  }

  private TreeSet<String> needsOf(String job) {
    return new TreeSet<>(jobs.get(job).job().needs().values());
  }
}
