package carpool.dashboard;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What only a pod's driver knows.
 *
 * @param troubles by node, in a few words, for those that hold the pod back
 * @param efforts by job, a guess at how much work it is, in any one unit
 * @param progress by unfinished job, the part of its work that is done
 * @param stagesDone by unfinished program or recursive query, with a fraction for those that are
 *     under way
 * @param drained the nodes that get no new tasks, and have none left
 * @param runningPrograms the nodes other than the driver's on which a program runs
 */
public record DriverView(
    Map<Integer, String> troubles,
    Map<String, Double> efforts,
    Map<String, Double> progress,
    Map<String, Double> stagesDone,
    List<Integer> drained,
    List<Integer> runningPrograms) {
  static final DriverView UNKNOWN =
      new DriverView(Map.of(), Map.of(), Map.of(), Map.of(), List.of(), List.of());

  /** Of two pods together. */
  DriverView plus(DriverView other) {
    return new DriverView(
        union(troubles, other.troubles),
        union(efforts, other.efforts),
        union(progress, other.progress),
        union(stagesDone, other.stagesDone),
        Stream.concat(drained.stream(), other.drained.stream()).toList(),
        Stream.concat(runningPrograms.stream(), other.runningPrograms.stream()).toList());
  }

  private static <K, V> Map<K, V> union(Map<K, V> some, Map<K, V> others) {
    Map<K, V> all = new HashMap<>(some);
    all.putAll(others);
    return all;
  }
}
