package carpool.dashboard;

import carpool.dashboard.Snapshot.Health;
import carpool.link.TcpCalls;
import carpool.metadata.Pool;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.membership.DriverAddress;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.io.Closeable;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Takes snapshots. Whoever does not answer in a few seconds is shown as such: a pool in trouble is
 * when its operator most needs to see it. Thread-safe.
 */
public final class SnapshotCollector implements Closeable {
  private static final long PATIENCE_MILLIS = 5_000;

  /** So that a finished night's chart has its last bytes too. */
  private static final int STEPS_AFTER_THE_END = 2;

  private final Pool pool;
  private final TcpCalls calls;
  private final Drivers drivers;
  private final NightSelector spotlight;
  private final Map<Integer, LinkLog> logs = new HashMap<>();
  private long logsBeginMillis;
  private volatile Records records = Records.NONE;
  private CompletableFuture<Void> reading = CompletableFuture.completedFuture(null);

  public SnapshotCollector(Pool pool, InetAddress bindOrNull) {
    this.pool = pool;
    calls = pool.newCalls(bindOrNull);
    drivers = new Drivers(pool.secret(), bindOrNull);
    spotlight = new NightSelector(pool.journal());
  }

  /** Of the night that matters most just now. */
  synchronized Snapshot take() {
    if (reading.isDone()) {
      reading =
          CompletableFuture.runAsync(
              () -> records = Records.of(pool, spotlight.read().orElse(null)),
              task -> new Thread(task, "dashboard-records").start());
    }
    return take(patiently(reading.thenApply(read -> true), false).join());
  }

  /** Of any night, whose records the caller has read. */
  public synchronized Snapshot take(Night night, List<JobRecord> jobs) {
    records =
        Records.of(
            pool,
            new NightRecords(night, jobs, LastRun.forJobsOf(night, pool.journal().history())));
    return take(true);
  }

  /** A page of the Spark UI of the pod's driver. */
  Reply sparkPage(int pod, String path) {
    return pool.membership()
        .driver(pod)
        .map(driver -> drivers.sparkPage(pod, driver, path).exceptionally(failure -> null).join())
        .orElse(Reply.text(503, "Pod " + pod + " has no driver that answers just now."));
  }

  @Override
  public void close() {
    calls.close();
    drivers.close();
  }

  private Snapshot take(boolean quorum) {
    Records known = records;
    PoolSpec spec = pool.spec();
    long nowMillis = known.clock().getAsLong();
    Ticks ticks = ticks(known.outlook(DriverView.UNKNOWN, nowMillis), nowMillis);
    Map<Integer, CompletableFuture<Vitals>> vitals = askNodes(spec, ticks);
    DriverView view = askDrivers(known.drivers());
    List<Snapshot.Node> nodes = new ArrayList<>();
    for (NodeSpec node : spec.nodes()) {
      boolean isMember = quorum && known.members().contains(node.id());
      nodes.add(node(node, isMember, vitals.get(node.id()).join(), view.troubles().get(node.id())));
    }
    List<Snapshot.Pod> pods = new ArrayList<>();
    for (int pod : spec.pods()) {
      Optional<DriverAddress> driver = Optional.ofNullable(known.drivers().get(pod));
      pods.add(new Snapshot.Pod(pod, driver.map(at -> whereIs(at, spec)).orElse(null)));
    }
    return new Snapshot(
        spec.id(),
        nowMillis,
        quorum,
        known.outlook(view, nowMillis),
        known.jobs(view, nowMillis),
        link(ticks),
        pods,
        nodes,
        known.indexViews());
  }

  private static String whereIs(DriverAddress driver, PoolSpec spec) {
    return driver.belongsToNode() ? spec.node(driver.node()).name() : "a crew";
  }

  private static Ticks ticks(DeadlineForecast night, long nowMillis) {
    if (night == null) {
      return Ticks.NONE;
    }
    long endMillis = nowMillis;
    if (night.finished()) {
      long stepMillis = Ticks.between(night.submittedMillis(), night.finishMillis()).stepMillis();
      endMillis = Math.min(nowMillis, night.finishMillis() + STEPS_AFTER_THE_END * stepMillis);
    }
    return Ticks.between(night.submittedMillis(), endMillis);
  }

  private Map<Integer, CompletableFuture<Vitals>> askNodes(PoolSpec spec, Ticks ticks) {
    if (ticks.firstMillis() != logsBeginMillis) {
      logs.clear();
      logsBeginMillis = ticks.firstMillis();
    }
    Map<Integer, CompletableFuture<Vitals>> answers = new HashMap<>();
    for (NodeSpec node : spec.nodes()) {
      LinkLog copy = logs.computeIfAbsent(node.id(), id -> new LinkLog());
      answers.put(node.id(), patiently(Vitals.ask(calls, node.id(), ticks, copy), null));
    }
    return answers;
  }

  private DriverView askDrivers(Map<Integer, DriverAddress> published) {
    List<CompletableFuture<DriverView>> answers = new ArrayList<>();
    published.forEach(
        (pod, driver) -> answers.add(patiently(drivers.view(pod, driver), DriverView.UNKNOWN)));
    return answers.stream()
        .map(CompletableFuture::join)
        .reduce(DriverView.UNKNOWN, DriverView::plus);
  }

  private static Snapshot.Node node(NodeSpec node, boolean isMember, Vitals vitals, String said) {
    boolean isDown = vitals == null && !isMember;
    String trouble = isDown ? null : vitals == null ? "it does not answer" : said;
    return new Snapshot.Node(
        node.name(),
        node.nodeClass(),
        node.pod(),
        node.rack(),
        isDown ? Health.DOWN : trouble == null ? Health.UP : Health.LAGGING,
        trouble,
        node.diskBytes(),
        node.memoryBytes(),
        vitals);
  }

  private Snapshot.Link link(Ticks ticks) {
    List<LinkUse> steps = new ArrayList<>();
    for (int tick = 1; tick < ticks.count(); tick++) {
      LinkUse sum = LinkUse.NONE;
      for (LinkLog log : logs.values()) {
        sum = sum.plus(log.at(ticks.millis(tick)).since(log.at(ticks.millis(tick - 1))));
      }
      steps.add(sum);
    }
    return new Snapshot.Link(ticks.firstMillis(), ticks.stepMillis(), steps);
  }

  private static <T> CompletableFuture<T> patiently(CompletableFuture<T> answer, T otherwise) {
    return answer
        .exceptionally(failure -> otherwise)
        .completeOnTimeout(otherwise, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
  }
}
