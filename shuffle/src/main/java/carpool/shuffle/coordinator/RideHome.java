package carpool.shuffle.coordinator;

import carpool.shuffle.protocol.KeepOutputs;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Messages;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Delivers a tiny stage whose rows rode to the driver in their tasks' results. The driver hands
 * them to its own node, which then verifies them and fetches any others, as every owner does.
 */
final class RideHome implements ShuffleDelivery {
  private final MappedStage stage;
  private final int home;
  private final FetchDelivery fetches;
  private final KeepOutputs.Builder ridden = KeepOutputs.newBuilder();

  RideHome(MappedStage stage, int home) {
    this.stage = stage;
    this.home = home;
    var allAtHome = new PartitionAssignment(Collections.nCopies(stage.plan().partitions(), home));
    this.fetches = new FetchDelivery(stage, allAtHome, EarlyFetches.Pace.IN_BATCHES);
  }

  /** For a stage whose outputs are all accepted. */
  static boolean anyRode(MappedStage stage) {
    return IntStream.range(0, stage.outputs().inputs())
        .anyMatch(input -> reportOf(stage, input).rows().length > 0);
  }

  private static MapReport reportOf(MappedStage stage, int input) {
    return stage.outputs().of(input).accepted().report().orElseThrow();
  }

  @Override
  public void add(int input) {
    MapReport report = reportOf(stage, input);
    if (report.rows().length > 0 && !stage.outputs().of(input).nodes().contains(home)) {
      ridden.addOutputs(report.toStatus());
    }
    fetches.add(input);
  }

  @Override
  public CompletableFuture<Void> finish() {
    ridden.setStage(Messages.bytes(stage.plan().id()));
    return stage
        .pod()
        .call(home, Messages.request().setKeepOutputs(ridden), stage.metrics().control)
        .exceptionally(failure -> null)
        .thenCompose(ignored -> fetches.finish());
  }

  @Override
  public List<Integer> holders(int partition) {
    return fetches.holders(partition);
  }
}
