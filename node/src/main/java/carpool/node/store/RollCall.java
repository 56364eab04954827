package carpool.node.store;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Gives a blob's holders in the order in which they answer, so that a silent one costs a reader its
 * head start and not a call's whole timeout. Used by one thread.
 */
final class RollCall {
  private static final long HEAD_START_MILLIS = 500;

  private final Queue<Integer> uncalled;
  private final IntFunction<CompletableFuture<?>> call;
  private final Map<Integer, CompletableFuture<Answer>> awaited = new HashMap<>();

  /**
   * @param reply to be awaited. The only holder that is left is not called, and counts as having
   *     answered.
   */
  record Answer(int holder, CompletableFuture<?> reply) {}

  /**
   * @param holders the best first
   * @param call asks one a cheap question
   */
  RollCall(List<Integer> holders, IntFunction<CompletableFuture<?>> call) {
    this.uncalled = new ArrayDeque<>(holders.stream().distinct().toList());
    this.call = call;
  }

  boolean hasNext() {
    return !uncalled.isEmpty() || !awaited.isEmpty();
  }

  /** Blocks. Each holder is given once, whatever its answer was. */
  Answer next() {
    if (awaited.isEmpty() && uncalled.size() == 1) {
      return new Answer(uncalled.remove(), CompletableFuture.completedFuture(null));
    }
    Object first = null;
    while (first == null) {
      if (!uncalled.isEmpty() && awaited.values().stream().noneMatch(CompletableFuture::isDone)) {
        int holder = uncalled.remove();
        CompletableFuture<?> reply = call.apply(holder);
        Answer answer = new Answer(holder, reply);
        awaited.put(
            holder,
            reply
                .handle((value, failure) -> answer)
                .completeOnTimeout(answer, Answers.TIMEOUT_SECONDS, TimeUnit.SECONDS));
      }
      first =
          Answers.await(
              CompletableFuture.anyOf(awaited.values().toArray(CompletableFuture<?>[]::new))
                  .completeOnTimeout(null, HEAD_START_MILLIS, TimeUnit.MILLISECONDS));
    }
    Answer answer = (Answer) first;
    awaited.remove(answer.holder());
    return answer;
  }
}
