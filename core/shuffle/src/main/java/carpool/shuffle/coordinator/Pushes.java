package carpool.shuffle.coordinator;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.shuffle.health.Pod;
import carpool.shuffle.protocol.MapReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Gets rows moving towards their owners as inputs are accepted: in frames where several nodes have
 * them, and by early pulls where only one does. It also keeps the predicted loads.
 */
final class Pushes {
  private static final long EARLY_PULL_BYTES = 16 << 20;

  private final Pod pod;
  private final Shuffle.Plan plan;
  private final MapOutputTracker outputs;
  private final Deliveries deliveries;
  private final ShuffleMetrics tally;
  private final PartitionAssignment seating;
  private final Map<Integer, List<Integer>> shares;
  private final EarlierDeliveries leftovers;
  private final Waves waves;

  /** By partition: its owner's part of the pod's capacity. */
  private final double[] capacityShares;

  private final Map<Integer, Double> keyShares = new TreeMap<>();
  private final Map<Layout, Map<Integer, Double>> theoryLoads = new IdentityHashMap<>();
  private final Map<Integer, List<Integer>> toPullByOwner = new TreeMap<>();
  private final Map<Integer, BitSet> pulledByOwner = new HashMap<>();
  private final List<CompletableFuture<?>> pulling = new ArrayList<>();
  private long bytesToPull;

  Pushes(
      Pod pod,
      Shuffle.Plan plan,
      MapOutputTracker outputs,
      Deliveries deliveries,
      ShuffleMetrics tally,
      PartitionAssignment seating,
      EarlierDeliveries leftovers) {
    this.pod = pod;
    this.plan = plan;
    this.outputs = outputs;
    this.deliveries = deliveries;
    this.tally = tally;
    this.seating = seating;
    this.shares = seating.shares();
    this.leftovers = leftovers;
    this.waves = new Waves(pod, plan.id(), plan.priority(), shares, tally);
    double podCapacity = pod.members().stream().mapToDouble(Member::capacity).sum();
    this.capacityShares =
        seating.owners().stream().mapToDouble(owner -> pod.capacity(owner) / podCapacity).toArray();
    shares.forEach(
        (owner, partitions) -> {
          keyShares.put(owner, partitions.size() / (double) plan.partitions());
          pulledByOwner.put(owner, new BitSet());
        });
  }

  PartitionAssignment seating() {
    return seating;
  }

  void expect(int input, List<Integer> mappers) {
    plan.layout(input).ifPresent(layout -> waves.expect(input, layout, mappers));
  }

  void offer(int input) {
    MapReport report = outputs.of(input).accepted();
    List<Integer> mappers = outputs.of(input).nodes();
    Layout layout = plan.layout(input).filter(any -> mappers.size() > 1).orElse(null);
    predict(report, layout, mappers);
    shares.forEach(
        (owner, partitions) -> {
          long bytes = report.bundleBytes(partitions);
          if (bytes == 0 || mappers.contains(owner) || leftovers.cover(owner, report, partitions)) {
            return;
          }
          if (layout != null) {
            waves.want(input, layout, mappers, owner, bytes);
          } else {
            toPullByOwner.computeIfAbsent(owner, key -> new ArrayList<>()).add(input);
            bytesToPull += bytes;
            tally.computedBytes += bytes;
          }
        });
    waves.settled(input);
    if (bytesToPull >= EARLY_PULL_BYTES) {
      pullEarly();
    }
  }

  private void predict(MapReport report, Layout layout, List<Integer> mappers) {
    long[] pieceBytes = report.pieceBytes().toArray();
    double uncoded = 0;
    for (int partition = 0; partition < plan.partitions(); partition++) {
      int owner = seating.owners().get(partition);
      // Had one node mapped it, the odds that this was the owner follow the owner's capacity.
      double stays =
          mappers.size() > 1 ? capacityShares[partition] : mappers.contains(owner) ? 1 : 0;
      uncoded += pieceBytes[partition] * (1 - stays);
    }
    long bytes = Arrays.stream(pieceBytes).sum();
    tally.uncodedBytes += uncoded;
    tally.theoryBytes += layout == null ? uncoded : bytes * theoryLoad(layout, mappers.size());
  }

  /** More than r nodes can have an output, if a chunk was copied after an earlier attempt. */
  private double theoryLoad(Layout layout, int mappers) {
    return theoryLoads
        .computeIfAbsent(layout, key -> new HashMap<>())
        .computeIfAbsent(Math.min(mappers, layout.r()), r -> layout.theoryLoad(r, keyShares));
  }

  private void pullEarly() {
    Map<Integer, List<Integer>> due = new TreeMap<>(toPullByOwner);
    toPullByOwner.clear();
    bytesToPull = 0;
    due.forEach(
        (owner, inputs) ->
            pulling.add(
                deliveries
                    .collect(owner, shares.get(owner), inputs)
                    .thenRun(() -> inputs.forEach(pulledByOwner.get(owner)::set))
                    .exceptionally(failure -> null)));
  }

  /** Completes when every owner has collected its partitions, or has failed to. */
  CompletableFuture<Void> finish(int inputs) {
    pulling.add(waves.finish());
    return CompletableFuture.allOf(pulling.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            ignored ->
                CompletableFuture.allOf(
                    shares.keySet().stream()
                        .filter(pod::isAvailable)
                        .map(owner -> deliverRest(owner, inputs))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  private CompletableFuture<Void> deliverRest(int owner, int inputs) {
    BitSet done = pulledByOwner.get(owner);
    BitSet had = (BitSet) waves.codedFor(owner).clone();
    CompletableFuture<Boolean> confirmed = CompletableFuture.completedFuture(false);
    if (!had.isEmpty()) {
      IntStream.range(0, inputs)
          .filter(i -> outputs.of(i).nodes().contains(owner))
          .forEach(had::set);
      confirmed = deliveries.confirm(owner, shares.get(owner), had);
    }
    return confirmed
        .thenCompose(
            isConfirmed -> {
              if (isConfirmed) {
                done.or(had);
              }
              List<Integer> rest =
                  IntStream.range(0, inputs).filter(i -> !done.get(i)).boxed().toList();
              return deliveries.deliver(owner, shares.get(owner), rest);
            })
        .exceptionally(failure -> null);
  }
}
