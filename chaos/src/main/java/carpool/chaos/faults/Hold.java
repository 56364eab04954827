package carpool.chaos.faults;

import carpool.chaos.history.PlannedFault;
import carpool.chaos.workload.Client;
import carpool.cli.host.Deadline;
import java.time.Duration;
import java.util.List;

/**
 * How long a fault stays in force. A brief one shows that the pool rides it out. A lasting one is
 * lifted only when work has gone on in spite of it, so that waiting for it to pass is no way out.
 */
final class Hold {
  private static final Duration LASTING_PATIENCE = Duration.ofMinutes(5);
  private static final long POLL_MILLIS = 50;

  private final boolean lasting;
  private final List<Client> clients;
  private final long startMillis = System.currentTimeMillis();
  private final Deadline least;
  private final Deadline most = Deadline.after(LASTING_PATIENCE);
  private boolean stalled;

  Hold(PlannedFault blow, List<Client> clients) {
    this.lasting = blow.lasting();
    this.clients = clients;
    this.least = Deadline.after(Duration.ofMillis(blow.holdMillis()));
  }

  boolean isOver() {
    stalled = most.hasPassed();
    return stalled || least.hasPassed() && (!lasting || workWentOn());
  }

  void await() throws InterruptedException {
    while (!isOver()) {
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Whether it was given up, because the pool made no progress. */
  boolean stalled() {
    return stalled;
  }

  /** Every command that was under way has ended, and a later night ran from scratch. */
  private boolean workWentOn() {
    return clients.stream().allMatch(client -> client.hasGoneOnSince(startMillis))
        && clients.stream().anyMatch(client -> client.lastFullNightBeganAtMillis() > startMillis);
  }
}
