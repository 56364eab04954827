package carpool.shuffle.health;

import carpool.shuffle.protocol.Messages;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Keeps a pod's TCP flows to what its link can carry. TCP never sends less than a few packets a
 * round trip, so too many flows overrun the link's queue however they back off. Then live nodes
 * fall silent for seconds, and their work is done and sent again. See
 * journal/congestion-control.md.
 *
 * <p>The measured rate is only a ceiling, since others may have taken the link since. So copies
 * start few, become more while each is fast, and are halved when one is slow.
 */
public final class TransferLimiter {
  static final double MIN_BYTES_PER_SECOND_FOR_A_FLOW = 240_000;
  private static final int MIN_COPIES = 4;

  /** A copy that ends within this time says nothing against the link, however few its bytes. */
  private static final long BRIEF_MILLIS = 250;

  /** One must have lasted this long for its rate to be held against the link. */
  private static final long TELLING_MILLIS = 1_000;

  /** What copies achieved is forgotten when there have been none for this long. */
  private static final long IDLE_MILLIS = 5_000;

  private static final long CONGESTION_MILLIS = 60_000;

  private final LongSupplier clockMillis;
  private final Queue<Runnable> waitingCopies = new ArrayDeque<>();
  private int sourcesForANode = Messages.MAX_FETCH_SOURCES;
  private int mostCopies = Integer.MAX_VALUE;
  private int copies;
  private double linkBytesPerSecond = Double.POSITIVE_INFINITY;
  private long trafficBytes;
  private int provenCopies = MIN_COPIES;
  private long lastCopyEndMillis;
  private long congestedAtMillis = Long.MIN_VALUE;

  TransferLimiter(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  void setLink(double bytesPerSecond, int nodes) {
    linkBytesPerSecond = bytesPerSecond;
    int affordable = (int) (bytesPerSecond / MIN_BYTES_PER_SECOND_FOR_A_FLOW);
    sourcesForANode = Math.max(1, Math.min(Messages.MAX_FETCH_SOURCES, affordable / nodes));
    mostCopies = Math.max(MIN_COPIES, affordable / 2);
    startMore();
  }

  /** Infinite until it has been measured. */
  public double linkBytesPerSecond() {
    return linkBytesPerSecond;
  }

  public void recordTraffic(long bytes) {
    trafficBytes += bytes;
  }

  /** The frames, pulls and copies that the pod is known to have put on the link. */
  long trafficBytes() {
    return trafficBytes;
  }

  /** From how many nodes one may pull at once. */
  int sourcesForANode() {
    boolean isCongested = congestedAtMillis > clockMillis.getAsLong() - CONGESTION_MILLIS;
    return isCongested && isMeasured() ? 1 : sourcesForANode;
  }

  /** Says that a flow between sound nodes was too slow, or fell silent. */
  void noteCongestion() {
    congestedAtMillis = clockMillis.getAsLong();
    provenCopies = Math.max(MIN_COPIES, provenCopies / 2);
  }

  /** Starts the copy of an output file in its turn. It must complete on the loop. */
  public <T> CompletableFuture<T> copy(long bytes, Supplier<CompletableFuture<T>> copy) {
    if (copies == 0 && clockMillis.getAsLong() - lastCopyEndMillis > IDLE_MILLIS) {
      provenCopies = MIN_COPIES;
    }
    CompletableFuture<Long> turn = new CompletableFuture<>();
    CompletableFuture<T> done = turn.thenCompose(startMillis -> copy.get());
    done.whenComplete(
        (value, failure) -> {
          copies--;
          learn(failure == null ? bytes : 0, turn.join());
          startMore();
        });
    waitingCopies.add(() -> turn.complete(clockMillis.getAsLong()));
    startMore();
    return done;
  }

  private void learn(long bytes, long startMillis) {
    lastCopyEndMillis = clockMillis.getAsLong();
    long millis = lastCopyEndMillis - startMillis;
    double flows = bytes * 1000.0 / Math.max(1, millis) / MIN_BYTES_PER_SECOND_FOR_A_FLOW;
    if (millis > TELLING_MILLIS && flows < 1) {
      // Those that began before the last halving suffered from the same crowd.
      if (startMillis >= congestedAtMillis) {
        noteCongestion();
      }
    } else if (bytes > 0 && (millis < BRIEF_MILLIS || flows > 2) && !waitingCopies.isEmpty()) {
      provenCopies = Math.min(mostCopies, provenCopies + 1);
    }
  }

  private boolean isMeasured() {
    return Double.isFinite(linkBytesPerSecond);
  }

  private void startMore() {
    while (copies < (isMeasured() ? Math.min(mostCopies, provenCopies) : mostCopies)
        && !waitingCopies.isEmpty()) {
      copies++;
      waitingCopies.remove().run();
    }
  }
}
