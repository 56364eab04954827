package carpool.cli.chaos;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** A condition that comes and goes, and lets a command that it overlaps fail. Thread-safe. */
final class Excuse {
  /** Odd while it is in force. */
  private final AtomicInteger edges = new AtomicInteger();

  void begin() {
    edges.incrementAndGet();
  }

  void end() {
    edges.incrementAndGet();
  }

  /** Tells, when it is asked, whether the excuse was in force at any time since now. */
  BooleanSupplier watch() {
    int before = edges.get();
    return () -> before % 2 == 1 || edges.get() != before;
  }
}
