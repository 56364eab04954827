package carpool.metadata.zookeeper;

import carpool.metadata.spec.NodeSpec;
import carpool.metadata.spec.PoolSpec;
import carpool.metadata.zookeeper.ServerStatus.DiskVersion;
import carpool.metadata.zookeeper.ServerStatus.State;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which ZooKeeper servers still have every write that they acknowledged, so that a majority
 * of such servers need not wait for the rest. Thread-safe.
 *
 * <p>A disk is <i>verified</i> if it is the original on which the server last caught up ({@link
 * DiskMarker}), its log goes as far as the server noted before its last acknowledgement, and no
 * server that answers has seen another disk or a longer log there ({@link SeenDisks}). The safety
 * argument is in journal/zookeeper-restart-with-a-server-down.md.
 */
final class DiskVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(DiskVerifier.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final int self;
  private final DiskMarker marker;
  private final SeenDisks seen;
  private final Map<Integer, ServerStatus> answers = new HashMap<>();
  private PoolSpec spec;
  private Peer peer;
  private long diskId = RANDOM.nextLong();
  private boolean isVerified;

  /** Above the number in {@link #spec} if the node started with an old pool.json. */
  private int serverChanges;

  DiskVerifier(PoolSpec spec, NodeSpec node) {
    ZooKeeperFolder folder = new ZooKeeperFolder(node);
    this.spec = spec;
    self = node.id();
    marker = new DiskMarker(folder.data(), folder.logEnd(), spec.id() + "/" + self);
    seen = new SeenDisks(node.zooKeeper().resolve("seen-disks"));
  }

  /** Examines the disk that a server has just loaded. Call it before that server answers anyone. */
  synchronized void inspect(PoolSpec current, Peer loaded) throws IOException {
    spec = current;
    peer = loaded;
    answers.clear();
    seen.load(spec.keepers());
    int changes = spec.changes().ofKeepers();
    // A marker that is two changes behind is from an earlier time as a server.
    Optional<DiskMarker.Contents> found =
        marker
            .read()
            .filter(it -> it.serverChanges() >= changes - 1)
            .filter(it -> marker.logEnd().isReachedBy(loaded.durablePosition().zxid()));
    if (found.isPresent()) {
      diskId = found.get().diskId();
    } else if (isVerified) {
      diskId = RANDOM.nextLong();
    }
    isVerified = found.isPresent();
    serverChanges = Math.max(changes, found.map(DiskMarker.Contents::serverChanges).orElse(0));
    if (isVerified && found.get().serverChanges() < changes) {
      // Deleted first, so that even on a full disk the earlier set of servers loses this member.
      marker.delete();
      writeMarker();
    }
  }

  /**
   * The disk has lost writes. It stays unverified, across restarts, until the server catches up.
   */
  synchronized void distrust() throws IOException {
    isVerified = false;
    diskId = RANDOM.nextLong();
    marker.delete();
  }

  /** Call this before the server writes to its log, which would erase the signs of a restore. */
  synchronized void deleteMarkerIfUnverified() throws IOException {
    if (!isVerified) {
      marker.delete();
    }
  }

  /** The server's log is complete up to the epoch of a leader that {@link Admission} accepted. */
  synchronized void caughtUp() throws IOException {
    writeMarker();
    isVerified = true;
  }

  synchronized ServerStatus status(Position position) {
    Position synced = isVerified ? peer.durablePosition() : Position.EMPTY;
    return new ServerStatus(position, state(), new DiskVersion(self, diskId, synced), seen.all());
  }

  /** Remembers the disk of a server that has called or answered this one. */
  synchronized void observe(ServerStatus theirs) {
    // A claim to be verified is what the record is there to check, so it must not change it.
    if (theirs.state() != State.VERIFIED) {
      seen.record(theirs.disk());
    }
  }

  /** Returns false if the answer shows that this server's disk is not what {@code sent} claimed. */
  synchronized boolean recordAnswer(ServerStatus sent, ServerStatus answer) {
    observe(answer);
    answers.put(answer.disk().server(), answer);
    if (!answer.contradicts(sent)) {
      return true;
    }
    LOG.warn(
        "ZooKeeper server {} has an older disk than server {} has seen there, and must catch up",
        self,
        answer.disk().server());
    try {
      distrust();
    } catch (IOException e) {
      LOG.warn("cannot mark {} as out of date: {}", marker.folder(), e.toString());
    }
    return false;
  }

  /**
   * Whether the servers that have answered include a majority with verified disks, which therefore
   * has every confirmed write. A server that is not verified itself must have heard from the leader
   * too, which may still count an acknowledgement that this server has forgotten.
   */
  synchronized boolean hasVerifiedMajority() {
    ServerStatus own = status(peer.position());
    List<ServerStatus> all = Stream.concat(Stream.of(own), answers.values().stream()).toList();
    long lastEpoch = all.stream().mapToLong(it -> it.position().epoch()).max().orElseThrow();
    Optional<ServerStatus> reference =
        own.state() != State.UNVERIFIED
            ? Optional.of(own)
            : all.stream()
                .filter(it -> it.state() == State.LEADING && it.position().epoch() == lastEpoch)
                .findAny();
    long catalog = reference.map(it -> it.position().origin()).orElse(0L);
    long verified =
        all.stream()
            .filter(it -> it.state() != State.UNVERIFIED && it.position().origin() == catalog)
            .filter(it -> all.stream().noneMatch(other -> other.contradicts(it)))
            .count();
    return catalog != 0 && 2 * verified > spec.keepers().size();
  }

  private State state() {
    if (!isVerified || serverChanges > spec.changes().ofKeepers()) {
      return State.UNVERIFIED;
    }
    if (!peer.isServing()) {
      return State.VERIFIED;
    }
    return peer.isLeading() ? State.LEADING : State.FOLLOWING;
  }

  private void writeMarker() throws IOException {
    var contents = new DiskMarker.Contents(diskId, serverChanges);
    if (!marker.read().equals(Optional.of(contents))) {
      marker.write(contents);
    }
  }
}
