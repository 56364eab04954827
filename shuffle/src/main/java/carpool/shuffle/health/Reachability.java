package carpool.shuffle.health;

import carpool.coding.Member;
import carpool.link.Meter;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Ping;
import carpool.shuffle.protocol.Pong;
import carpool.shuffle.protocol.Probe;
import carpool.shuffle.protocol.ProbeResult;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives one node its {@link NodeState}, from its answers to the driver, the bytes that anyone gets
 * from it, and whether the other nodes can reach it too. A node that is new or has failed must
 * answer with full-size packets. Otherwise one that drops only large packets would be readmitted by
 * each small ping, and would stall each transfer that followed.
 */
final class Reachability {
  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);
  private static final long BEAT_MILLIS = 500;
  private static final int SUSPECT_AFTER_BEATS = 5;

  /** A node that sends, but not to its driver, is of no use to it. */
  private static final int GONE_AFTER_BEATS = 20;

  private static final int BEATS_A_PING_WHEN_IDLE = 10;
  private static final long EXAMINE_AGAIN_MILLIS = 2_000;
  private static final int MAX_WITNESSES = 15;

  private final NodeTracker pod;
  private final int node;
  private final long epoch;
  private final Meter meter;
  private final RecentRate sent = new RecentRate();
  private boolean answering = true;
  private boolean passedFullSize;
  private boolean hasEverAnswered;
  private boolean pinging;
  private boolean cutOff;
  private boolean ended;
  private int outages;
  private int restedBeats;
  private int beatsWithoutAnswer;
  private long trafficBytes = -1;
  private CompletableFuture<Void> examination = CompletableFuture.completedFuture(null);

  /**
   * Since the ping that is under way was sent. Counted and not timed, or a driver that had stalled
   * would suspect every node at once.
   */
  private int lateBeats;

  /** The last of those beats, in which nobody is known to have had a byte from the node. */
  private int silentBeats;

  Reachability(NodeTracker pod, int node, long epoch, Meter meter) {
    this.pod = pod;
    this.node = node;
    this.epoch = epoch;
    this.meter = meter;
  }

  /** Call once: it goes on until {@link #end}. */
  void beat() {
    if (ended) {
      return;
    }
    pod.loop().schedule(BEAT_MILLIS, this::beat);
    beatsWithoutAnswer += pinging || !answering ? 1 : 0;
    if (pinging) {
      lateBeats++;
      silentBeats++;
      recordSighting(pod.calls().silentMillis(node));
      return;
    }
    if (pod.isIdle() && answering && ++restedBeats < BEATS_A_PING_WHEN_IDLE) {
      return;
    }
    restedBeats = 0;
    pinging = true;
    Ping.Builder ping =
        Ping.newBuilder()
            .setEpoch(epoch)
            .setMaxSources(pod.transferLimiter().sourcesForANode())
            .addAllExcluded(pod.network().excludedMembers())
            .addAllLate(pod.network().lateMembers());
    CompletableFuture<byte[]> answer = pod.probe(node, Messages.request().setPing(ping), meter);
    if (!passedFullSize) {
      answer =
          answer.thenCombine(
              pod.probe(node, Messages.echo(Messages.FULL_SIZE_BYTES), meter), (it, echo) -> it);
    }
    answer
        .thenApply(this::read)
        .whenComplete((knewUs, failure) -> pinged(failure == null, failure == null && knewUs));
  }

  /** Passes on the node's traffic, and returns whether it had heard from this driver before. */
  private boolean read(byte[] answer) {
    Pong pong = Messages.parse(Pong.parser(), answer);
    long totalBytes = pong.getWireBytes();
    if (epoch > 0 && trafficBytes >= 0) {
      pod.transferLimiter().recordTraffic(Math.max(0, totalBytes - trafficBytes));
    }
    trafficBytes = totalBytes;
    sent.record(pod.loop().nowMillis(), pong.getSentBytes());
    pong.getSightingsList().forEach(pod.network()::recordSighting);
    pod.setPieceBudgetBytes(node, pong.getPieceBudgetBytes());
    if (pong.getFormerDriverSilentMillis() > 0) {
      pod.faultLog().recordFormerDriver(pong.getFormerDriverSilentMillis());
    }
    if (pong.hasStages()) {
      pod.knownStages().setListed(node, pong.getStages().getPrefixesList());
    }
    return pong.getKnewDriver();
  }

  /** The driver or a peer had a byte from the node so long ago. */
  void recordSighting(long silentMillis) {
    silentBeats = (int) Math.min(silentBeats, silentMillis / BEAT_MILLIS);
  }

  void end() {
    ended = true;
  }

  /** Until its next answer. */
  void assumeDown() {
    answering = false;
  }

  /** Until it has shown that it reaches its peers. */
  void assumeCutOff() {
    cutOff = true;
    examine();
  }

  private void pinged(boolean answered, boolean knewUs) {
    if (answering != answered) {
      LOG.warn("{} {}", pod.name(node), answered ? "is back" : "does not answer");
    }
    answering = answered;
    hasEverAnswered |= answered;
    passedFullSize = answered;
    beatsWithoutAnswer = answered ? 0 : beatsWithoutAnswer;
    outages += knewUs ? 0 : 1;
    pinging = false;
    lateBeats = 0;
    silentBeats = 0;
  }

  NodeState state() {
    if (hasFailed()
        || ended
        || silentBeats >= SUSPECT_AFTER_BEATS
        || lateBeats >= GONE_AFTER_BEATS) {
      return NodeState.GONE;
    }
    return lateBeats >= SUSPECT_AFTER_BEATS ? NodeState.SUSPECT : NodeState.SOUND;
  }

  boolean isReachable() {
    return state() != NodeState.GONE;
  }

  /** Would a peer's word that the node still sends make a difference? */
  boolean isLate() {
    return !hasFailed() && lateBeats > 0 && lateBeats < GONE_AFTER_BEATS;
  }

  /** Stronger than being gone, which a short silence is enough for: calls to it have failed. */
  boolean hasFailed() {
    return !answering || cutOff;
  }

  boolean isSilent() {
    return beatsWithoutAnswer >= SUSPECT_AFTER_BEATS && state() == NodeState.GONE;
  }

  /** From a beat before it counts as unreachable. */
  boolean isFallingSilent() {
    return beatsWithoutAnswer >= SUSPECT_AFTER_BEATS - 1;
  }

  boolean hasEverAnswered() {
    return hasEverAnswered;
  }

  /** How long the driver has been asking in vain, not counting its own stalls. */
  long silentMillis() {
    return beatsWithoutAnswer * BEAT_MILLIS;
  }

  /** As of its last answer to a ping. */
  double sentBytesPerSecond() {
    return answering ? sent.bytesPerSecond() : 0;
  }

  int outages() {
    return outages;
  }

  /** Has the node ping some peers. While many are silent to it, it counts as unreachable. */
  CompletableFuture<Void> examine() {
    if (examination.isDone()) {
      List<Integer> witnesses =
          pod.members().stream()
              .map(Member::node)
              .filter(peer -> peer != node && pod.isReachable(peer))
              .sorted(Comparator.comparing(peer -> !pod.areApart(node, peer)))
              .limit(MAX_WITNESSES)
              .toList();
      Probe.Builder probe = Probe.newBuilder().addAllPeers(witnesses).setFullSize(true);
      examination =
          pod.probe(node, Messages.request().setProbe(probe), meter)
              .thenApply(answer -> Messages.parse(ProbeResult.parser(), answer).getSilentList())
              .thenApply(silent -> isManyOf(silent, witnesses))
              .exceptionally(failure -> cutOff)
              .thenAccept(this::examined);
    }
    return examination;
  }

  /** One silent peer could be either's fault, and one that has since failed proves nothing. */
  private boolean isManyOf(List<Integer> silent, List<Integer> witnesses) {
    long count = silent.stream().filter(pod::isReachable).count();
    return count > 1 && 4 * count > witnesses.size();
  }

  private void examined(boolean isCutOff) {
    if (cutOff != isCutOff) {
      LOG.warn("{} {} its peers", pod.name(node), isCutOff ? "is cut off from" : "again reaches");
    }
    cutOff = isCutOff;
    if (cutOff && !ended) {
      pod.loop().schedule(EXAMINE_AGAIN_MILLIS, this::examine);
    }
  }
}
