package carpool.link.udp;

import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Runs a {@link SimulatedFabric} for each argument, such as {@code lossRate=0.05,seed=2}. The names
 * are the fields of {@link SimulatedFabric.Conditions}, and {@code seed}, {@code seconds} of
 * payload and a {@code limit} in seconds.
 */
final class FabricBench {
  public static void main(String[] args) {
    Arrays.stream(args).parallel().map(FabricBench::run).forEachOrdered(System.out::println);
  }

  private static String run(String settings) {
    SimulatedFabric.Conditions conditions = new SimulatedFabric.Conditions();
    Map<String, Double> run = new HashMap<>(Map.of("seed", 1.0, "seconds", 1.0, "limit", 60.0));
    for (String setting : settings.split(",")) {
      String name = setting.split("=")[0];
      double value = Double.parseDouble(setting.split("=")[1]);
      if (run.replace(name, value) == null) {
        set(conditions, name, value);
      }
    }
    SimulatedFabric.Outcome outcome =
        new SimulatedFabric(conditions, run.get("seed").longValue())
            .runStage(run.get("seconds"), run.get("limit"));
    return String.format(
        "%5.1f%% of what is free, cost %.3f, %.4f%% missed, others have %4.1f%% of the link: %s",
        100 * outcome.goodputGbit() / conditions.freeGbit(),
        outcome.cost(),
        100 * outcome.missedShare(),
        100 * outcome.foreignGbit() / conditions.linkGbit,
        settings);
  }

  private static void set(SimulatedFabric.Conditions conditions, String name, double value) {
    try {
      Field field = SimulatedFabric.Conditions.class.getDeclaredField(name);
      if (field.getType() == int.class) {
        field.setInt(conditions, (int) value);
      } else {
        field.setDouble(conditions, value);
      }
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("There is no setting " + name, e);
    }
  }
}
