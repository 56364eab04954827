package carpool.shuffle.coordinator;

import carpool.coding.Family;
import carpool.coding.Layout;
import carpool.coding.Mappers;
import carpool.coding.Member;
import carpool.coding.Pairing;
import carpool.shuffle.health.Loop;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.tasks.Work;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Chooses the nodes that map each input of a stage, given the outputs that can be reused. */
final class MapperChoice {
  private final NodeTracker pod;
  private final Shuffle.Plan plan;
  private final Work<?> work;
  private final MapOutputTracker outputs;

  /** The partners that leave this stage to the other half of their pair, if its r allows. */
  private final Set<Integer> resting = new HashSet<>();

  /**
   * Those that would map this stage only because their partners cannot. The pod would await them.
   */
  private final Set<Integer> spared = new HashSet<>();

  MapperChoice(NodeTracker pod, Shuffle.Plan plan, Work<?> work, MapOutputTracker outputs) {
    this.pod = pod;
    this.plan = plan;
    this.work = work;
    this.outputs = outputs;
    chooseRestingPartners();
  }

  /**
   * A partner can cancel only what it has mapped, so at r=2 the same partner maps all of a pair's
   * batches. It is the one that has more outputs already. Otherwise stages that are joined all take
   * the same one, and other stages take turns by their priorities.
   */
  private void chooseRestingPartners() {
    Map<Integer, Integer> reusedByNode = new HashMap<>();
    for (int input = 0; input < work.inputs(); input++) {
      outputs.of(input).nodes().forEach(node -> reusedByNode.merge(node, 1, Integer::sum));
    }
    Optional<Set<Integer>> liveForJoin = plan.joined().map(stages -> stages.live(pod));
    long absent = pod.members().size() - pod.availableMembers().size();
    boolean maySpare =
        plan.r() == 2 && absent * Pairing.MIN_PAIRS_TO_SPARE_A_PARTNER <= pod.pairs().size();
    for (List<Integer> pair : pod.pairs()) {
      int turn = liveForJoin.isPresent() ? 0 : Math.floorMod(plan.priority(), 2);
      int preferred =
          liveForJoin.map(live -> JoinedStages.workingPartner(pair, live)).orElse(pair.get(turn));
      if (maySpare
          && !pod.isAvailable(pair.get(turn))
          && !reusedByNode.containsKey(pair.get(1 - turn))) {
        spared.add(pair.get(1 - turn));
      }
      pair.stream()
          .min(
              Comparator.comparing(pod::isAvailable)
                  .thenComparing(node -> reusedByNode.getOrDefault(node, 0))
                  .thenComparing(node -> node == preferred))
          .ifPresent(resting::add);
    }
  }

  /** For the inputs that have no output yet. One without mappers is to run wherever it can. */
  CompletableFuture<Map<Integer, List<Integer>>> choose(List<Integer> inputs) {
    Map<Integer, List<Integer>> mappersByInput = new TreeMap<>();
    Map<Integer, List<Integer>> toBalance = new TreeMap<>();
    IntConsumer step =
        index -> {
          int input = inputs.get(index);
          List<Integer> candidates = plan.layout(input).isEmpty() ? List.of() : candidates(input);
          if (candidates.isEmpty()) {
            mappersByInput.put(
                input, work.candidates(input).stream().filter(pod::isAvailable).limit(1).toList());
          } else if (plan.r() > 1 && isMirrored(input)) {
            mappersByInput.put(input, candidates.stream().limit(plan.r()).sorted().toList());
          } else {
            toBalance.put(input, candidates);
          }
        };
    return pod.loop()
        .inSlices(inputs.size(), step)
        .thenCompose(ignored -> balance(toBalance))
        .thenApply(
            chosen -> {
              Iterator<List<Integer>> each = chosen.iterator();
              toBalance.keySet().forEach(input -> mappersByInput.put(input, each.next()));
              return mappersByInput;
            });
  }

  private CompletableFuture<List<List<Integer>>> balance(Map<Integer, List<Integer>> candidates) {
    List<List<Integer>> holders = List.copyOf(candidates.values());
    long[] weights = candidates.keySet().stream().mapToLong(work::bytes).toArray();
    Map<Integer, Double> capacities =
        pod.members().stream().collect(Collectors.toMap(Member::node, Member::capacity));
    Supplier<List<List<Integer>>> search =
        () -> Mappers.choose(holders, weights, plan.r(), capacities);
    return holders.size() > Loop.SLICE
        ? pod.loop().inBackground(search)
        : CompletableFuture.completedFuture(search.get());
  }

  /**
   * The nodes that should still map an input whose output is reused. An attempt that ended in the
   * middle of the maps leaves many inputs on fewer than r nodes, and their rows would cross the
   * link up to r times as often.
   */
  List<Integer> missingReplicas(int input) {
    List<Integer> have = outputs.of(input).nodes();
    return outputs.of(input).differ() || plan.layout(input).isEmpty()
        ? List.of()
        : candidates(input).stream()
            .filter(node -> !have.contains(node))
            .limit(Math.max(0, plan.r() - have.size()))
            .toList();
  }

  private boolean isMirrored(int input) {
    return !pod.pairs().isEmpty()
        && plan.layout(input).map(Layout::family).orElse(null) == Family.MIRRORED;
  }

  /**
   * Those that are available, with a mirrored input's resting and then its spared partners last.
   */
  private List<Integer> candidates(int input) {
    boolean isMirrored = isMirrored(input);
    return work.candidates(input).stream()
        .filter(pod::isAvailable)
        .sorted(
            Comparator.comparing((Integer node) -> isMirrored && spared.contains(node))
                .thenComparing(node -> isMirrored && resting.contains(node)))
        .toList();
  }
}
