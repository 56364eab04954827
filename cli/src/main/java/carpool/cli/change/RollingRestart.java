package carpool.cli.change;

import carpool.cli.host.Deadline;
import carpool.cli.text.Progress;
import carpool.dashboard.DriverView;
import carpool.dashboard.Drivers;
import carpool.link.TcpCalls;
import carpool.metadata.BlobReference;
import carpool.metadata.Pool;
import carpool.metadata.client.ServerCheck;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.membership.PendingRestart;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.node.checkup.CheckupClient;
import carpool.node.client.ConfirmedCopies;
import carpool.node.store.StoreClient;
import carpool.node.store.StoreStats;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Restarts nodes one at a time while jobs run. Nodes that run a driver go last, so each driver
 * moves once, to a node that is done. See journal/rolling-restart.md.
 */
public final class RollingRestart implements AutoCloseable {
  private static final String CLAIM = "restart-of-a-node";
  private static final long POLL_MILLIS = 250;
  private static final long MAX_CLAIM_PAUSE_MILLIS = 5_000;
  private static final long ANSWER_TIMEOUT_SECONDS = 10;
  private static final Duration SAFETY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(20);

  /** Ends a node's daemon, and sees that it is started again. */
  public interface Restarter {
    void restart(NodeSpec node) throws IOException, InterruptedException;
  }

  private final Pool pool;
  private final Restarter restarter;
  private final Duration drainTimeout;
  private final Progress progress;
  private final TcpCalls calls;
  private final Drivers drivers;

  /**
   * @param drainTimeout how long to wait for a node's running tasks
   */
  public RollingRestart(Pool pool, Restarter restarter, Duration drainTimeout, Progress progress) {
    this.pool = pool;
    this.restarter = restarter;
    this.drainTimeout = drainTimeout;
    this.progress = progress;
    calls = pool.newCalls(null);
    drivers = new Drivers(pool.secret(), null);
  }

  /**
   * @throws UserError that names the nodes which are left, if one cannot be spared or stays away
   */
  public void run(List<NodeSpec> nodes) throws IOException, InterruptedException {
    List<NodeSpec> left = new ArrayList<>(nodes);
    while (!left.isEmpty()) {
      Set<Integer> withDrivers = nodesWithDrivers();
      int pending = pool.membership().pendingRestart().map(PendingRestart::node).orElse(-1);
      // The first pod's driver also leads the pool, so it goes last of all.
      NodeSpec node =
          Collections.min(
              left,
              Comparator.comparing((NodeSpec it) -> it.id() != pending)
                  .thenComparing(it -> withDrivers.contains(it.id()))
                  .thenComparing(it -> -it.pod()));
      try (Subscription turn = awaitTurn()) {
        restart(node);
      } catch (UserError e) {
        String names = left.stream().map(NodeSpec::name).collect(Collectors.joining(" "));
        throw new UserError(e.getMessage() + " These nodes are still to be restarted: " + names, e);
      }
      left.remove(node);
    }
  }

  @Override
  public void close() {
    drivers.close();
    calls.close();
  }

  /** Two commands would each count on the node that the other is about to stop. */
  private Subscription awaitTurn() throws InterruptedException {
    Optional<Subscription> claim = pool.journal().claimAlone(CLAIM);
    while (claim.isEmpty()) {
      progress.update("waiting, because another command is restarting a node");
      // Two that try at the same moment both fail.
      Thread.sleep(ThreadLocalRandom.current().nextLong(POLL_MILLIS, MAX_CLAIM_PAUSE_MILLIS));
      claim = pool.journal().claimAlone(CLAIM);
    }
    return claim.get();
  }

  private void restart(NodeSpec node) throws IOException, InterruptedException {
    Optional<Long> started = startTimeOf(node);
    if (started.isEmpty()) {
      progress.print(node.name() + " does not answer, and is left as it is.");
      return;
    }
    require(() -> whyNeeded(node), SAFETY_TIMEOUT);
    try (Subscription cordon = pool.membership().cordon(node.id())) {
      await(() -> runningProgram(node), Optional.empty());
      await(() -> runningTasks(node), Optional.of(drainTimeout))
          .ifPresent(busy -> progress.print(busy + ". They will run again."));
      // The cordon lapses while this command is cut off, so a program may have begun meanwhile.
      await(() -> runningProgram(node), Optional.empty());
      var pending = new PendingRestart(node.id(), started.get());
      require(() -> tryToRecord(pending), SAFETY_TIMEOUT);
      try {
        require(() -> whyNeeded(node), SAFETY_TIMEOUT);
        restarter.restart(node);
      } catch (UserError e) {
        forget(pending);
        throw e;
      }
      require(() -> whyNotBack(node, started), RETURN_TIMEOUT);
      forget(pending);
    }
    require(() -> whyNotWorking(node), RETURN_TIMEOUT);
    progress.print(node.name() + " has been restarted.");
  }

  /** Returns the obstacle, if another command may yet stop a daemon that seems sound. */
  private Optional<String> tryToRecord(PendingRestart pending) {
    Optional<PendingRestart> earlier = pool.membership().pendingRestart();
    PoolSpec spec = pool.specStore().fresh();
    Optional<String> other =
        earlier
            .filter(it -> it.node() != pending.node() && spec.has(it.node()))
            .filter(it -> mayStillRun(it, spec.node(it.node())))
            .map(it -> spec.node(it.node()).name());
    if (other.isPresent()) {
      return Optional.of(
          "another command was about to restart %1$s. If that one has ended, run `carpool restart %1$s` first"
              .formatted(other.get()));
    }
    return pool.membership().replacePendingRestart(earlier, Optional.of(pending))
        ? Optional.empty()
        : Optional.of("another command is restarting a node");
  }

  private boolean mayStillRun(PendingRestart daemon, NodeSpec node) {
    return startTimeOf(node)
        .map(it -> it == daemon.startedAtMillis())
        .orElseGet(() -> pool.membership().live().contains(node.id()));
  }

  private void forget(PendingRestart pending) {
    pool.membership().replacePendingRestart(Optional.of(pending), Optional.empty());
  }

  /** Why the pool cannot do without the node just now. */
  private Optional<String> whyNeeded(NodeSpec node) {
    PoolSpec spec = pool.specStore().fresh();
    List<Integer> servers = spec.keepers();
    // A pool of two nodes always pauses without either.
    if (servers.contains(node.id()) && servers.size() > 2) {
      long others = servers.stream().filter(id -> id != node.id() && serves(spec.node(id))).count();
      if (2 * others <= servers.size()) {
        return Optional.of("ZooKeeper would have no majority without " + node.name());
      }
    }
    return spec.nodes().size() == 1 ? Optional.empty() : lastCopyOn(node);
  }

  /** The holders are asked, because a node that is up may be refilling a disk that has failed. */
  private Optional<String> lastCopyOn(NodeSpec node) {
    List<BlobReference> held =
        pool.holdings().all().stream()
            .filter(it -> it.file().holders().contains(node.id()))
            .toList();
    Set<Integer> live = pool.membership().live();
    ConfirmedCopies copies =
        new ConfirmedCopies(
            new StoreClient(calls),
            held.stream().map(BlobReference::file).toList(),
            id -> id == node.id() || live.contains(id));
    return held.stream()
        .filter(it -> copies.mayBeOnlyOn(node.id(), it.file()))
        .findAny()
        .map(
            it ->
                "only %s is up and has its copy, of the nodes that hold a file of %s"
                    .formatted(node.name(), it.owner()));
  }

  /** A program ends with its own node, and its driver's takes its running tasks along. */
  private Optional<String> runningProgram(NodeSpec node) {
    List<JobRecord> programs =
        pool.journal().jobs().stream()
            .filter(
                it -> it.runState() == JobRecord.State.RUNNING && it.posting().pod() == node.pod())
            .filter(it -> it.job().isProgram() && !ApplicationSpec.isServer(it.job()))
            .toList();
    boolean hasDriver = nodesWithDrivers().contains(node.id());
    var site = new ProgramState.Site(node.pod(), node.id());
    Optional<String> program =
        programs.stream()
            .filter(it -> hasDriver || site.equals(it.program().runningAt()))
            .findAny()
            .map(it -> "the program " + it.job().name() + " runs on " + node.name());
    if (programs.isEmpty() || program.isPresent()) {
      return program;
    }
    // Only the driver knows of one that has a slot there, and is about to start.
    return viewOf(node).filter(view -> !view.runningPrograms().contains(node.id())).isPresent()
        ? Optional.empty()
        : Optional.of("a program or script may still run on " + node.name());
  }

  private Optional<String> runningTasks(NodeSpec node) {
    return viewOf(node).filter(view -> view.drained().contains(node.id())).isPresent()
        ? Optional.empty()
        : Optional.of(node.name() + " still runs tasks");
  }

  private Optional<String> whyNotBack(NodeSpec node, Optional<Long> startedBefore) {
    Optional<Long> started = startTimeOf(node);
    if (started.isEmpty() || started.equals(startedBefore)) {
      return Optional.of(node.name() + " has not started again");
    }
    if (answerOf(new StoreClient(calls).stats(node.id())).filter(StoreStats::caughtUp).isEmpty()
        || pool.spec().keepers().contains(node.id()) && !serves(node)) {
      return Optional.of(node.name() + " has not caught up");
    }
    return Optional.empty();
  }

  private Optional<String> whyNotWorking(NodeSpec node) {
    Optional<DriverView> view = viewOf(node);
    return view.isEmpty()
        ? Optional.of("pod " + node.pod() + " has no driver")
        : view.map(it -> it.troubles().get(node.id()))
            .map(it -> node.name() + " takes no work: " + it);
  }

  private void require(Supplier<Optional<String>> obstacle, Duration timeout)
      throws InterruptedException {
    Optional<String> remaining = await(obstacle, Optional.of(timeout));
    if (remaining.isPresent()) {
      throw new UserError("stopped, because " + remaining.get() + ". See `carpool status`.");
    }
  }

  /** Returns the obstacle if it is still there after the timeout. */
  private Optional<String> await(Supplier<Optional<String>> obstacle, Optional<Duration> timeout)
      throws InterruptedException {
    Optional<Deadline> deadline = timeout.map(Deadline::after);
    Optional<String> found = obstacle.get();
    while (found.isPresent() && deadline.filter(Deadline::hasPassed).isEmpty()) {
      progress.update("waiting, because " + found.get());
      Thread.sleep(POLL_MILLIS);
      found = obstacle.get();
    }
    return found;
  }

  private Set<Integer> nodesWithDrivers() {
    return pool.membership().drivers().values().stream()
        .map(DriverAddress::node)
        .collect(Collectors.toSet());
  }

  private boolean serves(NodeSpec server) {
    return ServerCheck.ofKeeper(server, pool.secret()).serves();
  }

  private Optional<Long> startTimeOf(NodeSpec node) {
    return answerOf(new CheckupClient(calls).startedAtMillis(node.id()));
  }

  private Optional<DriverView> viewOf(NodeSpec node) {
    return pool.membership()
        .driver(node.pod())
        .filter(DriverAddress::ready)
        .flatMap(driver -> answerOf(drivers.view(node.pod(), driver)));
  }

  private static <T> Optional<T> answerOf(CompletableFuture<T> call) {
    return call.thenApply(Optional::of)
        .orTimeout(ANSWER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(noAnswer -> Optional.empty())
        .join();
  }
}
