package carpool.shuffle.coordinator;

import carpool.coding.Family;
import carpool.coding.Layout;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.protocol.MapReport;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Moves a stage's rows to their owners as its outputs are accepted, and then has each owner verify
 * what it has and fetch the rest.
 *
 * <p>Outputs that several nodes have are pushed in rounds of coded frames. So are all others if
 * partners listen, because one frame then reaches both, and on a wide pod, which must do without a
 * connection between every two nodes. Otherwise the owners fetch them: see {@link EarlyFetches}.
 */
final class Pushes implements ShuffleDelivery {
  /**
   * What the rounds of one stage share.
   *
   * @param ownersMap whether the owners are the members of a code, so that each node is in one and
   *     maps for it. Otherwise every mapper sends by itself.
   */
  record Context(
      NodeTracker pod,
      Shuffle.Plan plan,
      MapOutputTracker outputs,
      ShuffleMetrics metrics,
      EarlierDeliveries earlier,
      List<Owner> owners,
      boolean ownersMap) {
    static Context of(MappedStage from, List<Owner> owners, boolean ownersMap) {
      return new Context(
          from.pod(),
          from.plan(),
          from.outputs(),
          from.metrics(),
          from.earlier(),
          owners,
          ownersMap);
    }

    /** Is the input one that both partners of a pair should have mapped, or neither? */
    boolean isMirrored(int input) {
      return ownersMap
          && plan.r() > 1
          && plan.layout(input).map(Layout::family).orElse(null) == Family.MIRRORED;
    }
  }

  /** The inputs of one round, and how many of them are not yet accepted. */
  private static final class PendingRound {
    final BitSet pushed = new BitSet();
    int awaited;
  }

  private final Context stage;
  private final Deliveries deliveries;
  private final PartitionAssignment assignment;
  private final LoadForecast forecast;
  private final EarlyFetches earlyFetches;
  private final boolean pushesUncoded;
  private final PendingRound[] roundsByInput;
  private final List<CompletableFuture<?>> rounds = new ArrayList<>();
  private final BitSet pushed = new BitSet();
  private final Map<Integer, BitSet> receivedByNode = new HashMap<>();
  private final Map<Integer, Integer> roundsByNode = new HashMap<>();

  /** By partition. It is known once the rounds have shown which partners listened. */
  private final Map<Integer, List<Integer>> holders = new HashMap<>();

  /**
   * @param pairs the partners that both receive each other's partitions
   */
  Pushes(MappedStage mapped, PartitionAssignment assignment, List<List<Integer>> pairs) {
    List<Owner> owners = Owner.all(assignment, mapped.pod().members(), pairs);
    this.stage = Context.of(mapped, owners, true);
    this.deliveries = mapped.deliveries();
    this.assignment = assignment;
    this.forecast = new LoadForecast(stage.pod, assignment, stage.metrics);
    this.earlyFetches = new EarlyFetches(mapped, assignment.shares(), EarlyFetches.Pace.IN_BATCHES);
    this.pushesUncoded =
        stage.owners.stream().anyMatch(owner -> owner.nodes().size() > 1)
            || stage.pod.isWide() && stage.plan.partitions() > 1;
    this.roundsByInput = new PendingRound[stage.outputs.inputs()];
    for (List<Integer> inputs : RoundCutter.cut(mapped.mappersByInput())) {
      PendingRound round = new PendingRound();
      round.awaited = inputs.size();
      inputs.forEach(input -> roundsByInput[input] = round);
    }
  }

  @Override
  public void add(int input) {
    AcceptedOutput output = stage.outputs.of(input).accepted();
    List<Integer> mappers = stage.outputs.of(input).nodes();
    Layout layout = stage.plan.layout(input).filter(any -> mappers.size() > 1).orElse(null);
    MapReport report = output.report().orElse(null);
    if (report != null) {
      forecast.add(report, layout, mappers);
    }
    PendingRound round = roundsByInput[input];
    if (layout != null || pushesUncoded || report == null) {
      round.pushed.set(input);
      output.forgetSizes();
    } else {
      earlyFetches.add(report, mappers);
    }
    if (--round.awaited == 0 && !round.pushed.isEmpty()) {
      pushed.or(round.pushed);
      List<Integer> inputs = round.pushed.stream().boxed().toList();
      rounds.add(new RoundCoordinator(stage, inputs).run().thenAccept(this::onRoundEnded));
    }
  }

  private void onRoundEnded(Map<Integer, BitSet> received) {
    received.forEach(
        (node, inputs) -> {
          receivedByNode.computeIfAbsent(node, key -> new BitSet()).or(inputs);
          roundsByNode.merge(node, 1, Integer::sum);
        });
  }

  @Override
  public CompletableFuture<Void> finish() {
    rounds.add(earlyFetches.await());
    return all(rounds)
        .thenCompose(
            ignored -> {
              Map<Integer, BitSet> mappedByNode = stage.outputs.inputsByNode();
              List<CompletableFuture<?>> deliveries = new ArrayList<>();
              sharesByHolder()
                  .forEach(
                      (node, partitions) -> {
                        partitions.forEach(partition -> addHolder(partition, node));
                        if (stage.pod.isAvailable(node)) {
                          BitSet mapped = mappedByNode.getOrDefault(node, new BitSet());
                          deliveries.add(deliverRest(node, partitions, mapped));
                        }
                      });
              return all(deliveries);
            });
  }

  /**
   * The partitions that each node is to end up with. A partner that missed a round which the other
   * heard gets none, since it would have to fetch them uncoded. If neither heard any round, each
   * fetches only its own.
   */
  private Map<Integer, List<Integer>> sharesByHolder() {
    Map<Integer, List<Integer>> shares = new TreeMap<>(assignment.shares());
    for (Owner owner : stage.owners) {
      int most = Collections.max(owner.nodes().stream().map(this::roundsHeardBy).toList());
      for (int node : owner.nodes()) {
        if (most > 0 && roundsHeardBy(node) == most && !owner.partitions().isEmpty()) {
          shares.put(node, owner.partitions());
        } else if (most > 0) {
          shares.remove(node);
        }
      }
    }
    return shares;
  }

  private int roundsHeardBy(int node) {
    return roundsByNode.getOrDefault(node, 0);
  }

  private void addHolder(int partition, int node) {
    List<Integer> nodes = holders.computeIfAbsent(partition, key -> new ArrayList<>());
    nodes.add(assignment.owners().get(partition) == node ? 0 : nodes.size(), node);
  }

  private CompletableFuture<Void> deliverRest(int node, List<Integer> partitions, BitSet mapped) {
    BitSet received = receivedByNode.getOrDefault(node, new BitSet());
    receivedByNode.remove(node);
    received.and(pushed);
    received.andNot(mapped);
    BitSet done = earlyFetches.fetchedBy(node);
    CompletableFuture<Boolean> confirmed =
        received.isEmpty()
            ? CompletableFuture.completedFuture(false)
            : deliveries.confirm(node, partitions, received, mapped);
    return confirmed
        .thenCompose(
            isConfirmed -> {
              if (isConfirmed) {
                done.or(received);
                done.or(mapped);
              }
              return earlyFetches.fetchTheRest(node, partitions, pushed);
            })
        .exceptionally(failure -> null);
  }

  @Override
  public List<Integer> holders(int partition) {
    return holders.getOrDefault(partition, List.of(assignment.owners().get(partition)));
  }

  private static CompletableFuture<Void> all(List<CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
