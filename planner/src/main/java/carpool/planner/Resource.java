package carpool.planner;

/** What a night can wait for. */
public enum Resource {
  /** The link that all nodes share. */
  LINK,
  /** A node's own network card, in the direction in which it is busier. */
  CARDS,
  CORES,
  DISKS
}
