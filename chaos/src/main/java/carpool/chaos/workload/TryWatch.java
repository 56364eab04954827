package carpool.chaos.workload;

import carpool.chaos.testbed.DriverFaults;
import carpool.chaos.testbed.Observer;
import carpool.metadata.common.Subscription;
import carpool.metadata.jobs.ProgramState;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;

/**
 * Follows a program from try to try, to tell whether a fault explains the loss of its last one.
 * Faults that struck other nodes, or that had healed before that try began, do not. Thread-safe.
 */
final class TryWatch implements AutoCloseable {
  /** How things stood when a try was first seen. */
  private record Start(
      String tryId,
      ProgramState.Site site,
      Long epochOrNull,
      OptionalLong session,
      Predicate<DriverFaults.Loss> isExplained) {}

  private final String job;
  private final Observer observer;
  private final DriverFaults faults;
  private final Subscription subscription;
  private final List<Start> starts = new CopyOnWriteArrayList<>();
  private volatile Start last;

  TryWatch(String job, Observer observer, DriverFaults faults) {
    this.job = job;
    this.observer = observer;
    this.faults = faults;
    subscription = observer.watchJobs(this::noteNewTry);
  }

  boolean lossIsExplained() {
    Start start = last;
    return start != null && isExplained(start);
  }

  /** The same for any try that it has seen, or whether its node has been restarted. */
  boolean anyLossIsExplained() {
    return starts.stream().anyMatch(start -> isExplained(start) || hasLostSession(start));
  }

  private boolean hasLostSession(Start start) {
    return !start.session.equals(observer.sessionOf(start.site.node()));
  }

  private boolean isExplained(Start start) {
    int node = start.site.node();
    boolean lostDriver =
        !Objects.equals(start.epochOrNull, observer.epochs().get(start.site.pod()));
    return start.isExplained.test(new DriverFaults.Loss(node, lostDriver, hasLostSession(start)));
  }

  @Override
  public void close() {
    subscription.close();
  }

  private void noteNewTry() {
    Predicate<DriverFaults.Loss> isExplained = faults.watch();
    ProgramState state = observer.programState(job);
    ProgramState.Site site = state.runningAt();
    if (state.tryId() != null && (last == null || !last.tryId.equals(state.tryId()))) {
      Long epoch = observer.epochs().get(site.pod());
      last = new Start(state.tryId(), site, epoch, observer.sessionOf(site.node()), isExplained);
      starts.add(last);
    }
  }
}
