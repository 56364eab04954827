package carpool.dashboard;

import java.util.Map;

/**
 * What only a pod's driver knows.
 *
 * @param troubles by node, in a few words, for those that hold the pod back
 * @param efforts by job, a guess at how much work it is, in any one unit
 * @param progress by unfinished job, the part of its work that is done
 */
public record DriverView(
    Map<Integer, String> troubles, Map<String, Double> efforts, Map<String, Double> progress) {
  static final DriverView UNKNOWN = new DriverView(Map.of(), Map.of(), Map.of());
}
