package carpool.shuffle.output;

import carpool.coding.Member;
import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds replica writers for the parts of a pair that has lost a partner. Fetching a part's rows
 * often takes a fraction of the bytes that copying it would. See journal/fault-costs.md.
 */
final class StandInWriters {
  /** A smaller saving is not worth a second task. */
  private static final double MAX_FETCHED_PART = 0.75;

  private final NodeTracker pod;
  private final Work<Part> work;
  private final ReplicaWriterInput rows;
  private final ShuffleMetrics metrics;
  private final Map<Integer, Integer> givenByNode = new HashMap<>();

  StandInWriters(
      NodeTracker pod, Work<Part> work, ReplicaWriterInput rows, ShuffleMetrics metrics) {
    this.metrics = metrics;
    this.pod = pod;
    this.work = work;
    this.rows = rows;
  }

  /**
   * By input, its writer, which starts to fetch the rows. Those that are left out are better
   * copied. The inputs of one first writer stay together, since their rows may travel as one share.
   *
   * @param growth the bytes of a part for each byte of its input
   */
  Map<Integer, List<Integer>> choose(
      List<Integer> inputs, IntUnaryOperator firstWriter, double growth) {
    Map<Integer, List<Integer>> inputsByFirst = new TreeMap<>();
    for (int input : inputs) {
      inputsByFirst
          .computeIfAbsent(firstWriter.applyAsInt(input), key -> new ArrayList<>())
          .add(input);
    }
    List<Member> available = pod.availableMembers();
    Map<Integer, List<Integer>> writers = new TreeMap<>();
    inputsByFirst.forEach(
        (first, group) -> {
          double copiedBytes = growth * group.stream().mapToLong(work::bytes).sum();
          cheapest(first, group, available)
              .filter(node -> work.bytesToDeliver(group, node) < MAX_FETCHED_PART * copiedBytes)
              .ifPresent(
                  node -> {
                    givenByNode.merge(node, group.size(), Integer::sum);
                    rows.supplyStandIn(group, node).thenAccept(bytes -> metrics.copyBytes += bytes);
                    group.forEach(input -> writers.put(input, List.of(node)));
                  });
        });
    return writers;
  }

  /** A node that has the rows, as when it stood in for another job, or else the least busy. */
  private Optional<Integer> cheapest(int first, List<Integer> group, List<Member> available) {
    Predicate<Integer> isFit = node -> pod.isAvailable(node) && pod.areApart(first, node);
    Optional<Integer> leastBusy =
        available.stream()
            .map(Member::node)
            .filter(node -> pod.areApart(first, node))
            .min(
                Comparator.comparingDouble(
                    node ->
                        pod.cores()
                            .tasksPerCore(node, givenByNode.getOrDefault(node, 0) + group.size())));
    return Stream.of(
            rows.holders(group.get(0)), rows.fetchers(group.get(0)), leastBusy.stream().toList())
        .flatMap(List::stream)
        .filter(isFit)
        .min(Comparator.comparingLong(node -> work.bytesToDeliver(group, node)));
  }
}
