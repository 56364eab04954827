package carpool.shuffle.coordinator;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.protocol.MapReport;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Adds up a stage's uncoded load and its load in theory, as its outputs are accepted. */
final class LoadForecast {
  private final ShuffleMetrics metrics;
  private final int[] owners;

  /** By partition: its owner's part of the pod's capacity. */
  private final double[] capacityShares;

  private final Map<Integer, Double> keyShares = new TreeMap<>();
  private final Map<Layout, Map<Integer, Double>> theoryLoads = new IdentityHashMap<>();

  LoadForecast(NodeTracker pod, PartitionAssignment assignment, ShuffleMetrics metrics) {
    this.metrics = metrics;
    this.owners = assignment.owners().stream().mapToInt(Integer::intValue).toArray();
    double podCapacity = pod.members().stream().mapToDouble(Member::capacity).sum();
    this.capacityShares =
        assignment.owners().stream().mapToDouble(it -> pod.capacity(it) / podCapacity).toArray();
    assignment
        .shares()
        .forEach((owner, share) -> keyShares.put(owner, share.size() / (double) owners.length));
  }

  /**
   * @param layout null if the output cannot be coded
   */
  void add(MapReport report, Layout layout, List<Integer> mappers) {
    int onlyMapper = mappers.size() == 1 ? mappers.get(0) : -1;
    long bytes = 0;
    double uncoded = 0;
    for (int partition = 0; partition < owners.length; partition++) {
      // Had one node mapped it, the odds that this was the owner follow the owner's capacity.
      double stays =
          mappers.size() > 1 ? capacityShares[partition] : onlyMapper == owners[partition] ? 1 : 0;
      long pieceBytes = report.pieceBytes().get(partition);
      bytes += pieceBytes;
      uncoded += pieceBytes * (1 - stays);
    }
    metrics.uncodedBytes += uncoded;
    metrics.theoryBytes += layout == null ? uncoded : bytes * theoryLoad(layout, mappers.size());
  }

  /** More than r nodes can have an output, if a chunk was copied after an earlier attempt. */
  private double theoryLoad(Layout layout, int mappers) {
    return theoryLoads
        .computeIfAbsent(layout, key -> new HashMap<>())
        .computeIfAbsent(Math.min(mappers, layout.r()), r -> layout.theoryLoad(r, keyShares));
  }
}
