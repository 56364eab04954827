package carpool.planner;

/**
 * A limit that a plan would exceed.
 *
 * @param subject the class of node, table or job that exceeds it most
 */
public record Excess(Limit limit, String subject, long needed, long allowed) {
  public enum Limit {
    /** In bytes, of a class of node. */
    DISK,
    /** In bytes, of a class of node. */
    MEMORY,
    /** A pod has more nodes than any code can have. */
    POD_NODES,
    /** In bytes, on the class of node that runs the driver. */
    DRIVER_HEAP,
    /** In bytes, on a class of node. A daemon knows every chunk, and each piece that it has. */
    DAEMON_HEAP,
    /** In bytes: a hot key makes one partition of a job larger than the smallest disk. */
    PARTITION;

    /** Whether it is the machines' or the codes' own. The others are this implementation's. */
    public boolean isFundamental() {
      return this == DISK || this == MEMORY || this == POD_NODES;
    }
  }

  double ratio() {
    return (double) needed / allowed;
  }
}
