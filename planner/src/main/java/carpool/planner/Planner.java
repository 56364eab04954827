package carpool.planner;

import static java.util.Comparator.comparingDouble;

import carpool.coding.Family;
import carpool.coding.Pods;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Chooses the pods, the copies and the coding for a night. */
public final class Planner {
  /** Makespans this close are equal as far as the model can tell. Fewer bytes then win. */
  private static final double TIE = 1.02;

  /**
   * Of two that give the same plan, the earlier is kept. With {@code auto} a driver weighs each
   * stage by itself, whichever resource the night waits for, so a lower r is also tried by force.
   */
  private static final List<Setting> SETTINGS =
      List.of(
          new Setting(Setting.MIN_COPIES, Setting.AUTO),
          new Setting(3, Setting.AUTO),
          new Setting(Setting.MAX_COPIES, Setting.AUTO),
          new Setting(Setting.MAX_COPIES, Family.MIRRORED, Setting.AUTO),
          new Setting(Setting.MAX_COPIES, Family.GRID, Setting.AUTO),
          new Setting(Setting.MIN_COPIES, 1),
          new Setting(Setting.MAX_COPIES, Family.MIRRORED, 1),
          new Setting(Setting.MIN_COPIES, 2),
          new Setting(Setting.MAX_COPIES, Family.MIRRORED, 2));

  private Planner() {}

  /** From one pod to pods of the usual size, in steps of about an eighth. */
  public static List<Integer> podCounts(int nodes) {
    int most = Pods.usualCount(nodes);
    IntStream fewer = IntStream.iterate(1, pods -> pods < most, pods -> pods + 1 + pods / 8);
    return IntStream.concat(fewer, IntStream.of(most)).boxed().toList();
  }

  /**
   * Every distinct plan, the best first: those that run as they stand, then those that only this
   * implementation's limits rule out, each by makespan; last those that the machines cannot hold,
   * the nearest first. So if the first does not {@link Plan#fitsMachines fit}, nothing does.
   *
   * @param divisions each gives the pod of each node
   */
  public static List<Plan> rank(Hardware hardware, Workload workload, List<int[]> divisions) {
    boolean multicast = hardware.network().multicast();
    return rank(
        hardware,
        workload,
        divisions,
        SETTINGS.stream().filter(it -> multicast || it.coding() <= 1).toList());
  }

  /** The same, among only these settings. */
  public static List<Plan> rank(
      Hardware hardware, Workload workload, List<int[]> divisions, List<Setting> settings) {
    Calibration calibration = Calibration.fitted();
    List<Plan> plans = new ArrayList<>();
    for (int[] podOf : divisions) {
      // Where a pod is too large or too small for more copies, asking for them changes nothing.
      Set<List<Object>> seen = new HashSet<>();
      for (Setting setting : settings) {
        Plan plan = Forecast.of(hardware, workload, podOf, setting, calibration);
        if (seen.add(List.of(plan.tables(), plan.classes()))) {
          plans.add(plan);
        }
      }
    }
    plans.sort(Comparator.comparingInt(Planner::standing).thenComparingDouble(Planner::score));
    if (plans.get(0).fitsMachines()) {
      Plan best = leanestOfTheFastest(plans);
      plans.remove(best);
      plans.add(0, best);
    }
    return plans;
  }

  private static Plan leanestOfTheFastest(List<Plan> sorted) {
    Plan fastest = sorted.get(0);
    List<Plan> tied =
        sorted.stream()
            .filter(
                plan -> standing(plan) == standing(fastest) && score(plan) <= TIE * score(fastest))
            .toList();
    return Collections.min(tied, comparingDouble(plan -> plan.night().linkBytes()));
  }

  private static int standing(Plan plan) {
    return plan.runsAsItStands() ? 0 : plan.fitsMachines() ? 1 : plan.night() != null ? 2 : 3;
  }

  /** The longest task is the same in every plan, so it does not decide between them. */
  private static double score(Plan plan) {
    return plan.fitsMachines()
        ? plan.night().secondsWithoutSkew()
        : plan.excesses().stream()
            .filter(excess -> excess.limit().isFundamental())
            .mapToDouble(Excess::ratio)
            .max()
            .orElseThrow();
  }
}
