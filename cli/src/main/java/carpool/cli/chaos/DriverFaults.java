package carpool.cli.chaos;

import carpool.pool.NodeSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * The faults that can cost a program its driver or its own process, which runs on the same node.
 */
final class DriverFaults {
  /** A program stops itself when its node is cut off, and cannot go on without scratch space. */
  private static final Set<Kind> ENDING_A_PROGRAM =
      Set.of(Kind.KILL, Kind.PAUSE, Kind.PARTITION, Kind.ONE_WAY, Kind.FULL_DISK);

  /** Tells whether the faults since it was made explain why a pod has lost a program. */
  interface Watch {
    boolean explainsLoss(int pod, boolean hasNewEpoch);
  }

  private final Map<Integer, Spell> driverAtRisk;
  private final Map<Integer, Spell> programStruck;

  DriverFaults(List<Integer> pods) {
    driverAtRisk = pods.stream().collect(Collectors.toMap(pod -> pod, pod -> new Spell()));
    programStruck = pods.stream().collect(Collectors.toMap(pod -> pod, pod -> new Spell()));
  }

  /**
   * The spells that last from this blow until the pool has healed.
   *
   * @param nodes the victim's, which are none for a client or a crew
   * @param leaders the ids of the nodes that run a driver
   */
  List<Spell> spellsOf(Blow blow, List<NodeSpec> nodes, Set<Integer> leaders) {
    Role role = blow.role();
    if (blow.isMild() || role == Role.EXECUTOR) {
      return List.of();
    }
    List<Spell> spells = new ArrayList<>();
    // A crew has every pod's driver, and any driver may lose its session with a ZooKeeper server.
    if (role == Role.DRIVER && nodes.isEmpty()
        || role == Role.KEEPER
        || role == Role.KEEPER_LEADER
        || role == Role.RACK) {
      spells.addAll(driverAtRisk.values());
    }
    for (NodeSpec node : nodes) {
      if (leaders.contains(node.id())) {
        spells.add(driverAtRisk.get(node.pod()));
        if ((role.isNode() || role.isSeveralNodes()) && ENDING_A_PROGRAM.contains(blow.kind())) {
          spells.add(programStruck.get(node.pod()));
        }
      }
    }
    return spells;
  }

  Watch watch() {
    Map<Integer, BooleanSupplier> wasAtRisk = watch(driverAtRisk);
    Map<Integer, BooleanSupplier> wasStruck = watch(programStruck);
    return (pod, hasNewEpoch) ->
        wasAtRisk.containsKey(pod)
            && (hasNewEpoch && wasAtRisk.get(pod).getAsBoolean()
                || wasStruck.get(pod).getAsBoolean());
  }

  private static Map<Integer, BooleanSupplier> watch(Map<Integer, Spell> spells) {
    Map<Integer, BooleanSupplier> watches = new HashMap<>();
    spells.forEach((pod, spell) -> watches.put(pod, spell.watch()));
    return watches;
  }
}
