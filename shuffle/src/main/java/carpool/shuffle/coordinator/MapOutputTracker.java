package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.protocol.ChecksumSum;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.tasks.Reruns;
import carpool.shuffle.tasks.TaskScheduler;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** A stage's map outputs: has them made, accepts one for each input, and replaces lost ones. */
final class MapOutputTracker implements TaskScheduler.Listener<MapReport> {
  /** The nodes that had an output, and what completes when it has been made again. */
  private record Loss(List<Integer> nodes, CompletableFuture<Void> replaced) {}

  private final NodeTracker pod;
  private final Work<MapReport> work;
  private final ShuffleMetrics metrics;
  private final IntConsumer onAccepted;
  private final Consumer<StageFailure> onFailure;
  private final TaskScheduler<MapReport> scheduler;
  private final List<Replicas> replicas = new ArrayList<>();
  private final Map<Integer, Loss> beingReplaced = new HashMap<>();
  private final ChecksumSum acceptedSum = new ChecksumSum();
  private StageFailure failure;

  /** Whether a failure to replace an output fails only those who are waiting for one. */
  private boolean outlivesFailures;

  /** Null while a lost output must come out the same. */
  private IntConsumer onChanged;

  MapOutputTracker(
      NodeTracker pod,
      Work<MapReport> work,
      ShuffleMetrics metrics,
      IntConsumer onAccepted,
      Consumer<StageFailure> onFailure) {
    this.pod = pod;
    this.work = work;
    this.metrics = metrics;
    this.onAccepted = onAccepted;
    this.onFailure = onFailure;
    this.scheduler = new TaskScheduler<>(pod, work, this);
    for (int input = 0; input < work.inputs(); input++) {
      replicas.add(new Replicas());
    }
  }

  /** From now on a lost output may come out differently. The listener is told of its input. */
  void allowChanges(IntConsumer listener) {
    onChanged = listener;
  }

  void forbidChanges() {
    onChanged = null;
  }

  /**
   * A program may read a finished stage much later, when the nodes that a lost output needed are
   * back.
   */
  void outliveFailures(boolean outlives) {
    outlivesFailures = outlives;
  }

  Reruns reruns() {
    return work.reruns();
  }

  boolean mayBeDuplicated() {
    return work.mayBeDuplicated();
  }

  /** About how long the node took for its maps, on all its cores. */
  long millisSpentBy(int node) {
    return (long) (metrics.taskMillis.getOrDefault(node, 0L) / pod.capacity(node));
  }

  Replicas of(int input) {
    return replicas.get(input);
  }

  int inputs() {
    return replicas.size();
  }

  /** The inputs whose accepted output each node has. */
  Map<Integer, BitSet> inputsByNode() {
    Map<Integer, BitSet> inputs = new HashMap<>();
    for (int input = 0; input < inputs(); input++) {
      for (int node : of(input).nodes()) {
        inputs.computeIfAbsent(node, key -> new BitSet()).set(input);
      }
    }
    return inputs;
  }

  /**
   * The {@link ChecksumSum} of these inputs' outputs, once all are accepted. Every owner asks about
   * nearly all inputs, so the few others are taken away from the total.
   */
  Digest sumOf(BitSet inputs) {
    ChecksumSum sum = new ChecksumSum();
    sum.addOutput(acceptedSum.value());
    for (int input = inputs.nextClearBit(0);
        input < inputs();
        input = inputs.nextClearBit(input + 1)) {
      sum.removeOutput(of(input).accepted().key);
    }
    return sum.value();
  }

  /** As {@link TaskScheduler#start(Map, Map)}. */
  void start(
      Map<Integer, List<Integer>> mappersByInput, Map<Integer, List<Integer>> extraReplicas) {
    scheduler.start(mappersByInput, extraReplicas);
  }

  /**
   * No node gave these inputs' outputs intact, as of the given {@link Replicas#version}s. Completes
   * when they are worth asking for again.
   */
  CompletableFuture<Void> replace(Map<Integer, Integer> versionsByInput) {
    if (failure != null) {
      if (!outlivesFailures || failure.blame() == FailureKind.IRREPRODUCIBLE) {
        return CompletableFuture.failedFuture(failure);
      }
      failure = null;
      scheduler.resume();
    }
    Map<Integer, List<Integer>> lostFrom = new TreeMap<>();
    List<CompletableFuture<Void>> waits = new ArrayList<>();
    versionsByInput.forEach(
        (input, version) -> {
          if (!beingReplaced.containsKey(input) && of(input).version() == version) {
            lostFrom.put(input, of(input).nodes());
            of(input).forgetNodes();
            beingReplaced.put(input, new Loss(lostFrom.get(input), new CompletableFuture<>()));
          }
          if (beingReplaced.containsKey(input)) {
            waits.add(beingReplaced.get(input).replaced);
          }
        });
    scheduler.redo(lostFrom);
    return CompletableFuture.allOf(waits.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void onResult(int input, int node, MapReport report) {
    of(input).add(node, report);
    metrics.mapsRun++;
    metrics.ranOn.add(node);
    if (!pod.isOffTheLink(node)) {
      metrics.control.add(report.encodedBytes());
    }
  }

  @Override
  public void onTimed(int node, long millis) {
    metrics.taskMillis.merge(node, millis, Long::sum);
  }

  @Override
  public void onSettled(int input) {
    if (!of(input).accept()) {
      if (beingReplaced.containsKey(input)) {
        // Whatever runs next must not count on the same nodes to keep its rows.
        beingReplaced.get(input).nodes.stream()
            .filter(pod::isReachable)
            .forEach(
                node -> pod.executors().exclude(node, "it lost rows that can't be made again"));
      }
      if (beingReplaced.containsKey(input) && change(input)) {
        beingReplaced.remove(input).replaced.complete(null);
        return;
      }
      String message = "the output of %s was lost, and mapping it again gave other rows";
      onFailure(
          new StageFailure(FailureKind.IRREPRODUCIBLE, message.formatted(work.describe(input))));
    } else if (beingReplaced.containsKey(input)) {
      beingReplaced.remove(input).replaced.complete(null);
    } else {
      acceptedSum.addOutput(of(input).accepted().key);
      onAccepted.accept(input);
    }
  }

  private boolean change(int input) {
    Digest lost = of(input).accepted().key;
    if (onChanged == null || !of(input).acceptAnother()) {
      return false;
    }
    acceptedSum.removeOutput(lost);
    acceptedSum.addOutput(of(input).accepted().key);
    onChanged.accept(input);
    return true;
  }

  @Override
  public void onFailure(StageFailure reason) {
    if (failure == null) {
      failure = reason;
      scheduler.stop();
      onFailure.accept(reason);
      List<Loss> losses = List.copyOf(beingReplaced.values());
      beingReplaced.clear();
      losses.forEach(loss -> loss.replaced.completeExceptionally(reason));
    }
  }
}
