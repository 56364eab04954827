package carpool.cli.chaos;

/** Whom a fault strikes: the first four are single processes, and the rest whole nodes. */
public enum Role {
  CLIENT,
  DRIVER,
  EXECUTOR,
  DAEMON,
  /** A node with no office. */
  WORKER,
  /** The elected node, which runs the driver. */
  LEADER,
  /** A node whose ZooKeeper member follows. */
  KEEPER,
  KEEPER_LEADER;

  boolean isNode() {
    return compareTo(WORKER) >= 0;
  }
}
