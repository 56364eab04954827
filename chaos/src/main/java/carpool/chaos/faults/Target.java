package carpool.chaos.faults;

import carpool.chaos.history.Phase;
import java.util.Set;

/** The work that a fault is meant to meet. */
interface Target {
  /** Returns when it is time to strike, with the phases that the fault will meet. */
  Set<Phase> await(Phase wanted) throws InterruptedException;

  /** Whether a lasting fault that began then may be lifted. */
  boolean hasGoneOnSince(long millis);

  /** Called once for each strike, as soon as the fault is known to have taken effect. */
  default void onStruck() {}
}
