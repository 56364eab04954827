package carpool.chaos.faults;

import carpool.chaos.history.Phase;
import carpool.chaos.testbed.Observer;
import carpool.chaos.workload.Client;
import carpool.cli.host.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Whatever the clients of the mixed workload happen to be doing. */
record AnyWork(Observer observer, List<Client> clients) implements Target {
  /** After this, any phase will do. */
  private static final Duration PHASE_PATIENCE = Duration.ofSeconds(4);

  /** After this, so will none. */
  private static final Duration IDLE_PATIENCE = Duration.ofSeconds(60);

  private static final long POLL_MILLIS = 20;

  @Override
  public Set<Phase> await(Phase wanted) throws InterruptedException {
    var anyWillDo = Deadline.after(PHASE_PATIENCE);
    var noneWillDo = Deadline.after(IDLE_PATIENCE);
    while (true) {
      Set<Phase> phases = observer.phases(clients.stream().anyMatch(Client::isLoading));
      if (phases.contains(wanted)
          || !phases.isEmpty() && anyWillDo.hasPassed()
          || noneWillDo.hasPassed()) {
        return phases;
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Every command that was under way has ended, and a later night ran from scratch. */
  @Override
  public boolean hasGoneOnSince(long millis) {
    return clients.stream().allMatch(client -> client.hasGoneOnSince(millis))
        && clients.stream().anyMatch(client -> client.lastFullNightBeganAtMillis() > millis);
  }
}
