package carpool.dashboard;

import java.util.Map;

/**
 * What only a pod's driver knows.
 *
 * @param troubles by node, in a few words, for those that hold the pod back
 * @param progress by unfinished job, the part of its work that is done
 */
public record DriverView(Map<Integer, String> troubles, Map<String, Double> progress) {
  static final DriverView UNKNOWN = new DriverView(Map.of(), Map.of());
}
