package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.link.WireReader;
import carpool.shuffle.health.Pod;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.Blame;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Has nodes collect partitions, and remembers who has which. */
final class Deliveries {
  private static final int MAX_ROUNDS = 5;

  private record Seat(int node, int partition) {}

  private final Pod pod;
  private final Digest stage;
  private final long session;
  private final MapOutputTracker outputs;
  private final ShuffleMetrics tally;
  private final Map<Seat, CompletableFuture<Void>> delivered = new HashMap<>();

  Deliveries(Pod pod, Digest stage, long session, MapOutputTracker outputs, ShuffleMetrics tally) {
    this.pod = pod;
    this.stage = stage;
    this.session = session;
    this.outputs = outputs;
    this.tally = tally;
  }

  long session() {
    return session;
  }

  /** Completes when the node has these partitions whole, given that it lacks only these inputs. */
  CompletableFuture<Void> deliver(int node, List<Integer> partitions, List<Integer> inputs) {
    List<Integer> lacking =
        partitions.stream()
            .filter(p -> !isUnderWayOrDone(new Seat(node, p)))
            .distinct()
            .sorted()
            .toList();
    if (!lacking.isEmpty()) {
      CompletableFuture<Void> collected = collect(node, lacking, inputs, 1);
      lacking.forEach(partition -> delivered.put(new Seat(node, partition), collected));
    }
    return CompletableFuture.allOf(
        partitions.stream()
            .map(partition -> delivered.get(new Seat(node, partition)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private boolean isUnderWayOrDone(Seat seat) {
    return delivered.containsKey(seat) && !delivered.get(seat).isCompletedExceptionally();
  }

  void forget(int node) {
    delivered.keySet().removeIf(seat -> seat.node == node);
  }

  /**
   * Completes with whether the node already had these inputs' bundles, and has now verified them.
   * That takes a bit an input on the link, where collecting takes 25 bytes.
   */
  CompletableFuture<Boolean> confirm(int node, List<Integer> partitions, BitSet inputs) {
    Digest roots =
        Request.Confirm.digest(
            inputs.stream().mapToObj(input -> outputs.of(input).accepted().root()).toList());
    return pod.call(
            node, new Request.Confirm(stage, session, partitions, inputs, roots), tally.control)
        .handle((answer, failure) -> failure == null && new WireReader(answer).bool());
  }

  /** Completes when the node has verified these inputs' bundles, mapped again if need be. */
  CompletableFuture<Void> collect(int node, List<Integer> partitions, List<Integer> inputs) {
    return collect(node, partitions, inputs, 1);
  }

  private CompletableFuture<Void> collect(
      int node, List<Integer> partitions, List<Integer> inputs, int round) {
    List<Request.Wanted> wanted = new ArrayList<>();
    Map<Integer, Integer> versions = new HashMap<>();
    for (int input : inputs) {
      MapReport accepted = outputs.of(input).accepted();
      long bytes = accepted.bundleBytes(partitions);
      if (bytes > 0) {
        wanted.add(new Request.Wanted(input, accepted.root(), bytes, sources(input, node)));
        versions.put(input, outputs.of(input).version());
      }
    }
    if (wanted.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    } else if (round > MAX_ROUNDS || !pod.isReachable(node)) {
      String message = pod.name(node) + " can't fetch rows from the other nodes";
      return CompletableFuture.failedFuture(new StageFailure(Blame.NODE, message));
    }
    return pod.call(node, new Request.Collect(stage, session, partitions, wanted), tally.control)
        .exceptionally(
            failure -> {
              throw new CompletionException(blame(node, failure));
            })
        .thenCompose(
            answer -> {
              FetchResult collected = FetchResult.decode(answer);
              tally.pullBytes += collected.wireBytes();
              tally.pulls += collected.pulls();
              tally.repairPulls += round == 1 ? collected.repairs() : collected.pulls();
              CompletableFuture<Void> examined = pod.examine(node, collected.silent());
              if (collected.lost().isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              Map<Integer, Integer> lost = new TreeMap<>();
              collected.lost().forEach(input -> lost.put(input, versions.get(input)));
              return examined
                  .thenCompose(ignored -> replace(node, lost))
                  .thenCompose(ignored -> collect(node, partitions, collected.lost(), round + 1));
            });
  }

  /** A node that is itself cut off is not believed when it says that outputs are lost. */
  private CompletableFuture<Void> replace(int node, Map<Integer, Integer> versionsByInput) {
    return pod.isReachable(node)
        ? outputs.replace(versionsByInput)
        : CompletableFuture.completedFuture(null);
  }

  private StageFailure blame(int node, Throwable failure) {
    if (failure.getCause() instanceof RefusedException refused
        && refused.code() == DiskBudget.FULL) {
      pod.bench(node, refused.getMessage());
      return new StageFailure(Blame.DISK, refused.getMessage());
    }
    return StageFailure.of(failure, Blame.NODE);
  }

  /** Turned so that owners start at different holders, with slow ones last. */
  private List<Integer> sources(int input, int owner) {
    List<Integer> sources = new ArrayList<>(outputs.of(input).nodes());
    sources.removeIf(node -> node == owner || !pod.isReachable(node));
    Collections.rotate(sources, input + owner);
    sources.sort(Comparator.comparing(node -> !pod.isAvailable(node)));
    return sources;
  }
}
