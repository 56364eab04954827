package carpool.node;

import carpool.exchange.DiskBudget;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.RefusedException;
import carpool.link.TcpCalls;
import carpool.link.UdpFrames;
import carpool.link.UnreachableException;
import carpool.pool.Lease;
import carpool.pool.NodeSpec;
import carpool.pool.Pool;
import carpool.pool.PoolSpec;
import carpool.pool.StoredFile;
import carpool.pool.UserError;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/**
 * Stores a client's bytes on nodes, with one multicast for all of a blob's holders. Thread-safe.
 *
 * <p>What it uploaded is safe from collection until it is closed. Commit with {@link #lease} before
 * that; whatever is not committed is then collected.
 */
public final class Uploader implements Closeable {
  /** How long a node that did not answer is passed over, so that not every upload waits for it. */
  private static final long SUSPICION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Pool pool;
  private final Placement placement;
  private final TcpCalls calls;
  private final UdpFrames frames;
  private final Meter meter = new Meter();
  private final Map<Integer, Long> silentSinceNanos = new ConcurrentHashMap<>();
  private final Queue<StoredFile> uploaded = new ConcurrentLinkedQueue<>();
  private Lease lease;

  public Uploader(Pool pool) {
    PoolSpec spec = pool.spec();
    this.pool = pool;
    this.placement = new Placement(spec.nodes());
    this.lease = pool.catalog().lease();
    this.calls = pool.newCalls(null);
    try {
      this.frames =
          UdpFrames.open(
              pool.secret(),
              -1,
              null,
              spec.multicastGroup(),
              new MulticastCheck(spec, pool.secret(), null).check(),
              node -> spec.node(node).socketAddress(),
              payload -> {});
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while probing the network", e);
    }
  }

  /**
   * Blocks until the bytes are synced on the holders that the result names. One that fails is left
   * out, or replaced if that would leave the blob at the mercy of one node or host.
   *
   * @param bytes not empty
   * @throws UserError if too few nodes can take it
   */
  public StoredFile upload(String name, byte[] bytes, long rows, List<Integer> holders) {
    Digest digest = Digest.of(bytes);
    List<Integer> stored = new ArrayList<>();
    Map<Integer, RuntimeException> failures = new TreeMap<>();
    send(
        bytes,
        digest,
        holders.stream().filter(node -> !suspected(node)).toList(),
        stored,
        failures);
    while (!placement.isSafe(stored)) {
      int next =
          substitute(digest, stored, failures.keySet()).orElseThrow(() -> noRoom(name, failures));
      send(bytes, digest, List.of(next), stored, failures);
    }
    stored.sort(null);
    StoredFile file = new StoredFile(name, digest, bytes.length, rows, stored);
    uploaded.add(file);
    return file;
  }

  /**
   * The lease to commit with, once every upload has returned. If the first was lost, in a long
   * pause or a partition, this takes another and checks that the blobs outlived the interval.
   *
   * @throws UserError if they did not
   */
  public synchronized Lease lease() {
    if (!lease.isHeld()) {
      Lease fresh = pool.catalog().lease();
      try {
        uploaded.forEach(this::reclaim);
      } catch (RuntimeException e) {
        fresh.close();
        throw e;
      }
      lease = fresh;
    }
    return lease;
  }

  /** What the uploads so far have put on the link. */
  public long wireBytes() {
    return meter.bytes();
  }

  @Override
  public synchronized void close() {
    frames.close();
    calls.close();
    lease.close();
  }

  private void send(
      byte[] bytes,
      Digest digest,
      List<Integer> nodes,
      List<Integer> stored,
      Map<Integer, RuntimeException> failures) {
    failures.putAll(new OutgoingUpload(calls, frames, meter, bytes, digest).sendTo(nodes));
    for (int node : nodes) {
      if (!failures.containsKey(node)) {
        stored.add(node);
        silentSinceNanos.remove(node);
      } else if (failures.get(node) instanceof UnreachableException) {
        silentSinceNanos.put(node, System.nanoTime());
      }
    }
  }

  private boolean suspected(int node) {
    Long since = silentSinceNanos.get(node);
    return since != null && System.nanoTime() - since < SUSPICION_NANOS;
  }

  private Optional<Integer> substitute(Digest digest, List<Integer> stored, Set<Integer> failed) {
    Set<Integer> untried = new HashSet<>();
    pool.spec().nodes().stream().map(NodeSpec::id).forEach(untried::add);
    untried.removeAll(failed);
    List<Integer> ranked = placement.rank(digest, stored, untried, List.of());
    return ranked.stream()
        .filter(node -> !suspected(node))
        .findFirst()
        .or(ranked.stream()::findFirst);
  }

  private void reclaim(StoredFile file) {
    List<Integer> confirmed = new ArrayList<>();
    RuntimeException failure = null;
    for (int holder : file.holders()) {
      try {
        Answers.await(new StoreClient(calls).copy(holder, file));
        confirmed.add(holder);
      } catch (RefusedException | UnreachableException e) {
        failure = e;
      }
    }
    if (!placement.isSafe(confirmed)) {
      throw new UserError(
          "the load was out of touch with the pool for too long, and its chunks were given up:"
              + " run it again",
          failure);
    }
  }

  private static UserError noRoom(String name, Map<Integer, RuntimeException> failures) {
    for (RuntimeException failure : failures.values()) {
      if (failure instanceof RefusedException refused && refused.code() == DiskBudget.FULL) {
        return new UserError(
            "the table does not fit (%s): use a lower --coding, or give the nodes more disk"
                .formatted(refused.getMessage()));
      }
    }
    return new UserError(
        "too few nodes could store %s (%s): see `carpool status`, and restart them with `carpool up`"
            .formatted(name, failures.values().iterator().next().getMessage()));
  }
}
