package carpool.planner;

import carpool.coding.PartnerSides;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToDoubleFunction;

/**
 * Which partners a driver would give each stage that runs on only one of each pair. That depends on
 * the order in which the stages start, so the model takes the mean of many orders.
 */
final class SideModel {
  private static final int ORDERS = 64;

  /** For each order, the side of each stage by its id. */
  private final List<Map<String, Integer>> outcomes = new ArrayList<>();

  /**
   * @param diskBytes of a stage and its readers, by its id
   * @param firstNight has the sides that keep the stages' runs, or is null if this is that night
   */
  SideModel(List<Workload.Stage> stages, ToDoubleFunction<String> diskBytes, SideModel firstNight) {
    Random random = new Random(0);
    List<Workload.Stage> inOrder = new ArrayList<>(stages);
    for (int order = 0; order < ORDERS; order++) {
      Collections.shuffle(inOrder, random);
      PartnerSides work = new PartnerSides();
      Map<String, Integer> sides = new HashMap<>();
      for (Workload.Stage stage : inOrder) {
        int side = stage.isJoined() ? 0 : work.lighter(random.nextInt(2));
        if (firstNight != null && stage.isKept()) {
          side = firstNight.outcomes.get(order).get(stage.id());
        }
        work.add(side, Math.round(diskBytes.applyAsDouble(stage.id())));
        sides.put(stage.id(), side);
      }
      outcomes.add(sides);
    }
  }

  /** By how much the sides typically differ, if each stage brings its side this amount. */
  double imbalance(ToDoubleFunction<String> amount) {
    double sum = 0;
    for (Map<String, Integer> sides : outcomes) {
      sum +=
          Math.abs(
              sides.entrySet().stream()
                  .mapToDouble(it -> (2 * it.getValue() - 1) * amount.applyAsDouble(it.getKey()))
                  .sum());
    }
    return sum / ORDERS;
  }
}
