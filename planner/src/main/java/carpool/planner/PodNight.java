package carpool.planner;

import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The jobs and tables that one pod has been given so far. */
final class PodNight {
  final PodModel pod;
  final PodCosts costs;
  final List<Job> jobs = new ArrayList<>();
  final Set<String> tables = new TreeSet<>();
  private final Map<String, StageModel> stagesById = new LinkedHashMap<>();
  private Cost cost = Cost.NONE;

  PodNight(PodModel pod) {
    this.pod = pod;
    this.costs = new PodCosts(pod);
  }

  /** What the job would add: the stages that are here already cost nothing. */
  Cost costOf(Job job) {
    return job.stages().stream()
        .filter(stage -> !stagesById.containsKey(stage.id()))
        .map(stage -> costs.shuffle(pod.stage(job, stage)))
        .reduce(costs.reduceAndWrite(job), Cost::plus);
  }

  void add(Job job) {
    cost = cost.plus(costOf(job));
    jobs.add(job);
    job.allTables().forEach(tables::add);
    job.stages().forEach(stage -> stagesById.putIfAbsent(stage.id(), pod.stage(job, stage)));
  }

  Cost cost() {
    return cost;
  }

  /** All the copies of its tables. */
  double storedBytes() {
    return tables.stream()
        .map(pod::stored)
        .mapToDouble(table -> (double) table.bytes * table.layout.r())
        .sum();
  }

  Collection<StageModel> stages() {
    return stagesById.values();
  }

  /** The worst jobs to run together: each adds the most bytes that those before it don't share. */
  List<Job> heaviest(int jobsAtOnce) {
    List<Job> left = new ArrayList<>(jobs);
    List<Job> heaviest = new ArrayList<>();
    Set<String> running = new HashSet<>();
    while (heaviest.size() < jobsAtOnce && !left.isEmpty()) {
      Job next =
          Collections.max(left, Comparator.comparingDouble(job -> bytesBeyond(job, running)));
      left.remove(next);
      heaviest.add(next);
      next.stages().forEach(stage -> running.add(stage.id()));
    }
    return heaviest;
  }

  /** The stages of these jobs, with those that they share listed once. */
  List<StageModel> stagesOf(List<Job> some) {
    return some.stream()
        .flatMap(job -> job.stages().stream())
        .map(Stage::id)
        .distinct()
        .map(stagesById::get)
        .toList();
  }

  private static double bytesBeyond(Job job, Set<String> running) {
    return job.stages().stream()
        .filter(stage -> !running.contains(stage.id()))
        .mapToDouble(Stage::bytes)
        .sum();
  }
}
