package carpool.shuffle.coordinator;

import carpool.coding.Member;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.protocol.PieceCosts;
import java.util.Optional;

/**
 * A stage has a piece for every input and partition, and daemons keep lists of them. This finds a
 * stage whose lists could not fit even with nothing else running, before it has taken any memory.
 */
final class PieceForecast {
  private PieceForecast() {}

  static Optional<StageFailure> refusal(NodeTracker pod, Shuffle.Plan plan, int inputs) {
    double mapsOfEach = 1 + (plan.r() - 1.0) * plan.layouts().size() / inputs;
    double capacity = pod.members().stream().mapToDouble(Member::capacity).sum();
    for (Member member : pod.members()) {
      double owned = member.capacity() / capacity;
      double mapped = Math.min(1, owned * mapsOfEach);
      double bytesPerPiece =
          mapped * PieceCosts.MAPPED_BYTES + (1 - mapped) * owned * PieceCosts.RECEIVED_BYTES;
      long neededBytes = (long) (bytesPerPiece * inputs * plan.partitions());
      long limitBytes = pod.pieceBudgetBytes(member.node());
      if (limitBytes > 0 && neededBytes > limitBytes) {
        String message =
            "a stage has too many partitions. Each of its %d inputs is cut into %d pieces, and the"
                + " daemon of %s would need %d MB to keep track of its share, where it has %d MB. %s";
        return Optional.of(
            new StageFailure(
                pod.heaps().isLargerElsewhere() ? FailureKind.POD : FailureKind.FINAL,
                message.formatted(
                    inputs,
                    plan.partitions(),
                    pod.name(member.node()),
                    neededBytes >> 20,
                    limitBytes >> 20,
                    PieceCosts.ADVICE)));
      }
    }
    return Optional.empty();
  }
}
