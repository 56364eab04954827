package carpool.coding;

/** The ways to form batches. They share one coder. */
public enum Family {
  /** A batch for every r nodes and a group for every r+1. Gain r. */
  COMPLETE,
  /** A batch, like a group, takes one node from each of r lanes. Gain r-1, far fewer batches. */
  GRID,
  /**
   * The complete code at r=2 over {@link Pair pairs} of nodes, so a batch has four holders and a
   * group is three pairs. Gain 2, and both partners can decode the same frames.
   */
  MIRRORED
}
