package carpool.shuffle.coordinator;

import carpool.shuffle.tasks.Reruns;
import java.util.Arrays;
import java.util.Optional;

/**
 * Decides when a stage's rows start to move, which nodes get them, and by which {@link
 * ShuffleDelivery}. To add a way of delivering a shuffle, implement this and name it in {@link
 * #of}.
 */
interface DeliveryStrategy {
  /**
   * How far the maps have come.
   *
   * @param partitionBytes the sizes of the partitions in the accepted outputs
   */
  record Progress(int inputs, int accepted, long[] partitionBytes) {
    long totalBytes() {
      return Arrays.stream(partitionBytes).sum();
    }
  }

  /**
   * Called after each accepted output, until it returns a delivery. That is then given the outputs
   * accepted so far, and all later ones. A stage's strategy must return one by the last output.
   */
  Optional<ShuffleDelivery> tryToStart(MappedStage stage, Progress progress);

  static DeliveryStrategy of(Shuffle.Plan plan, Reruns reruns) {
    if (reruns != Reruns.FREELY && plan.partitions() == 1) {
      return new EagerFetchStrategy();
    } else if (plan.audience() instanceof Audience.Holders holders) {
      return new HoldersStrategy(holders);
    } else if (plan.audience() instanceof Audience.OwnersAndReplicaWriters writers) {
      return new GatherStrategy()
          .orElse(new ListenerStrategy(writers))
          .orElse(new RoundsStrategy());
    }
    DeliveryStrategy toOwners = new GatherStrategy().orElse(new RoundsStrategy());
    return plan.audience() instanceof Audience.EveryNode all
        ? new EveryNodeStrategy(all, toOwners)
        : toOwners;
  }

  /** Whichever of the two starts first delivers the stage. This one is asked first. */
  default DeliveryStrategy orElse(DeliveryStrategy other) {
    return (stage, progress) ->
        tryToStart(stage, progress).or(() -> other.tryToStart(stage, progress));
  }
}
