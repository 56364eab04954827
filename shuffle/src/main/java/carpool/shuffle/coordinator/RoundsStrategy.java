package carpool.shuffle.coordinator;

import carpool.shuffle.health.NodeTracker;
import java.util.List;
import java.util.Optional;

/** Spreads the partitions over the pod, and pushes their rows in rounds of coded frames. */
final class RoundsStrategy implements DeliveryStrategy {
  /** Owners are chosen once this part of the inputs has shown how large the partitions are. */
  private static final int SAMPLE_ONE_IN = 8;

  /** The driver keeps the sample's piece sizes until then, so its size is bounded. */
  private static final int MAX_SAMPLE_INPUTS = 2048;

  @Override
  public Optional<ShuffleDelivery> tryToStart(MappedStage stage, Progress progress) {
    if (!hasSample(stage, progress)) {
      return Optional.empty();
    }
    NodeTracker pod = stage.pod();
    List<List<Integer>> pairs = stage.plan().partnersListen(pod) ? pod.pairs() : List.of();
    return Optional.of(new Pushes(stage, assign(stage, progress), pairs));
  }

  static PartitionAssignment assign(MappedStage stage, Progress progress) {
    return PartitionAssignment.choose(stage.pod(), stage.plan(), progress.partitionBytes())
        .orResumed(stage.pod(), stage.plan(), stage.earlier(), progress.inputs());
  }

  /** A stage that is small so far waits, because its last inputs may have nearly all the rows. */
  static boolean hasSample(MappedStage stage, Progress progress) {
    return progress.accepted() * SAMPLE_ONE_IN >= progress.inputs()
            && !GatherStrategy.isSmallSoFar(stage, progress)
        || progress.accepted() == MAX_SAMPLE_INPUTS;
  }
}
