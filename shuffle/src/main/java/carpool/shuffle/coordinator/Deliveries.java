package carpool.shuffle.coordinator;

import carpool.link.Digest;
import carpool.link.RefusedException;
import carpool.shuffle.health.Loop;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.protocol.CheckPartitions;
import carpool.shuffle.protocol.ConfirmBundles;
import carpool.shuffle.protocol.Confirmation;
import carpool.shuffle.protocol.DiskBudget;
import carpool.shuffle.protocol.FetchBundles;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.WantedBundle;
import carpool.shuffle.protocol.WholePartitions;
import carpool.shuffle.tasks.Reruns;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Has nodes verify and fetch partitions, and remembers which node has which. */
final class Deliveries {
  private static final int MAX_ATTEMPTS = 5;
  private static final long RETRY_MILLIS = 500;

  /** Enough for a node that was taken for slow to be tested twice more. */
  private static final long MAX_WAIT_FOR_SLOW_NODE_MILLIS = 15_000;

  private record Delivery(int node, int partition) {}

  private final NodeTracker pod;
  private final ByteString stage;
  private final long session;
  private final MapOutputTracker outputs;
  private final ShuffleMetrics metrics;
  private final IntFunction<Digest> partitionChecksums;
  private final Executor inTurns;
  private Map<Delivery, CompletableFuture<Void>> delivered = new HashMap<>();

  /** By node, since when it has been waited for to give an output that no other node has. */
  private final Map<Integer, Long> silentSinceMillis = new HashMap<>();

  Deliveries(
      NodeTracker pod,
      Digest stage,
      long session,
      MapOutputTracker outputs,
      ShuffleMetrics metrics,
      IntFunction<Digest> partitionChecksums) {
    this.partitionChecksums = partitionChecksums;
    this.pod = pod;
    this.stage = Messages.bytes(stage);
    this.session = session;
    this.outputs = outputs;
    this.metrics = metrics;
    this.inTurns = pod.loop().inTurns();
  }

  /** The same deliveries, with their costs added to other figures. */
  Deliveries countedIn(ShuffleMetrics other) {
    Deliveries view =
        new Deliveries(pod, Messages.digest(stage), session, outputs, other, partitionChecksums);
    view.delivered = delivered;
    return view;
  }

  long session() {
    return session;
  }

  /**
   * Completes when the node has these partitions whole, given that it lacks only these inputs.
   *
   * @param pushed the inputs that frames should have brought it
   */
  CompletableFuture<Void> deliver(
      int node, List<Integer> partitions, List<Integer> inputs, BitSet pushed) {
    List<Integer> lacking =
        partitions.stream()
            .filter(p -> !isUnderWayOrDone(new Delivery(node, p)))
            .distinct()
            .sorted()
            .toList();
    if (!lacking.isEmpty()) {
      CompletableFuture<Void> fetched = fetchInPages(node, lacking, inputs, pushed);
      lacking.forEach(partition -> delivered.put(new Delivery(node, partition), fetched));
    }
    return CompletableFuture.allOf(
        partitions.stream()
            .map(partition -> delivered.get(new Delivery(node, partition)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * As {@link #deliver}, for a node that should have most of these shares already. One call finds
   * the partitions that are whole, and the rest is fetched share by share.
   *
   * @param pushed gives the inputs of a share that frames should have brought
   */
  CompletableFuture<Void> complete(
      int node, List<List<Integer>> shares, Function<List<Integer>, BitSet> pushed) {
    List<Integer> inputs = IntStream.range(0, outputs.inputs()).boxed().toList();
    return naming(inputs, () -> check(node, shares.stream().flatMap(List::stream).toList()))
        .thenCompose(
            ignored ->
                CompletableFuture.allOf(
                    shares.stream()
                        .map(share -> deliver(node, share, inputs, pushed.apply(share)))
                        .toArray(CompletableFuture<?>[]::new)));
  }

  /** A request that names many inputs takes milliseconds to make, and every node may be due one. */
  private CompletableFuture<Void> naming(
      List<Integer> inputs, Supplier<CompletableFuture<Void>> request) {
    return inputs.size() <= Loop.SLICE
        ? request.get()
        : CompletableFuture.supplyAsync(request, inTurns).thenCompose(answered -> answered);
  }

  private CompletableFuture<Void> check(int node, List<Integer> partitions) {
    if (outputs.inputs() > Messages.PAGE_INPUTS) {
      return CompletableFuture.completedFuture(null);
    }
    CheckPartitions.Builder check =
        CheckPartitions.newBuilder()
            .setStage(stage)
            .setSession(session)
            .addAllPartitions(partitions);
    for (int input = 0; input < outputs.inputs(); input++) {
      check.addOutputChecksums(Messages.bytes(outputs.of(input).accepted().checksum));
    }
    partitions.forEach(
        p -> check.addPartitionChecksums(Messages.bytes(partitionChecksums.apply(p))));
    return pod.call(node, Messages.request().setCheckPartitions(check), metrics.control)
        .thenApply(answer -> Messages.parse(WholePartitions.parser(), answer).getPositions())
        .thenAccept(
            whole ->
                Messages.bitmap(whole).stream()
                    .mapToObj(position -> new Delivery(node, partitions.get(position)))
                    .forEach(it -> delivered.put(it, CompletableFuture.completedFuture(null))))
        .exceptionally(failure -> null);
  }

  private boolean isUnderWayOrDone(Delivery delivery) {
    return delivered.containsKey(delivery) && !delivered.get(delivery).isCompletedExceptionally();
  }

  void forget(int node) {
    delivered.keySet().removeIf(delivery -> delivery.node == node);
  }

  /** Completes with whether all that the node has of these inputs is of the accepted outputs. */
  CompletableFuture<Boolean> confirm(
      int node, List<Integer> partitions, BitSet received, BitSet mapped) {
    ConfirmBundles.Builder confirm =
        ConfirmBundles.newBuilder()
            .setStage(stage)
            .setSession(session)
            .addAllPartitions(partitions)
            .setReceivedInputs(Messages.bytes(received))
            .setMappedInputs(Messages.bytes(mapped));
    BitSet both = (BitSet) received.clone();
    both.or(mapped);
    confirm.setSum(Messages.bytes(outputs.sumOf(both)));
    return pod.call(node, Messages.request().setConfirmBundles(confirm), metrics.control)
        .thenApply(answer -> Messages.parse(Confirmation.parser(), answer).getConfirmed())
        .exceptionally(failure -> false);
  }

  /** Completes when the node has verified these inputs' bundles, mapped again if need be. */
  CompletableFuture<Void> fetch(int node, List<Integer> partitions, List<Integer> inputs) {
    return fetchInPages(node, partitions, inputs, new BitSet());
  }

  /** Each request is made when the one before is done, so that only one is in memory. */
  private CompletableFuture<Void> fetchInPages(
      int node, List<Integer> partitions, List<Integer> inputs, BitSet pushed) {
    CompletableFuture<Void> fetched = CompletableFuture.completedFuture(null);
    for (int from = 0; from < inputs.size(); from += Messages.PAGE_INPUTS) {
      List<Integer> page =
          inputs.subList(from, Math.min(inputs.size(), from + Messages.PAGE_INPUTS));
      fetched =
          fetched.thenCompose(
              ignored -> naming(page, () -> fetch(node, partitions, page, pushed, 1)));
    }
    return fetched;
  }

  private CompletableFuture<Void> fetch(
      int node, List<Integer> partitions, List<Integer> inputs, BitSet pushed, int attempt) {
    FetchBundles.Builder fetch =
        FetchBundles.newBuilder().setStage(stage).setSession(session).addAllPartitions(partitions);
    Map<Integer, Integer> versions = new HashMap<>();
    Set<Integer> heard = new HashSet<>(Set.of(node));
    for (int input : inputs) {
      AcceptedOutput output = outputs.of(input).accepted();
      if (output.hasRowsFor(partitions)) {
        List<Integer> sources = sources(input, node);
        heard.addAll(sources);
        fetch.addWanted(
            WantedBundle.newBuilder()
                .setInput(input)
                .setChecksum(Messages.bytes(output.checksum))
                .setLength(output.report().map(it -> it.bundleBytes(partitions)).orElse(0L))
                .addAllSources(sources)
                .setWasPushed(pushed.get(input)));
        versions.put(input, outputs.of(input).version());
      }
    }
    if (versions.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    } else if (attempt > MAX_ATTEMPTS || !pod.isReachable(node)) {
      String message = pod.name(node) + " can't fetch rows from the other nodes";
      return CompletableFuture.failedFuture(new StageFailure(FailureKind.NODE, message));
    }
    return pod.call(node, Messages.request().setFetchBundles(fetch), metrics.control)
        .exceptionally(
            failure -> {
              throw new CompletionException(blame(node, failure));
            })
        .thenCompose(
            answer -> {
              FetchResult result = Messages.parse(FetchResult.parser(), answer);
              metrics.add(
                  attempt == 1 ? result : result.toBuilder().setRepairs(result.getPulls()).build());
              CompletableFuture<Void> examined =
                  pod.network().examine(node, result.getSilentList());
              result.getSilentList().forEach(heard::remove);
              silentSinceMillis.keySet().removeAll(heard);
              if (result.getLostCount() == 0) {
                return CompletableFuture.completedFuture(null);
              }
              Map<Integer, Integer> lost = new TreeMap<>();
              result.getLostList().stream()
                  .filter(input -> !isWorthWaitingFor(input, heard))
                  .forEach(input -> lost.put(input, versions.get(input)));
              // Waiting uses up no attempts, but what follows it is a repair.
              int next = lost.isEmpty() ? Math.max(attempt, 2) : attempt + 1;
              return examined
                  .thenCompose(ignored -> lost.isEmpty() ? pause() : replace(node, lost))
                  .thenCompose(
                      ignored -> fetch(node, partitions, result.getLostList(), pushed, next));
            });
  }

  /**
   * A task with side effects is not repeated while a node that has its result may only be paused,
   * or is only slow. Another task's slow node is given as long to be readmitted as its maps took,
   * so that a wrong guess at most doubles the cost of mapping them again.
   *
   * @param heard the nodes that were asked, and have answered
   */
  private boolean isWorthWaitingFor(int input, Set<Integer> heard) {
    long now = pod.loop().nowMillis();
    List<Integer> slow =
        outputs.of(input).nodes().stream().filter(pod.network()::isSlowButAnswers).toList();
    if (outputs.mayBeDuplicated()) {
      return slow.stream()
          .anyMatch(
              holder ->
                  now - silentSinceMillis.computeIfAbsent(holder, key -> now)
                      < Math.min(MAX_WAIT_FOR_SLOW_NODE_MILLIS, outputs.millisSpentBy(holder)));
    }
    if (!slow.isEmpty()) {
      pod.network().fallBackOn(slow);
      return true;
    }
    return outputs.reruns() != Reruns.FREELY
        && outputs.of(input).nodes().stream()
            .filter(holder -> !heard.contains(holder))
            .map(holder -> silentSinceMillis.computeIfAbsent(holder, key -> now))
            .anyMatch(since -> now - since < Reruns.LOST_AFTER_MILLIS);
  }

  private CompletableFuture<Void> pause() {
    CompletableFuture<Void> over = new CompletableFuture<>();
    pod.loop().schedule(RETRY_MILLIS, () -> over.complete(null));
    return over;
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
      pod.executors().exclude(node, refused.getMessage());
      return new StageFailure(FailureKind.DISK, refused.getMessage());
    }
    return StageFailure.of(failure, FailureKind.NODE);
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
