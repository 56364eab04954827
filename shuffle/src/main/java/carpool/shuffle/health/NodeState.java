package carpool.shuffle.health;

/**
 * The driver's verdict on whether a daemon lives. Only {@link Reachability} gives it, and any state
 * may follow any other. journal/node-states.md lists what each allows.
 */
enum NodeState {
  /** It answers the driver's pings in time. */
  SOUND,

  /**
   * Its ping is late, but the driver or a peer still gets bytes from it. It keeps its tasks, its
   * outputs and its partitions, and is only given no task of another node's.
   */
  SUSPECT,

  /**
   * It refuses connections, is cut off from its peers, has sent nobody a byte since its ping fell
   * due, or has been a suspect for too long. Others do its work, whatever that costs in bytes.
   */
  GONE
}
