package carpool.shuffle.coordinator;

import carpool.coding.Member;
import carpool.link.Digest;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.protocol.Eviction;
import carpool.shuffle.protocol.FinishRound;
import carpool.shuffle.protocol.ListStage;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.MapStatus;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.ReadUpdates;
import carpool.shuffle.protocol.SendRound;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.StageCost;
import carpool.shuffle.protocol.StageListing;
import carpool.shuffle.protocol.StoredUpdates;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Asks the nodes what earlier attempts left of a stage. Nodes go on sending a round after its
 * driver has died, so such a round is first seen to its end. Its rows then need not be sent again.
 * The nodes also say what they sent for earlier drivers, which is added to the stage's figures.
 */
final class StageRecovery {
  private static final int LARGE_PAGE_BYTES = 32 << 10;

  private final NodeTracker pod;
  private final Digest stage;
  private final ShuffleMetrics metrics;
  private final BiConsumer<Integer, MapReport> onOutput;
  private final Set<Long> unfinishedRounds = new TreeSet<>();
  private final SortedMap<Integer, Eviction> evictions = new TreeMap<>();
  private final List<StageCost> earlierCosts = new ArrayList<>();
  private EarlierDeliveries deliveries;
  private boolean wasStarted;
  private CompletableFuture<Void> lastTurn = CompletableFuture.completedFuture(null);

  /**
   * @param onOutput is given each node and map output that is found, perhaps twice
   */
  StageRecovery(
      NodeTracker pod,
      Digest stage,
      ShuffleMetrics metrics,
      BiConsumer<Integer, MapReport> onOutput) {
    this.pod = pod;
    this.stage = stage;
    this.metrics = metrics;
    this.onOutput = onOutput;
  }

  /** Never fails: a node that does not answer has nothing. */
  CompletableFuture<EarlierDeliveries> run() {
    wasStarted = pod.knownStages().start(stage);
    return listAll()
        .thenCompose(
            ignored ->
                unfinishedRounds.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : all(unfinishedRounds.stream().map(this::finish).toList())
                        .thenCompose(finished -> listAll()))
        .thenApply(
            ignored -> {
              earlierCosts.forEach(cost -> metrics.earlier().add(cost, pod.hasMulticast()));
              return deliveries;
            });
  }

  /** By node. For after {@link #run}. */
  SortedMap<Integer, Eviction> evictions() {
    return evictions;
  }

  private CompletableFuture<Void> listAll() {
    deliveries = new EarlierDeliveries();
    earlierCosts.clear();
    return onEveryNode(
        node ->
            wasStarted || pod.knownStages().mayBeOn(node, stage)
                ? list(node, 0)
                : CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> list(int node, int firstInput) {
    ListStage.Builder list =
        ListStage.newBuilder()
            .setStage(Messages.bytes(stage))
            .setFirstInput(firstInput)
            .setEpoch(pod.epoch());
    return call(node, Messages.request().setListStage(list))
        .thenCompose(this::inItsTurn)
        .thenCompose(
            answer -> {
              StageListing page = Messages.parse(StageListing.parser(), answer);
              page.getOutputsList().forEach(status -> onOutput.accept(node, MapReport.of(status)));
              page.getReceivedList().forEach(bundles -> deliveries.add(node, bundles));
              if (page.hasEviction()) {
                evictions.put(node, page.getEviction());
              }
              earlierCosts.addAll(page.getEarlierCostsList());
              unfinishedRounds.addAll(page.getUnfinishedRoundsList());
              CompletableFuture<Void> read = CompletableFuture.completedFuture(null);
              for (MapStatus output : page.getOutputsWithLongUpdatesList()) {
                read =
                    read.thenCompose(
                        done -> readUpdates(node, output, new ByteArrayOutputStream()));
              }
              return page.getNextInput() > firstInput
                  ? read.thenCompose(done -> list(node, page.getNextInput()))
                  : read;
            });
  }

  /** An output counts as found only with its accumulator updates intact. */
  private CompletableFuture<Void> readUpdates(
      int node, MapStatus output, ByteArrayOutputStream stored) {
    ReadUpdates.Builder read =
        ReadUpdates.newBuilder()
            .setStage(Messages.bytes(stage))
            .setInput(output.getInput())
            .setChecksum(output.getChecksum())
            .setOffset(stored.size());
    return call(node, Messages.request().setReadUpdates(read))
        .thenCompose(
            window -> {
              stored.writeBytes(window);
              if (window.length == Messages.READ_WINDOW_BYTES) {
                return readUpdates(node, output, stored);
              }
              StoredUpdates.decode(stored.toByteArray())
                  .filter(updates -> updates.length > 0)
                  .map(
                      updates ->
                          output.toBuilder().setAccumulatorUpdates(ByteString.copyFrom(updates)))
                  .ifPresent(whole -> onOutput.accept(node, MapReport.of(whole.build())));
              return CompletableFuture.completedFuture(null);
            });
  }

  /** Hundreds of large pages come at once, and the loop must do other work between them. */
  private CompletableFuture<byte[]> inItsTurn(byte[] page) {
    if (page.length < LARGE_PAGE_BYTES) {
      return CompletableFuture.completedFuture(page);
    }
    lastTurn = lastTurn.thenCompose(ignored -> pod.loop().later());
    return lastTurn.thenApply(ignored -> page);
  }

  private CompletableFuture<Void> finish(long round) {
    ShuffleRequest.Builder await =
        Messages.request().setSendRound(SendRound.newBuilder().setRound(round));
    // Only the dead driver knew how much each node is due, so each waits until frames stop coming.
    FinishRound.Builder finish =
        FinishRound.newBuilder().setRound(round).setUnitBytes(Long.MAX_VALUE);
    return onEveryNode(node -> call(node, await))
        .thenCompose(
            sent -> onEveryNode(node -> call(node, Messages.request().setFinishRound(finish))));
  }

  private CompletableFuture<byte[]> call(int node, ShuffleRequest.Builder request) {
    return pod.call(node, request, metrics.control);
  }

  private CompletableFuture<Void> onEveryNode(IntFunction<CompletableFuture<?>> step) {
    List<Integer> nodes =
        pod.members().stream().map(Member::node).filter(pod::isReachable).toList();
    return all(nodes.stream().map(node -> step.apply(node).exceptionally(any -> null)).toList());
  }

  private static CompletableFuture<Void> all(Collection<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new));
  }
}
