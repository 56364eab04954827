package carpool.shuffle.coordinator;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The other way to a second copy of an output: a twin is sent the same rows, coded, and writes the
 * same bytes. It is chosen late, when the first parts have shown how large the output is.
 */
public interface ReplicaWriterInput {
  /** Given what the whole output is expected to weigh, and to take to write once. */
  boolean pays(long outputBytes, long taskMillis);

  /** May change the twins that were chosen, so that inputs whose rows travel together have one. */
  default List<Integer> regroup(List<Integer> twins) {
    return twins;
  }

  /** Pushes each input's rows to its twin. Completes with the bytes that this put on the link. */
  CompletableFuture<Long> supply(List<Integer> twins);
}
