package carpool.shuffle.coordinator;

import carpool.shuffle.protocol.MapReport;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Has each owner fetch its partitions from the mappers, with no rounds and no coding. */
final class FetchDelivery implements ShuffleDelivery {
  private final MappedStage stage;
  private final PartitionAssignment assignment;
  private final LoadForecast forecast;
  private final EarlyFetches fetches;

  FetchDelivery(MappedStage stage, PartitionAssignment assignment, EarlyFetches.Pace pace) {
    this.stage = stage;
    this.assignment = assignment;
    this.forecast = new LoadForecast(stage.pod(), assignment, stage.metrics());
    this.fetches = new EarlyFetches(stage, assignment.shares(), pace);
  }

  @Override
  public void add(int input) {
    Replicas output = stage.outputs().of(input);
    MapReport report = output.accepted().report().orElseThrow();
    forecast.add(report, null, output.nodes());
    fetches.add(report, output.nodes());
  }

  @Override
  public CompletableFuture<Void> finish() {
    return fetches.await().thenCompose(ignored -> fetchTheRest());
  }

  private CompletableFuture<Void> fetchTheRest() {
    return CompletableFuture.allOf(
        assignment.shares().entrySet().stream()
            .filter(share -> stage.pod().isAvailable(share.getKey()))
            .map(share -> fetches.fetchTheRest(share.getKey(), share.getValue(), new BitSet()))
            .map(fetched -> fetched.exceptionally(failure -> null))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public List<Integer> holders(int partition) {
    return List.of(assignment.owners().get(partition));
  }
}
