package carpool.shuffle.coordinator;

import carpool.coding.Member;
import carpool.coding.OutputHolders;
import carpool.coding.Ownership;
import carpool.shuffle.health.NodeTracker;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Multicasts an uncoded stage to each partition's owner and to its replica writer, so that an
 * output's second copy needs no second shuffle. Mirrored pairs do that by themselves. See
 * journal/listeners.md.
 */
final class ListenerStrategy implements DeliveryStrategy {
  private final Audience.OwnersAndReplicaWriters audience;

  ListenerStrategy(Audience.OwnersAndReplicaWriters audience) {
    this.audience = audience;
  }

  @Override
  public Optional<ShuffleDelivery> tryToStart(MappedStage stage, Progress progress) {
    NodeTracker pod = stage.pod();
    Shuffle.Plan plan = stage.plan();
    double expectedBytes = (double) progress.totalBytes() * progress.inputs() / progress.accepted();
    if (plan.isCoded()
        || plan.partitions() == 1
        || !pod.hasMulticast()
        || !pod.pairs().isEmpty()
        || pod.availableMembers().isEmpty()
        || !RoundsStrategy.hasSample(stage, progress)
        || !audience.paysAt().test(expectedBytes)) {
      return Optional.empty();
    }
    PartitionAssignment assignment = RoundsStrategy.assign(stage, progress);
    int[] owners = assignment.owners().stream().mapToInt(Integer::intValue).toArray();
    int[] listeners = listeners(pod, plan, owners, progress.partitionBytes());
    List<List<Integer>> receivers =
        IntStream.range(0, owners.length)
            .mapToObj(
                p ->
                    listeners[p] == Ownership.NONE
                        ? List.of(owners[p])
                        : List.of(owners[p], listeners[p]))
            .toList();
    return Optional.of(new Multicasts(stage, receivers, 1));
  }

  /** The sides of a join have other shares and sizes, so their listeners go by the owner alone. */
  private int[] listeners(NodeTracker pod, Shuffle.Plan plan, int[] owners, long[] bytes) {
    List<Member> live = pod.availableMembers();
    if (plan.joined().isPresent()) {
      return Ownership.twinsByOwner(owners, live, pod::areApart);
    }
    return audience.isNeeded()
        ? OutputHolders.twins(owners, live, pod::areApart)
        : Ownership.twinsBySize(owners, bytes, live, pod::areApart);
  }
}
