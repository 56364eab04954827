package carpool.metadata.membership;

import java.util.Map;

/**
 * What a pod's driver knows of its nodes and ZooKeeper does not. It outlasts the driver, for the
 * next one to read.
 *
 * @param epoch of the driver that wrote it
 * @param ailments by node, for those that are live but cannot do their part
 * @param handovers how many drivers in a row have given up their place because of the network
 */
public record HealthReport(long epoch, Map<Integer, Ailment> ailments, int handovers) {
  public static final HealthReport NONE = new HealthReport(0, Map.of(), 0);

  public enum Ailment {
    /** Full-size packets do not pass between it and the driver, or many of its peers. */
    UNREACHABLE,
    /** It ran the driver, which gave up its place because it could not reach the pod. */
    CUT_OFF,
    /** Its network is much slower than its peers'. */
    SLOW,
    /** Its daemon answers, but its executor does not. */
    EXECUTOR_SILENT,
    /** The driver has dropped its executor, and asks its daemon to start another. */
    EXECUTOR_DROPPED
  }
}
