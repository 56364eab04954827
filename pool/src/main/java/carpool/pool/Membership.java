package carpool.pool;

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
  private final Folder<DriverAddress> drivers;
  private final Folder<HealthReport> health;

  Membership(Session session, Documents documents, Watches watches) {
    this.session = session;
    this.documents = documents;
    this.watches = watches;
    drivers = new Folder<>(session, documents, Paths.DRIVERS, DriverAddress.class);
    health = new Folder<>(session, documents, Paths.HEALTH, HealthReport.class);
  }

  /**
   * Returns once the node is among the {@link #live} ones. Keeps it there, and brings it back after
   * its session was lost.
   */
  public Subscription join(NodeSpec node) {
    return Presence.establish(session, documents, watches, Paths.of(Paths.LIVE, node.id()));
  }

  /**
   * Returns once the pod is among the {@link #drivenPods}, where it stays for as long as this
   * process is heard from.
   */
  public Subscription drive(int pod, long epoch) {
    return Presence.establish(
        session, documents, watches, Paths.of(Paths.DRIVING, pod + "-" + epoch));
  }

  /** The pods whose drivers take jobs. */
  public SortedSet<Integer> drivenPods() {
    session.sync();
    SortedSet<Integer> pods = new TreeSet<>();
    for (String path : session.children(Paths.DRIVING)) {
      pods.add(Integer.valueOf(Paths.nameOf(path).split("-")[0]));
    }
    return pods;
  }

  public Subscription watchDrivenPods(Runnable listener) {
    return watches.on(Paths.DRIVING).subscribe(listener);
  }

  /** The nodes that ZooKeeper heard from within the session timeout. */
  public Set<Integer> live() {
    return nodesIn(Paths.LIVE);
  }

  /**
   * Keeps new tasks and programs off a node until the result is closed, or this process ends.
   * Unlike a node that drains, it keeps its copies and gets new ones.
   */
  public Subscription cordon(int node) {
    return Presence.establish(session, documents, watches, Paths.of(Paths.CORDONED, node));
  }

  public Set<Integer> cordoned() {
    return nodesIn(Paths.CORDONED);
  }

  public Subscription watchCordoned(Runnable listener) {
    return watches.on(Paths.CORDONED).subscribe(listener);
  }

  private Set<Integer> nodesIn(String folder) {
    session.sync();
    Set<Integer> nodes = new TreeSet<>();
    session.children(folder).forEach(path -> nodes.add(Integer.valueOf(Paths.nameOf(path))));
    return nodes;
  }

  /** The id of the ZooKeeper session by which the node is live, if it is. */
  public OptionalLong sessionOf(int node) {
    session.sync();
    Stat entry = session.stat(Paths.of(Paths.LIVE, node));
    return entry == null ? OptionalLong.empty() : OptionalLong.of(entry.getEphemeralOwner());
  }

  public Subscription watchLive(Runnable listener) {
    return watches.on(Paths.LIVE).subscribe(listener);
  }

  /** Empty from a change of leader or a takeover until the new driver publishes itself. */
  public Optional<DriverAddress> driver(int pod) {
    session.sync();
    return documents.read(Paths.of(Paths.DRIVERS, pod), DriverAddress.class).optional();
  }

  /** By pod. */
  public Map<Integer, DriverAddress> drivers() {
    return byPod(drivers);
  }

  public Map<Integer, HealthReport> healthByPod() {
    return byPod(health);
  }

  private <T> Map<Integer, T> byPod(Folder<T> folder) {
    session.sync();
    Map<Integer, T> byPod = new TreeMap<>();
    folder
        .all()
        .forEach(each -> byPod.put(Integer.valueOf(Paths.nameOf(each.path())), each.value()));
    return byPod;
  }

  public Subscription watchDriver(int pod, Runnable listener) {
    return watches.on(Paths.of(Paths.DRIVERS, pod)).subscribe(listener);
  }

  /** The last report of any driver of the pod. */
  public HealthReport health(int pod) {
    session.sync();
    return documents
        .read(Paths.of(Paths.HEALTH, pod), HealthReport.class)
        .optional()
        .orElse(HealthReport.NONE);
  }

  public Subscription watchHealth(int pod, Runnable listener) {
    return watches.on(Paths.of(Paths.HEALTH, pod)).subscribe(listener);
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
    Candidacy candidacy =
        new Candidacy(session, documents, pod, node, grace, preference, won, lost);
    candidacy.start(watches.on(Paths.of(Paths.LEADERS, pod)));
    return candidacy;
  }
}
