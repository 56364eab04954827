package carpool.coding;

/** The two ways to form batches. They share one coder. */
public enum Family {
  /** A batch for every r nodes and a group for every r+1. Gain r. */
  COMPLETE,
  /** A batch, like a group, takes one node from each of r lanes. Gain r-1, far fewer batches. */
  GRID
}
