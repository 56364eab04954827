package carpool.shuffle.health;

import carpool.shuffle.protocol.Messages;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a pod's TCP flows to what its link can carry. TCP never sends less than a few packets a
 * round trip, so too many flows overrun the link's queue however they back off. Then live nodes
 * fall silent for seconds, and their work is done and sent again. See
 * journal/congestion-control.md.
 */
public final class TransferLimiter {
  private static final double MIN_BYTES_PER_SECOND_FOR_A_FLOW = 240_000;
  private static final int MIN_COPIES = 4;

  private final Queue<Runnable> waitingCopies = new ArrayDeque<>();
  private int sourcesForANode = Messages.MAX_FETCH_SOURCES;
  private int mostCopies = Integer.MAX_VALUE;
  private int copies;
  private double linkBytesPerSecond = Double.POSITIVE_INFINITY;
  private long trafficBytes;

  void setLink(double bytesPerSecond, int nodes) {
    linkBytesPerSecond = bytesPerSecond;
    int affordable = (int) (bytesPerSecond / MIN_BYTES_PER_SECOND_FOR_A_FLOW);
    sourcesForANode = Math.max(1, Math.min(Messages.MAX_FETCH_SOURCES, affordable / nodes));
    mostCopies = Math.max(MIN_COPIES, affordable / 2);
    startMore();
  }

  /** Infinite until it has been measured. */
  double linkBytesPerSecond() {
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
    return sourcesForANode;
  }

  /** Starts the copy of an output file in its turn. It must complete on the loop. */
  public <T> CompletableFuture<T> copy(Supplier<CompletableFuture<T>> copy) {
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<T> done = turn.thenCompose(now -> copy.get());
    done.whenComplete(
        (value, failure) -> {
          copies--;
          startMore();
        });
    waitingCopies.add(() -> turn.complete(null));
    startMore();
    return done;
  }

  private void startMore() {
    while (copies < mostCopies && !waitingCopies.isEmpty()) {
      copies++;
      waitingCopies.remove().run();
    }
  }
}
