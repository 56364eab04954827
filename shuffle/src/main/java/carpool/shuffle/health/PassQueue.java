package carpool.shuffle.health;

import carpool.shuffle.protocol.Messages;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Shares the daemons' buffers among the passes of all a pod's stages. A pass has the same slot on
 * every node. Only one pass is loaded at a time, so that the disks read for one while the link
 * carries the other.
 */
public final class PassQueue {
  private record Waiting(int priority, long number, CompletableFuture<Integer> slot) {}

  private final Queue<Integer> freeSlots =
      new ArrayDeque<>(IntStream.range(0, Messages.PASS_SLOTS).boxed().toList());
  private final Queue<Waiting> waiting =
      new PriorityQueue<>(
          Comparator.comparingInt(Waiting::priority).thenComparingLong(Waiting::number));
  private long queued;
  private boolean isLoading;
  private boolean isStarting;

  /**
   * Runs a pass in its turn. Both steps must complete on the loop.
   *
   * @param priority lower goes first
   * @param load is given the slot, which stays the pass's own until {@code send} has completed
   */
  public CompletableFuture<Void> run(
      int priority,
      IntFunction<CompletableFuture<Void>> load,
      Supplier<CompletableFuture<Void>> send) {
    CompletableFuture<Integer> slot = new CompletableFuture<>();
    CompletableFuture<Void> done =
        slot.thenCompose(load::apply)
            .whenComplete(
                (loaded, failure) -> {
                  isLoading = false;
                  startMore();
                })
            .thenCompose(loaded -> send.get())
            .whenComplete(
                (sent, failure) -> {
                  freeSlots.add(slot.join());
                  startMore();
                });
    waiting.add(new Waiting(priority, queued++, slot));
    startMore();
    return done;
  }

  private void startMore() {
    // A pass whose nodes have all failed ends at once. The loop below then carries on.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!isLoading && !freeSlots.isEmpty() && !waiting.isEmpty()) {
      isLoading = true;
      waiting.remove().slot.complete(freeSlots.remove());
    }
    isStarting = false;
  }
}
