package carpool.metadata.metrics;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * What one fault cost one job.
 *
 * @param node the name of the node that it struck, or null
 * @param reason a few words on what went wrong, or null
 * @param seconds from the fault until the job had made up for it. Other work may have gone on
 *     meanwhile, so the job ended at most this much later for it.
 * @param repeated how many inputs of tasks, which are chunks or partitions, were run again
 * @param repeatedMaps those of them that were mapped again, not counting speculative copies
 * @param lostTaskSeconds for how long tasks had run whose work was lost, together
 * @param keptParts the output files of a lost driver's tasks that were not written again
 */
public record FaultCost(
    Kind kind,
    String node,
    String reason,
    double seconds,
    long repeated,
    long repeatedMaps,
    double lostTaskSeconds,
    long keptParts) {
  /** A record must stay small, even if a rack of 150 nodes is lost. */
  private static final int MAX_ENTRIES = 20;

  public enum Kind {
    /** A node was lost, was excluded, or failed or delayed some tasks. */
    NODE,
    /** The job's driver was lost. Nobody knows how many tasks were running then. */
    DRIVER,
    /** The job started again from its beginning, perhaps in another pod. */
    RESTART,
    /** Its output was lost, and made again. */
    OUTPUT
  }

  /** In order. Beyond a limit, faults are added up in one entry for each kind. */
  public static List<FaultCost> joined(List<FaultCost> earlier, List<FaultCost> later) {
    List<FaultCost> all = new ArrayList<>(earlier);
    for (FaultCost fault : later) {
      int last = all.stream().map(FaultCost::kind).toList().lastIndexOf(fault.kind);
      if (last < 0 || all.size() < MAX_ENTRIES && !fault.isSameLostDriverAs(all.get(last))) {
        all.add(fault);
      } else {
        all.set(last, all.get(last).plus(fault));
      }
    }
    return List.copyOf(all);
  }

  /** A lost driver is recorded as the job restarts, and the parts that it left as the job ends. */
  private boolean isSameLostDriverAs(FaultCost other) {
    return kind == Kind.DRIVER && reason.equals(other.reason);
  }

  public FaultCost withReason(UnaryOperator<String> change) {
    String changed = reason == null ? null : change.apply(reason);
    return new FaultCost(
        kind, node, changed, seconds, repeated, repeatedMaps, lostTaskSeconds, keptParts);
  }

  /** For faults that may have overlapped, so the longer time stands for both. */
  public FaultCost plus(FaultCost other) {
    return new FaultCost(
        kind,
        Objects.equals(node, other.node) ? node : "several nodes",
        Objects.equals(node, other.node) && reason != null ? reason : other.reason,
        Math.max(seconds, other.seconds),
        repeated + other.repeated,
        repeatedMaps + other.repeatedMaps,
        lostTaskSeconds + other.lostTaskSeconds,
        keptParts + other.keptParts);
  }
}
