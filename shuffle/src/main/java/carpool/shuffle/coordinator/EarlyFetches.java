package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.shuffle.protocol.MapReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/**
 * Has owners fetch the outputs that are not pushed, while other inputs are still being mapped. On a
 * small pod that is how a stage with one mapper for each input is shuffled.
 */
final class EarlyFetches {
  /** Each fetch costs a call to every owner, so outputs wait until they come to this much. */
  private static final long MIN_BYTES = 16 << 20;

  /** How long accepted outputs wait before they are fetched. */
  enum Pace {
    /** Until they come to {@link #MIN_BYTES}. */
    IN_BATCHES,
    /** Only for the fetch that is under way. */
    AT_ONCE
  }

  private final MappedStage stage;
  private final Pace pace;
  private final Map<Integer, List<Integer>> shares;
  private final Map<Integer, BiPredicate<Integer, Digest>> heldByOwner = new HashMap<>();
  private final Map<Integer, List<Integer>> dueByOwner = new TreeMap<>();
  private final Map<Integer, BitSet> fetchedByOwner = new HashMap<>();
  private final List<CompletableFuture<?>> fetching = new ArrayList<>();
  private long dueBytes;
  private boolean isFinishing;

  /**
   * @param shares each owning node's partitions
   */
  EarlyFetches(MappedStage stage, Map<Integer, List<Integer>> shares, Pace pace) {
    this.stage = stage;
    this.pace = pace;
    this.shares = shares;
    shares.forEach((owner, share) -> heldByOwner.put(owner, stage.earlier().heldBy(owner, share)));
  }

  void add(MapReport report, List<Integer> mappers) {
    shares.forEach(
        (owner, partitions) -> {
          long bytes = report.bundleBytes(partitions);
          if (bytes > 0
              && !mappers.contains(owner)
              && !heldByOwner.get(owner).test(report.input(), report.checksum())) {
            dueByOwner.computeIfAbsent(owner, key -> new ArrayList<>()).add(report.input());
            dueBytes += bytes;
            stage.metrics().computedBytes += bytes;
          }
        });
    if (pace == Pace.AT_ONCE ? fetching.isEmpty() : dueBytes >= MIN_BYTES) {
      fetchDue();
    }
  }

  private void fetchDue() {
    Map<Integer, List<Integer>> due = new TreeMap<>(dueByOwner);
    dueByOwner.clear();
    dueBytes = 0;
    due.forEach(this::fetch);
  }

  private void fetch(int owner, List<Integer> inputs) {
    CompletableFuture<?> fetched =
        stage
            .deliveries()
            .fetch(owner, shares.get(owner), inputs)
            .thenRun(() -> inputs.forEach(fetchedBy(owner)::set))
            .exceptionally(failure -> null);
    fetching.add(fetched);
    fetched.thenRun(
        () -> {
          fetching.remove(fetched);
          if (pace == Pace.AT_ONCE && !isFinishing && fetching.isEmpty()) {
            fetchDue();
          }
        });
  }

  /** Starts no more fetches. Completes when those that were started have ended, well or not. */
  CompletableFuture<Void> await() {
    isFinishing = true;
    return CompletableFuture.allOf(fetching.toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Has the node fetch all inputs but those in {@link #fetchedBy}. Completes when it has these
   * partitions whole.
   *
   * @param pushed the inputs that frames should have brought it
   */
  CompletableFuture<Void> fetchTheRest(int node, List<Integer> partitions, BitSet pushed) {
    BitSet lacking = new BitSet();
    lacking.set(0, stage.outputs().inputs());
    lacking.andNot(fetchedBy(node));
    return stage.deliveries().deliver(node, partitions, lacking.stream().boxed().toList(), pushed);
  }

  /** The inputs of which the owner has verified its partitions. */
  BitSet fetchedBy(int owner) {
    return fetchedByOwner.computeIfAbsent(owner, key -> new BitSet());
  }
}
