package carpool.exchange.driver;

import carpool.coding.Member;
import carpool.exchange.Request;
import carpool.link.Meter;
import carpool.link.WireReader;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Whether one node answers the driver, and whether the other nodes can reach it too. */
final class Reachability {
  private static final Logger LOG = LoggerFactory.getLogger(Reachability.class);
  private static final long BEAT_MILLIS = 500;
  private static final int SUSPECT_AFTER_BEATS = 5;
  private static final int BEATS_A_PING_WHEN_IDLE = 10;
  private static final long EXAMINE_AGAIN_MILLIS = 2_000;
  private static final int MOST_WITNESSES = 7;

  private final Pod pod;
  private final int node;
  private final long epoch;
  private final Meter meter;
  private boolean answering = true;
  private boolean pinging;
  private boolean cutOff;
  private boolean ended;
  private int outages;
  private int restedBeats;
  private CompletableFuture<Void> examination = CompletableFuture.completedFuture(null);

  /** Counted and not timed, or a driver that had stalled would suspect every node at once. */
  private int silentBeats;

  Reachability(Pod pod, int node, long epoch, Meter meter) {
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
    if (pinging) {
      silentBeats++;
      return;
    }
    if (pod.isIdle() && answering && ++restedBeats < BEATS_A_PING_WHEN_IDLE) {
      return;
    }
    restedBeats = 0;
    pinging = true;
    pod.call(node, new Request.Ping(epoch, pod.flows().sourcesForANode()), meter)
        .thenApply(answer -> new WireReader(answer).bool())
        .whenComplete((knewUs, failure) -> pinged(failure == null, failure == null && knewUs));
  }

  void end() {
    ended = true;
  }

  private void pinged(boolean answered, boolean knewUs) {
    if (answering != answered) {
      LOG.warn("{} {}", pod.name(node), answered ? "is back" : "does not answer");
    }
    answering = answered;
    outages += knewUs ? 0 : 1;
    pinging = false;
    silentBeats = 0;
  }

  boolean isReachable() {
    return answering && silentBeats < SUSPECT_AFTER_BEATS && !cutOff && !ended;
  }

  int outages() {
    return outages;
  }

  /** Has the node ping some peers. While most are silent to it, it counts as unreachable. */
  CompletableFuture<Void> examine() {
    if (examination.isDone()) {
      List<Integer> witnesses =
          pod.members().stream()
              .map(Member::node)
              .filter(peer -> peer != node && pod.isReachable(peer))
              .sorted(Comparator.comparing(peer -> !pod.areApart(node, peer)))
              .limit(MOST_WITNESSES)
              .toList();
      examination =
          pod.call(node, new Request.Probe(witnesses), meter)
              .thenApply(answer -> new WireReader(answer).ints())
              .thenApply(silent -> isMostOf(silent, witnesses))
              .exceptionally(failure -> cutOff)
              .thenAccept(this::examined);
    }
    return examination;
  }

  /** One silent peer could be either's fault, and one that has since failed proves nothing. */
  private boolean isMostOf(List<Integer> silent, List<Integer> witnesses) {
    long count = silent.stream().filter(pod::isReachable).count();
    return count > 1 && 2 * count > witnesses.size();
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
