package carpool.shuffle.coordinator;

import carpool.coding.Member;
import java.util.List;
import java.util.Optional;

/**
 * Multicasts the rows of a broadcast join to all nodes, as soon as they are known to be worth a
 * round. See journal/multicast-broadcasts.md.
 */
final class EveryNodeStrategy implements DeliveryStrategy {
  private final Audience.EveryNode audience;
  private final DeliveryStrategy ifSmall;

  EveryNodeStrategy(Audience.EveryNode audience, DeliveryStrategy ifSmall) {
    this.audience = audience;
    this.ifSmall = ifSmall;
  }

  @Override
  public Optional<ShuffleDelivery> tryToStart(MappedStage stage, Progress progress) {
    List<Integer> nodes =
        stage.pod().availableMembers().stream().map(Member::node).sorted().toList();
    if (progress.totalBytes() >= audience.minBytes() && nodes.size() > 1) {
      return Optional.of(new Multicasts(stage, List.of(nodes), Integer.MAX_VALUE));
    }
    return progress.accepted() < progress.inputs()
        ? Optional.empty()
        : ifSmall.tryToStart(stage, progress);
  }
}
