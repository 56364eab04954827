package carpool.shuffle.coordinator;

import java.util.Optional;

/** Has one node fetch a stage that turns out so small that rounds would send more than its rows. */
final class GatherStrategy implements DeliveryStrategy {
  @Override
  public Optional<ShuffleDelivery> tryToStart(MappedStage stage, Progress progress) {
    if (progress.accepted() < progress.inputs() || !isSmallSoFar(stage, progress)) {
      return Optional.empty();
    }
    Optional<Integer> home = stage.pod().home().filter(any -> RideHome.anyRode(stage));
    if (home.isPresent()) {
      return Optional.of(new RideHome(stage, home.get()));
    }
    PartitionAssignment oneNode =
        stage.plan().prefersHome()
            ? PartitionAssignment.choose(stage.pod(), stage.plan(), progress.partitionBytes())
            : PartitionAssignment.toOneNode(stage.pod(), stage.plan());
    return Optional.of(new FetchDelivery(stage, oneNode, EarlyFetches.Pace.IN_BATCHES));
  }

  static boolean isSmallSoFar(MappedStage stage, Progress progress) {
    return progress.totalBytes() < stage.plan().maxGatheredBytes();
  }
}
