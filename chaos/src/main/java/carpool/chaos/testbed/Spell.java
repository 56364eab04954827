package carpool.chaos.testbed;

import java.util.function.BooleanSupplier;

/** A condition that comes and goes, perhaps for several reasons at once. Thread-safe. */
public final class Spell {
  private long begun;
  private long ended;

  public synchronized void begin() {
    begun++;
  }

  public synchronized void end() {
    ended++;
  }

  /** Whether the condition has held, and no longer does. */
  synchronized boolean isOver() {
    return begun > 0 && ended == begun;
  }

  /** Tells, when it is asked, whether the condition held at any time since now. */
  public synchronized BooleanSupplier watch() {
    long over = ended;
    return () -> begun() > over;
  }

  private synchronized long begun() {
    return begun;
  }
}
