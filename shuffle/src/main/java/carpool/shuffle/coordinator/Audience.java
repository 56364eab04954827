package carpool.shuffle.coordinator;

import java.util.List;
import java.util.function.DoublePredicate;

/** The nodes that a stage's partitions are meant for. */
public sealed interface Audience {
  Audience OWNERS = new Owners();

  /** Each partition goes to the owner that the shuffle chooses. */
  record Owners() implements Audience {}

  /**
   * An output is written from the partitions. If the stage is not coded, the node that would write
   * each part a second time listens to the owner's frames.
   *
   * @param paysAt whether that is worth while for a stage of so many bytes
   * @param isNeeded whether another job will read the output
   */
  record OwnersAndReplicaWriters(DoublePredicate paysAt, boolean isNeeded) implements Audience {}

  /** Each partition is read beside a chunk, on all of these holders of the chunk. */
  record Holders(List<List<Integer>> nodesByPartition) implements Audience {}

  /**
   * The stage's only partition is read by tasks on all nodes.
   *
   * @param minBytes a smaller stage goes to one owner, and its reader must pass it on
   */
  record EveryNode(long minBytes) implements Audience {}
}
