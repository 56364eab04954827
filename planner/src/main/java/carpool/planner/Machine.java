package carpool.planner;

/**
 * A node as the planner sees it.
 *
 * @param host its failure domain
 */
public record Machine(String nodeClass, String host, int cores, long memoryBytes, long diskBytes) {}
