package carpool.chaos.faults;

import carpool.chaos.history.PlannedFault;
import carpool.cli.host.Deadline;
import java.time.Duration;

/**
 * How long a fault stays in force. A brief one shows that the pool rides it out. A lasting one is
 * lifted only when work has gone on in spite of it, so that waiting for it to pass is no way out.
 */
final class Hold {
  private static final Duration LASTING_PATIENCE = Duration.ofMinutes(5);
  private static final long POLL_MILLIS = 50;

  private final boolean lasting;
  private final Target target;
  private final long startMillis = System.currentTimeMillis();
  private final Deadline least;
  private final Deadline most = Deadline.after(LASTING_PATIENCE);
  private boolean begun;
  private boolean stalled;

  Hold(PlannedFault blow, Target target) {
    this.lasting = blow.lasting();
    this.target = target;
    this.least = Deadline.after(Duration.ofMillis(blow.holdMillis()));
  }

  /** Tells the target that the fault has taken effect. Only the first call counts. */
  void begin() {
    if (!begun) {
      begun = true;
      target.onStruck();
    }
  }

  boolean isOver() {
    stalled = most.hasPassed();
    return stalled || least.hasPassed() && (!lasting || target.hasGoneOnSince(startMillis));
  }

  void await() throws InterruptedException {
    begin();
    while (!isOver()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Whether it was given up, because the pool made no progress. */
  boolean stalled() {
    return stalled;
  }
}
