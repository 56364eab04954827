package carpool.pool;

import carpool.link.PoolSecret;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The member of ZooKeeper that a daemon embeds. It joins the others when {@link Admission} allows,
 * replaces damaged data with theirs, and restarts the server whenever that fails.
 */
public final class Keeper implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Keeper.class);
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration RESTART_PAUSE = Duration.ofSeconds(2);
  private static final Duration REMIND_EVERY = Duration.ofSeconds(10);
  private static final Duration MOST_PORT_WAIT = Duration.ofSeconds(10);
  private static final Duration PURGE_EVERY = Duration.ofMinutes(5);

  private final NodeSpec node;
  private final KeeperFolder folder;
  private final StatusPort status;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final Thread supervisor = new Thread(this::supervise, "keeper");
  private PoolSpec spec;
  private volatile PoolSpec latest;
  private Admission admission;
  private boolean hasServed;
  private volatile Peer peer;

  private Keeper(PoolSpec spec, NodeSpec node, PoolSecret secret) throws IOException {
    this.spec = spec;
    this.latest = spec;
    this.node = node;
    folder = new KeeperFolder(node);
    status =
        new StatusPort(spec, node, secret, () -> Optional.ofNullable(peer).map(Peer::position));
    admission = newAdmission();
  }

  /**
   * Returns at once. The member serves only after it has heard from all the other keepers.
   *
   * @throws UserError if one of its ports is in use
   */
  public static Keeper start(PoolSpec spec, int node, PoolSecret secret) {
    if (!spec.keepers().contains(node)) {
      throw new IllegalArgumentException("node " + node + " is no keeper");
    }
    for (KeeperPort port : KeeperPort.values()) {
      requireFree(spec.node(node), port);
    }
    Peer.configureJvm(secret);
    Keeper keeper;
    try {
      keeper = new Keeper(spec, spec.node(node), secret);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    keeper.supervisor.setDaemon(true);
    keeper.supervisor.start();
    return keeper;
  }

  /**
   * The operator's word that the keepers which are down are lost for good. Give it for each that is
   * left, running or not; it lapses when they have formed a quorum. Confirmed writes are lost only
   * if one of those that are left also has an old or empty disk. A lost keeper must come back with
   * an empty folder.
   */
  public static void allowColdStart(PoolSpec spec, int node) {
    try {
      new KeeperFolder(spec.node(node)).allowColdStart();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Restarts the server, in the background, if the other keepers have changed. */
  public void follow(PoolSpec news) {
    latest = news;
  }

  /** Whether this member has caught up and is in a quorum. */
  public boolean isServing() {
    Peer current = peer;
    return current != null && current.isServing();
  }

  /** Returns when the ports are closed and the folder is at rest. */
  @Override
  public void close() {
    closed.countDown();
    status.close();
    try {
      supervisor.join();
      awaitPortsClosed();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** ZooKeeper only asks its I/O threads to close them. */
  private void awaitPortsClosed() throws InterruptedException {
    long deadline = System.nanoTime() + MOST_PORT_WAIT.toNanos();
    for (KeeperPort port : KeeperPort.values()) {
      while (whyNotFree(node, port).isPresent() && System.nanoTime() - deadline < 0) {
        Thread.sleep(POLL.toMillis() / 10);
      }
    }
  }

  /** Null between two lives of the server. */
  Peer peer() {
    return peer;
  }

  private void supervise() {
    try {
      do {
        try {
          runOnePeer();
        } catch (IOException | RuntimeException e) {
          LOG.error("keeper {} failed, and will start again", node.id(), e);
        }
      } while (pause(isOutdated() ? Duration.ZERO : RESTART_PAUSE));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void runOnePeer() throws IOException, InterruptedException {
    if (isOutdated()) {
      spec = latest;
      status.follow(spec);
      // One that has served since it started knows that its disk is current, and need ask nobody.
      admission = hasServed ? admission.settled() : newAdmission();
    }
    Peer current = load();
    peer = current;
    try {
      if (awaitFloor()) {
        current.serve();
        tend(current);
      }
    } finally {
      peer = null;
      current.retire();
    }
  }

  private Peer load() throws IOException {
    boolean hadData = folder.hasData();
    try {
      return Peer.load(spec, node, folder, admission);
    } catch (IOException | RuntimeException e) {
      // A lone keeper has nobody to copy from, and an empty catalog would disown every blob.
      if (!hadData || spec.keepers().size() == 1) {
        throw e;
      }
      LOG.warn("keeper {} cannot read its data, and will copy the others'", node.id(), e);
      folder.setAside();
      hasServed = false;
      admission = newAdmission();
      return Peer.load(spec, node, folder, admission);
    }
  }

  /** Returns false if we were closed first, or the keepers changed. */
  private boolean awaitFloor() throws InterruptedException {
    long remindAt = System.nanoTime() + REMIND_EVERY.toNanos();
    while (admission.floor().isEmpty()) {
      if (System.nanoTime() - remindAt > 0) {
        LOG.warn(
            "keeper {} cannot know that its disk is current until it hears from keepers {}",
            node.id(),
            admission.unheard());
        remindAt += REMIND_EVERY.toNanos();
      }
      if (!pause(POLL) || isOutdated()) {
        return false;
      }
    }
    return true;
  }

  private void tend(Peer current) throws IOException, InterruptedException {
    long purgeAt = System.nanoTime();
    while (pause(POLL) && !isOutdated()) {
      if (!current.isHealthy()) {
        throw new IOException("ZooKeeper's server stopped; is its disk full?");
      }
      if (current.isServing()) {
        hasServed = true;
        folder.caughtUp();
        if (System.nanoTime() - purgeAt > 0) {
          folder.purge();
          purgeAt = System.nanoTime() + PURGE_EVERY.toNanos();
        }
      }
    }
  }

  private boolean isOutdated() {
    return latest.changes().ofKeepers() > spec.changes().ofKeepers();
  }

  /** Returns false if we are closed. */
  private boolean pause(Duration duration) throws InterruptedException {
    return !closed.await(duration.toMillis(), TimeUnit.MILLISECONDS);
  }

  private Admission newAdmission() {
    return new Admission(
        node.id(), spec.keepers(), folder.isDamaged(), status::ask, folder::isColdStartAllowed);
  }

  private static void requireFree(NodeSpec node, KeeperPort port) {
    Optional<IOException> refusal = whyNotFree(node, port);
    if (refusal.isPresent()) {
      throw new UserError(
          "node %s cannot listen on %s (%s): stop what uses it, or give the pool other ports"
              .formatted(node.name(), port.hostAndPort(node), refusal.get().getMessage()),
          refusal.get());
    }
  }

  private static Optional<IOException> whyNotFree(NodeSpec node, KeeperPort port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(port.address(node));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }
}
