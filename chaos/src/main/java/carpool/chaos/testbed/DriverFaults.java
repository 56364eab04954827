package carpool.chaos.testbed;

import carpool.chaos.history.Kind;
import carpool.chaos.history.PlannedFault;
import carpool.chaos.history.Role;
import carpool.metadata.spec.NodeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The faults that can cost a program its process. One that strikes only its driver cannot.
 * Thread-safe.
 */
public final class DriverFaults {
  /** A program stops itself when its node is cut off, and cannot go on without scratch space. */
  private static final Set<Kind> ENDING_A_PROGRAM =
      Set.of(
          Kind.KILL, Kind.PAUSE, Kind.PARTITION, Kind.ONE_WAY, Kind.FULL_DISK, Kind.READ_ONLY_DISK);

  /**
   * What has been observed since one try of a program began.
   *
   * @param node where the try ran, which is negative for a crew
   * @param lostDriver whether the driver that started it has been replaced
   * @param lostSession whether that node has lost its ZooKeeper session
   */
  public record Loss(int node, boolean lostDriver, boolean lostSession) {}

  private record Fault(PlannedFault blow, Set<Integer> nodes, Spell untilHealed) {
    boolean explains(Loss loss) {
      Role role = blow.role();
      if (blow.isMild() || role == Role.EXECUTOR || role == Role.DRIVER) {
        return false;
      }
      if (nodes.contains(loss.node)) {
        return loss.lostDriver || loss.lostSession || ENDING_A_PROGRAM.contains(blow.kind());
      }
      // A node whose session expires with its ZooKeeper server may be out of touch for too long.
      boolean takesAKeeper = role == Role.KEEPER || role == Role.KEEPER_LEADER || role == Role.RACK;
      return takesAKeeper && loss.lostSession && loss.lostDriver;
    }
  }

  private final List<Fault> faults = new ArrayList<>();

  /**
   * Records a blow that is about to strike.
   *
   * @param nodes the victim's, which are none for a client or a crew
   * @return the spell that the caller begins now, and ends when the pool has healed
   */
  public synchronized Spell record(PlannedFault blow, List<NodeSpec> nodes) {
    Set<Integer> ids = nodes.stream().map(NodeSpec::id).collect(Collectors.toSet());
    Fault fault = new Fault(blow, ids, new Spell());
    faults.add(fault);
    return fault.untilHealed;
  }

  /** Tells, when it is asked, whether a fault that has not healed by now explains a loss. */
  public synchronized Predicate<Loss> watch() {
    Set<Fault> healed =
        faults.stream().filter(fault -> fault.untilHealed.isOver()).collect(Collectors.toSet());
    return loss -> all().stream().anyMatch(it -> !healed.contains(it) && it.explains(loss));
  }

  private synchronized List<Fault> all() {
    return List.copyOf(faults);
  }
}
