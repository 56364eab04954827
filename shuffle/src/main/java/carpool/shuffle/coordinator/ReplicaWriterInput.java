package carpool.shuffle.coordinator;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The rows for replica writers: nodes that make an output's second copy by reducing the same rows
 * into the same bytes. That is decided late, when the first parts have shown how large the output
 * is.
 */
public interface ReplicaWriterInput {
  /** The nodes that have all of an input's rows already. Both partners do, if both listened. */
  List<Integer> holders(int input);

  /** The other nodes that have fetched an input's rows, as for another job. */
  default List<Integer> fetchers(int input) {
    return List.of();
  }

  /**
   * Starts to bring these inputs' rows to a stand-in writer, whose tasks would otherwise fetch them
   * at the shuffle's cost. Completes with the bytes that this put on the link.
   */
  default CompletableFuture<Long> supplyStandIn(List<Integer> inputs, int node) {
    return CompletableFuture.completedFuture(0L);
  }

  /**
   * Is writing twice cheaper than copying the files?
   *
   * @param outputBytes what the whole output is expected to weigh
   * @param taskMillis how long it is expected to take to write once
   * @param isSent whether the replica writers have their rows already
   */
  boolean pays(long outputBytes, long taskMillis, boolean isSent);

  /**
   * May change the writers that were chosen, so that inputs whose rows travel together have one.
   */
  default List<Integer> regroup(List<Integer> writers) {
    return writers;
  }

  /** Sends each input's rows to its writer. Completes with the bytes that this put on the link. */
  CompletableFuture<Long> supply(List<Integer> writers);
}
