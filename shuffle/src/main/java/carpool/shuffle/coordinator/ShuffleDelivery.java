package carpool.shuffle.coordinator;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Moves one stage's rows to the nodes that will read them. It may lose rows or leave a node out,
 * because a reader's node verifies its partitions, and fetches what it lacks, before a task starts.
 */
interface ShuffleDelivery {
  /** Called once for each input, when its map output has been accepted. */
  void add(int input);

  /**
   * Called when all inputs have been added. Completes when every owner has verified its partitions,
   * or has failed to.
   */
  CompletableFuture<Void> finish();

  /** The nodes that the partition was sent to. The one that it was assigned to is first. */
  List<Integer> holders(int partition);

  /** A node that was not sent the partition, but has kept the frames for its holder. */
  default Optional<Integer> listener(int partition) {
    return Optional.empty();
  }
}
