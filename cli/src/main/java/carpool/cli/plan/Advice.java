package carpool.cli.plan;

import static java.util.Comparator.comparingDouble;

import carpool.cli.text.Units;
import carpool.metadata.common.Json;
import carpool.planner.Excess;
import carpool.planner.Plan;
import carpool.planner.Resource;
import carpool.planner.Setting;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The planner's choice, its runners-up, and why they lost.
 *
 * @param ranked the best first
 */
public record Advice(List<Plan> ranked, double windowSeconds) {
  private static final int NEXT_BEST = 3;

  /** If it does not fit the machines, nothing does, and it is the one that comes nearest. */
  public Plan best() {
    return ranked.get(0);
  }

  public boolean meetsWindow() {
    return best().fitsMachines() && best().night().seconds() <= windowSeconds;
  }

  /** The next best, then the best with each other setting, in one pod, and in the most pods. */
  List<Plan> runnersUp() {
    int mostPods = ranked.stream().mapToInt(plan -> plan.pods().size()).max().orElseThrow();
    Set<Setting> settings = new HashSet<>(Set.of(best().setting()));
    Set<Integer> extremes = new HashSet<>(List.of(1, mostPods));
    extremes.remove(best().pods().size());
    List<Plan> others = ranked.subList(1, ranked.size());
    return others.stream()
        .filter(
            plan ->
                settings.add(plan.setting())
                    | extremes.remove(plan.pods().size())
                    | others.indexOf(plan) < NEXT_BEST)
        .toList();
  }

  String whyLost(Plan plan) {
    if (!plan.fitsMachines() || best().runsAsItStands() && !plan.runsAsItStands()) {
      return explain(plan.excesses().get(0));
    }
    Plan.Night won = best().night();
    Plan.Night lost = plan.night();
    double slower = lost.secondsWithoutSkew() / won.secondsWithoutSkew() - 1;
    if (slower < 0.005) {
      return lost.linkBytes() > won.linkBytes()
          ? "as fast, but sends %s more".formatted(Units.bytes(lost.linkBytes() - won.linkBytes()))
          : "no better";
    }
    Resource worst =
        Collections.max(
            List.of(Resource.values()),
            comparingDouble(resource -> lost.busySeconds(resource) - won.busySeconds(resource)));
    return "%s slower: %s %s %s"
        .formatted(
            Units.percent(slower),
            name(worst),
            worst == Resource.LINK ? "needs" : "need",
            Units.duration(lost.busySeconds(worst)));
  }

  static String name(Resource resource) {
    return switch (resource) {
      case LINK -> "the link";
      case CARDS -> "the busiest network cards";
      case CORES -> "the busiest cores";
      case DISKS -> "the busiest disks";
    };
  }

  static String explain(Excess excess) {
    String subject = excess.subject();
    String bytes = Units.bytes(excess.needed());
    String room = Units.bytes(excess.allowed());
    String count = Units.count(excess.needed());
    String most = Units.count(excess.allowed());
    return switch (excess.limit()) {
      case DISK -> "a %s node would need %s of disk, and has %s".formatted(subject, bytes, room);
      case MEMORY ->
          "a %s node would need %s of memory, and has %s".formatted(subject, bytes, room);
      case POD_NODES ->
          "no code has few enough batches for a pod of %s nodes (%s at most)"
              .formatted(count, most);
      case DRIVER_HEAP ->
          "the driver, which tracks each chunk of each running stage, would need a heap of %s; on a %s node it has %s"
              .formatted(bytes, subject, room);
      case PARTITION ->
          "a hot key of job %s makes one partition of %s, and the smallest disk has %s"
              .formatted(subject, bytes, room);
      case DAEMON_HEAP ->
          "the lists of chunks and of their pieces would take %s of a daemon's heap; on a %s node it has %s"
              .formatted(bytes, subject, room);
    };
  }

  static String explainAll(Plan plan) {
    return plan.excesses().stream()
        .map(excess -> "  - " + explain(excess) + "\n")
        .collect(Collectors.joining());
  }

  public String toJson() {
    ObjectMapper mapper =
        Json.MAPPER.copy().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    ObjectNode json = mapper.createObjectNode();
    json.put("fits_machines", best().fitsMachines())
        .put("runs_as_it_stands", best().runsAsItStands())
        .put("meets_window", meetsWindow())
        .put("window_seconds", windowSeconds)
        .put("bottleneck", best().night() == null ? null : best().night().bottleneck().name())
        .set("plan", mapper.valueToTree(best()));
    ArrayNode others = json.putArray("runners_up");
    for (Plan plan : runnersUp()) {
      ObjectNode other =
          others.addObject().put("pods", plan.pods().size()).put("why_it_lost", whyLost(plan));
      other.set("setting", mapper.valueToTree(plan.setting()));
      other.set("night", mapper.valueToTree(plan.night()));
    }
    return Json.pretty(json) + "\n";
  }
}
