package carpool.shuffle.coordinator;

import java.util.List;
import java.util.Optional;

/** Multicasts each partition to the holders of the chunk that it will be read beside. */
final class HoldersStrategy implements DeliveryStrategy {
  private final Audience.Holders audience;

  HoldersStrategy(Audience.Holders audience) {
    this.audience = audience;
  }

  @Override
  public Optional<ShuffleDelivery> tryToStart(MappedStage stage, Progress progress) {
    List<List<Integer>> receivers =
        audience.nodesByPartition().stream()
            .map(nodes -> nodes.stream().sorted().toList())
            .toList();
    return Optional.of(new Multicasts(stage, receivers, Integer.MAX_VALUE));
  }
}
