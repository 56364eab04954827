package carpool.metadata.client;

import carpool.link.Calls;
import carpool.link.Meter;
import carpool.link.TcpCalls;
import carpool.metadata.common.CoalescingRunner;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.ZnodePaths;
import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Has a few nodes raise their stamps (see {@link CatalogIdentity}) between a change to the catalog
 * and its confirmation to the user. A backup that lacks the change lacks those stamps too, so those
 * nodes will refuse it. Thread-safe.
 *
 * <p>Two groups of nodes are asked. The keepers' daemons note their stamps outside ZooKeeper's
 * folder, and take its quorum with them when they refuse. Three other nodes notice if the keepers'
 * whole disks go back in time, and say so in the catalog. One node of each group may be slow or
 * dead without being waited for.
 */
public final class Witnesses {
  /** The whole request. The answer is empty, and comes when a new stamp is on the node's disk. */
  public static final int SERVICE = 13;

  private static final int GROUP_SIZE = 3;

  /** After this, one witness is enough. */
  private static final Duration GROUP_TIMEOUT = Duration.ofSeconds(5);

  /** So that a process which was paused does not give up as it wakes. */
  private static final int MIN_ROUNDS = 3;

  private static final long RETRY_PAUSE_MILLIS = 200;

  private final Session session;
  private final Supplier<PoolSpec> spec;
  private final Supplier<TcpCalls> newCalls;
  private final Runnable requireUndisputed;
  private final CoalescingRunner background = new CoalescingRunner("pool-witnesses", this::confirm);
  private TcpCalls calls;

  /**
   * @param requireUndisputed throws if a witness has found that the catalog lacks a change
   */
  public Witnesses(
      Session session,
      Supplier<PoolSpec> spec,
      Supplier<TcpCalls> newCalls,
      Runnable requireUndisputed) {
    this.requireUndisputed = requireUndisputed;
    this.session = session;
    this.spec = spec;
    this.newCalls = newCalls;
  }

  /**
   * Returns when all that ZooKeeper had committed before this call has witnesses, or at once if no
   * node has ever joined the catalog.
   *
   * @throws UnavailableException if no node has been able to write its stamp for a minute
   */
  public void confirm() {
    requireUndisputed.run();
    long deadline = System.nanoTime() + session.patience().toNanos();
    List<CompletableFuture<byte[]>> answers = new ArrayList<>();
    try {
      for (int round = 0; count(answers) == 0; round++) {
        if (round >= MIN_ROUNDS && System.nanoTime() - deadline > 0) {
          throw new UnavailableException(
              "ZooKeeper has the change, but no node could note it on its disk, so it is not"
                  + " confirmed: check the network and the disks with `carpool doctor`",
              null);
        }
        Thread.sleep(round == 0 ? 0 : RETRY_PAUSE_MILLIS);
        List<List<Integer>> groups = groups(round);
        if (groups.stream().allMatch(List::isEmpty)) {
          return;
        }
        answers.addAll(ask(groups));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for the nodes", e);
    }
  }

  /**
   * Nodes that are asked about every change while they are up: the keepers, or with an external
   * ZooKeeper the first of the others.
   */
  public static List<Integer> usual(PoolSpec pool) {
    return pool.keepers().isEmpty()
        ? pool.nodes().stream().map(NodeSpec::id).limit(GROUP_SIZE).toList()
        : pool.keepers();
  }

  /** For a change that nobody is waiting to hear of. Never blocks. */
  public void confirmSoon() {
    background.nudge();
  }

  public synchronized void close() {
    background.close();
    if (calls != null) {
      calls.close();
    }
  }

  /** Each round takes the next nodes among those that are no keepers. */
  private List<List<Integer>> groups(int round) {
    PoolSpec pool = spec.get();
    Set<Integer> stamped = nodesIn(ZnodePaths.STAMPS);
    Set<Integer> live = nodesIn(ZnodePaths.LIVE);
    List<NodeSpec> joined = pool.nodes().stream().filter(it -> stamped.contains(it.id())).toList();
    // Just after an outage, nodes that run may all have lost their sessions.
    boolean isAnyLive = joined.stream().anyMatch(node -> live.contains(node.id()));
    Set<String> keepersHosts =
        pool.keepers().stream().map(id -> pool.node(id).host()).collect(Collectors.toSet());
    List<Integer> keepers = new ArrayList<>();
    List<Integer> others = new ArrayList<>();
    joined.stream()
        .filter(node -> !isAnyLive || live.contains(node.id()))
        .sorted(Comparator.comparing(node -> keepersHosts.contains(node.host())))
        .map(NodeSpec::id)
        .forEach(id -> (pool.keepers().contains(id) ? keepers : others).add(id));
    Collections.rotate(others, -round * GROUP_SIZE);
    return List.of(keepers, others.subList(0, Math.min(GROUP_SIZE, others.size())));
  }

  private Set<Integer> nodesIn(String folder) {
    return session.children(folder).stream()
        .map(path -> Integer.valueOf(ZnodePaths.nameOf(path)))
        .collect(Collectors.toSet());
  }

  /** Returns the calls, of which some may still be under way. */
  private List<CompletableFuture<byte[]>> ask(List<List<Integer>> groups)
      throws InterruptedException {
    Calls nodes = calls();
    byte[] request = {SERVICE};
    List<List<CompletableFuture<byte[]>>> byGroup =
        groups.stream()
            .map(group -> group.stream().map(id -> nodes.call(id, request, new Meter())).toList())
            .toList();
    List<CompletableFuture<byte[]>> all = byGroup.stream().flatMap(List::stream).toList();
    Semaphore ended = new Semaphore(0);
    all.forEach(call -> call.whenComplete((answer, failure) -> ended.release()));
    long deadline = System.nanoTime() + GROUP_TIMEOUT.toNanos();
    boolean isInTime = true;
    while (isInTime && !byGroup.stream().allMatch(Witnesses::isSettled)) {
      isInTime = ended.tryAcquire(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
    return all;
  }

  private static boolean isSettled(List<CompletableFuture<byte[]>> group) {
    return count(group) >= Math.max(1, group.size() - 1)
        || group.stream().allMatch(CompletableFuture::isDone);
  }

  private static long count(List<CompletableFuture<byte[]>> calls) {
    return calls.stream().filter(call -> call.isDone() && !call.isCompletedExceptionally()).count();
  }

  private synchronized Calls calls() {
    if (background.isClosed()) {
      throw new UnavailableException("the pool was closed", null);
    }
    if (calls == null) {
      calls = newCalls.get();
    }
    return calls;
  }
}
