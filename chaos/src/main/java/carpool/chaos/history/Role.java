package carpool.chaos.history;

/**
 * Whom a fault strikes: the first four are single processes, the next four whole nodes, and the
 * rest several nodes at once.
 */
public enum Role {
  CLIENT,
  DRIVER,
  EXECUTOR,
  DAEMON,
  /** A node with no office. */
  WORKER,
  /** A pod's elected node, which runs its driver. */
  LEADER,
  /** A node whose ZooKeeper member follows. */
  KEEPER,
  KEEPER_LEADER,
  /** All nodes of a pod, if ZooKeeper keeps its quorum without them. */
  POD,
  /** The same, of the pod whose driver hands jobs to the others. */
  LEADING_POD,
  /** All nodes of a rack, in a pool of three racks or more. */
  RACK,
  /** Both partners of a pair, if ZooKeeper keeps its quorum without them. */
  PAIR;

  public boolean isNode() {
    return compareTo(WORKER) >= 0 && !isSeveralNodes();
  }

  public boolean isPod() {
    return this == POD || this == LEADING_POD;
  }

  public boolean isSeveralNodes() {
    return compareTo(POD) >= 0;
  }
}
