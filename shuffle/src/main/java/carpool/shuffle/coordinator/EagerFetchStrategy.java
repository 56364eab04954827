package carpool.shuffle.coordinator;

import java.util.Optional;

/**
 * Has the owner fetch each result as soon as it is accepted. This is for tasks with side effects,
 * which would have to run again if the only copy of a result were lost with its node.
 */
final class EagerFetchStrategy implements DeliveryStrategy {
  @Override
  public Optional<ShuffleDelivery> tryToStart(MappedStage stage, Progress progress) {
    PartitionAssignment owner =
        PartitionAssignment.choose(stage.pod(), stage.plan(), progress.partitionBytes());
    return Optional.of(new FetchDelivery(stage, owner, EarlyFetches.Pace.AT_ONCE));
  }
}
