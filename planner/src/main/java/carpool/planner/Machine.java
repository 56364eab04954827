package carpool.planner;

/**
 * A node as the planner sees it.
 *
 * @param host its failure domain
 */
public record Machine(
    String nodeClass, String host, int cores, long memoryBytes, long diskBytes, Speeds speeds) {
  public Machine(String nodeClass, String host, int cores, long memoryBytes, long diskBytes) {
    this(nodeClass, host, cores, memoryBytes, diskBytes, Speeds.UNLIMITED);
  }

  public Machine withSpeeds(Speeds known) {
    return new Machine(nodeClass, host, cores, memoryBytes, diskBytes, known);
  }
}
