package carpool.metadata.membership;

import carpool.metadata.client.DocumentFolder;
import carpool.metadata.client.Documents;
import carpool.metadata.client.Presence;
import carpool.metadata.client.Session;
import carpool.metadata.client.Watches;
import carpool.metadata.common.Subscription;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.journal.Attempt;
import carpool.metadata.spec.NodeSpec;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.zookeeper.data.Stat;

/**
 * Which nodes are up, who leads each pod, and where its driver is. Watching and standing for
 * election never block. Each listener has a thread of its own, and runs once at the start and then
 * after changes.
 */
public final class Membership {
  /**
   * How a candidate gives way to better ones, each time that its pod has no leader. It waits for
   * the delay, and if the seat is still vacant, starts the check. It takes the seat once the check
   * has completed in any way, so a check that takes longer on an unfit node lets fit ones win.
   */
  public record Preference(Duration delay, Supplier<CompletableFuture<?>> check) {
    public static final Preference NONE =
        new Preference(Duration.ZERO, () -> CompletableFuture.completedFuture(null));
  }

  private final Session session;
  private final Documents documents;
  private final Watches watches;
  private final DocumentFolder<DriverAddress> drivers;
  private final DocumentFolder<HealthReport> health;

  public Membership(Session session, Documents documents, Watches watches) {
    this.session = session;
    this.documents = documents;
    this.watches = watches;
    drivers = new DocumentFolder<>(session, documents, ZnodePaths.DRIVERS, DriverAddress.class);
    health = new DocumentFolder<>(session, documents, ZnodePaths.HEALTH, HealthReport.class);
  }

  /**
   * Returns once the node is among the {@link #live} ones. Keeps it there, and brings it back after
   * its session was lost.
   */
  public Subscription join(NodeSpec node) {
    return join(node, "");
  }

  /** Like the other {@code join}, for a node that tells those after it which Java it runs. */
  public Subscription join(NodeSpec node, String java) {
    return Presence.establish(
        session, documents, watches, ZnodePaths.of(ZnodePaths.LIVE, node.id()), java);
  }

  /**
   * By node, the Java of the members that joined before this one, which may not have joined yet.
   */
  public Map<Integer, String> javasBefore(int node) {
    Map<Integer, String> javas = new TreeMap<>();
    Presence.labelsBefore(session, ZnodePaths.LIVE, ZnodePaths.of(ZnodePaths.LIVE, node))
        .forEach((path, java) -> javas.put(Integer.valueOf(ZnodePaths.nameOf(path)), java));
    javas.values().removeIf(String::isEmpty);
    return javas;
  }

  /** By node, the Java of all members. */
  public Map<Integer, String> javas() {
    return javasBefore(-1); // No node has this id, so all have joined before it.
  }

  /** Watches that one node join, leave and come back. */
  public Subscription watchMember(int node, Runnable listener) {
    return watches.on(ZnodePaths.of(ZnodePaths.LIVE, node)).subscribe(listener);
  }

  /**
   * Returns once the pod is among the {@link #drivenPods}, where it stays for as long as this
   * process is heard from.
   */
  public Subscription drive(int pod, long epoch) {
    return Presence.establish(
        session, documents, watches, ZnodePaths.of(ZnodePaths.DRIVING, pod + "-" + epoch));
  }

  /** The pods whose drivers take jobs. */
  public SortedSet<Integer> drivenPods() {
    session.sync();
    SortedSet<Integer> pods = new TreeSet<>();
    for (String path : session.children(ZnodePaths.DRIVING)) {
      pods.add(Integer.valueOf(ZnodePaths.nameOf(path).split("-")[0]));
    }
    return pods;
  }

  public Subscription watchDrivenPods(Runnable listener) {
    return watches.on(ZnodePaths.DRIVING).subscribe(listener);
  }

  /** Whether this process is in touch with a majority of ZooKeeper's servers. It never blocks. */
  public boolean hasQuorum() {
    return session.isConnected();
  }

  /** The nodes that ZooKeeper heard from within the session timeout. */
  public Set<Integer> live() {
    return nodesIn(ZnodePaths.LIVE);
  }

  /**
   * Keeps new tasks and programs off a node until the result is closed, or this process ends.
   * Unlike a node that drains, it keeps its copies and gets new ones.
   */
  public Subscription cordon(int node) {
    return Presence.establish(
        session, documents, watches, ZnodePaths.of(ZnodePaths.CORDONED, node));
  }

  public Optional<PendingRestart> pendingRestart() {
    session.sync();
    return documents.read(ZnodePaths.PENDING_RESTART, PendingRestart.class).optional();
  }

  /** Returns false, and changes nothing, unless the record is still the one that was seen. */
  public boolean replacePendingRestart(
      Optional<PendingRestart> seen, Optional<PendingRestart> next) {
    return documents.transact(
        null,
        transaction -> {
          var current = documents.read(ZnodePaths.PENDING_RESTART, PendingRestart.class);
          boolean isAsSeen = current.optional().equals(seen);
          if (isAsSeen) {
            next.ifPresentOrElse(
                it -> transaction.put(current, it), () -> transaction.remove(current));
          }
          return isAsSeen;
        });
  }

  public Set<Integer> cordoned() {
    return nodesIn(ZnodePaths.CORDONED);
  }

  public Subscription watchCordoned(Runnable listener) {
    return watches.on(ZnodePaths.CORDONED).subscribe(listener);
  }

  private Set<Integer> nodesIn(String folder) {
    session.sync();
    Set<Integer> nodes = new TreeSet<>();
    session.children(folder).forEach(path -> nodes.add(Integer.valueOf(ZnodePaths.nameOf(path))));
    return nodes;
  }

  /** The id of the ZooKeeper session by which the node is live, if it is. */
  public OptionalLong sessionOf(int node) {
    session.sync();
    Stat entry = session.stat(ZnodePaths.of(ZnodePaths.LIVE, node));
    return entry == null ? OptionalLong.empty() : OptionalLong.of(entry.getEphemeralOwner());
  }

  public Subscription watchLive(Runnable listener) {
    return watches.on(ZnodePaths.LIVE).subscribe(listener);
  }

  /** Empty from a change of leader or a takeover until the new driver publishes itself. */
  public Optional<DriverAddress> driver(int pod) {
    session.sync();
    return documents.read(ZnodePaths.of(ZnodePaths.DRIVERS, pod), DriverAddress.class).optional();
  }

  /**
   * By pod. An address outlasts its driver until another takes over, so a driver counts as ready
   * only while its pod is among the {@link #drivenPods}.
   */
  public Map<Integer, DriverAddress> drivers() {
    Map<Integer, DriverAddress> published = byPod(drivers);
    Set<Integer> driven = drivenPods();
    published.replaceAll((pod, driver) -> driven.contains(pod) ? driver : driver.notReady());
    return published;
  }

  public Map<Integer, HealthReport> healthByPod() {
    return byPod(health);
  }

  private <T> Map<Integer, T> byPod(DocumentFolder<T> folder) {
    session.sync();
    Map<Integer, T> byPod = new TreeMap<>();
    folder
        .all()
        .forEach(each -> byPod.put(Integer.valueOf(ZnodePaths.nameOf(each.path())), each.value()));
    return byPod;
  }

  public Subscription watchDriver(int pod, Runnable listener) {
    return watches.on(ZnodePaths.of(ZnodePaths.DRIVERS, pod)).subscribe(listener);
  }

  /** The last report of any driver of the pod. */
  public HealthReport health(int pod) {
    session.sync();
    return documents
        .read(ZnodePaths.of(ZnodePaths.HEALTH, pod), HealthReport.class)
        .optional()
        .orElse(HealthReport.NONE);
  }

  public Subscription watchHealth(int pod, Runnable listener) {
    return watches.on(ZnodePaths.of(ZnodePaths.HEALTH, pod)).subscribe(listener);
  }

  /**
   * Stands for leader of the pod until closed. {@code won} and {@code lost} run in turn, beginning
   * with {@code won}. Closing hands over at once, and does not run {@code lost}.
   *
   * <p>A leader that was paused or cut off learns late that it lost, so two nodes can believe that
   * they lead. Only {@link Attempt} keeps their writes apart.
   *
   * @param grace how long this node leaves the seat to a leader whose session has expired
   */
  public Subscription elect(int pod, int node, Duration grace, Runnable won, Runnable lost) {
    return elect(pod, node, grace, Preference.NONE, won, lost);
  }

  /** Like the other {@code elect}, for a node that leaves a vacant seat to better candidates. */
  public Subscription elect(
      int pod, int node, Duration grace, Preference preference, Runnable won, Runnable lost) {
    LeaderElection candidacy =
        new LeaderElection(session, documents, pod, node, grace, preference, won, lost);
    candidacy.start(watches.on(ZnodePaths.of(ZnodePaths.LEADERS, pod)));
    return candidacy;
  }
}
