package carpool.shuffle.coordinator;

import carpool.link.UnreachableException;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.protocol.CloseRound;
import carpool.shuffle.protocol.FetchResult;
import carpool.shuffle.protocol.FinishPass;
import carpool.shuffle.protocol.FinishRound;
import carpool.shuffle.protocol.LoadPass;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.RoundOpened;
import carpool.shuffle.protocol.RoundSent;
import carpool.shuffle.protocol.SendRound;
import carpool.shuffle.protocol.ShuffleRequest;
import com.google.protobuf.Parser;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leads the nodes through one round: they exchange the sizes of their units, send coded frames, and
 * repair gaps. Each step starts when every node has ended the one before, or has failed. A round is
 * best effort, so it never fails: owners later fetch whatever it did not bring.
 *
 * <p>A large round is sent and repaired in passes, so many that each fits in the nodes' buffers.
 */
final class RoundCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(RoundCoordinator.class);

  /** A round that a node fails to open is planned again without it, this many times in all. */
  private static final int MAX_PLANS = 3;

  /** With fewer participants a round takes little memory, and it is left to go with its stage. */
  private static final int MIN_PARTICIPANTS_TO_CLOSE = 24;

  /** Passes are not quite equal, so the mean one fills only this part of a buffer. */
  private static final double BUFFER_FILL = 0.9;

  /** A round that fills less of every buffer than this is left to the page cache. */
  private static final double MIN_BUFFERED_FILL = 0.25;

  private record Load(long mappedBytes, long passBufferBytes) {}

  private final Pushes.Context stage;
  private final NodeTracker pod;
  private final ShuffleMetrics metrics;
  private final List<Integer> inputs;
  private final Set<Integer> failed = new HashSet<>();
  private final Map<Integer, BitSet> receivedByNode = new TreeMap<>();
  private final Map<Integer, Load> loadsByNode = new HashMap<>();
  private RoundPlan plan;
  private long id;
  private boolean isBuffered;

  /** By participant: what the sizes that it was told add up to, and what all its units do. */
  private long[] listedBytes;

  private long[] unitBytes;

  /**
   * @param inputs accepted, and ascending
   */
  RoundCoordinator(Pushes.Context stage, List<Integer> inputs) {
    this.stage = stage;
    this.pod = stage.pod();
    this.metrics = stage.metrics();
    this.inputs = inputs;
  }

  /** Completes with the inputs whose bundles came, for each owning node that lasted the round. */
  CompletableFuture<Map<Integer, BitSet>> run() {
    return open(1)
        .thenCompose(ignored -> sendAll())
        .thenCompose(ignored -> onEveryNode(this::finish))
        .thenApply(
            ignored -> {
              if (isBuffered || plan.participantCount() >= MIN_PARTICIPANTS_TO_CLOSE) {
                close();
              }
              return receivedByNode;
            });
  }

  private CompletableFuture<Void> open(int plans) {
    // A round needs only daemons, so a node whose executor is late takes part.
    return RoundPlan.of(stage, inputs, node -> !pod.hasFailed(node) && !failed.contains(node))
        .thenCompose(made -> open(made, plans));
  }

  private CompletableFuture<Void> open(RoundPlan made, int plans) {
    plan = made;
    id = pod.newId();
    loadsByNode.clear();
    listedBytes = new long[plan.participantCount()];
    unitBytes = new long[plan.participantCount()];
    if (plan.hasNothingToSend()) {
      plan.nodes().stream()
          .filter(node -> !plan.ownerNumbers(node).isEmpty())
          .forEach(node -> receivedByNode.put(node, new BitSet()));
    }
    int failedBefore = failed.size();
    return onEveryNode(this::openOn)
        .thenCompose(
            ignored -> {
              if (failed.size() == failedBefore || plans == MAX_PLANS) {
                return CompletableFuture.completedFuture(null);
              }
              close();
              return open(plans + 1);
            });
  }

  private CompletableFuture<?> openOn(int node) {
    return call(
            node, Messages.request().setOpenRound(plan.requestFor(node, id)), RoundOpened.parser())
        .thenAccept(
            opened -> {
              metrics.add(opened.getSent());
              loadsByNode.put(node, new Load(opened.getMappedBytes(), opened.getPassBufferBytes()));
              add(opened.getListedBytesList(), listedBytes);
              add(opened.getListedBytesList(), unitBytes);
              add(opened.getUnlistedBytesList(), unitBytes);
            });
  }

  private static void add(List<Long> values, long[] sums) {
    for (int i = 0; i < Math.min(values.size(), sums.length); i++) {
      sums[i] += values.get(i);
    }
  }

  private CompletableFuture<Void> sendAll() {
    double fill = loadsByNode.keySet().stream().mapToDouble(this::bufferFill).max().orElse(0);
    isBuffered = fill > MIN_BUFFERED_FILL;
    if (!isBuffered) {
      return send(0);
    }
    // More passes than participants would only add empty ones.
    int passes = (int) Math.min(plan.participantCount(), Math.ceil(fill / BUFFER_FILL));
    LOG.info("A round of stage {} is sent in {} passes", stage.plan().id(), passes);
    return all(IntStream.range(0, passes).mapToObj(pass -> runPass(pass, passes)));
  }

  /** How many times the node's part of the round would fill a pass's buffer, if it has one. */
  private double bufferFill(int node) {
    Load load = loadsByNode.get(node);
    double bytes = load.mappedBytes + sumFor(node, unitBytes);
    return load.passBufferBytes <= 0 ? 0 : bytes / load.passBufferBytes;
  }

  private long sumFor(int node, long[] bytesByParticipant) {
    return plan.ownerNumbers(node).stream().mapToLong(owner -> bytesByParticipant[owner]).sum();
  }

  private CompletableFuture<?> runPass(int pass, int passes) {
    LoadPass load = LoadPass.newBuilder().setRound(id).setPass(pass).setPasses(passes).build();
    return pod.passQueue()
        .run(
            stage.plan().priority(),
            slot -> {
              ShuffleRequest.Builder request =
                  Messages.request().setLoadPass(load.toBuilder().setSlot(slot));
              return onEveryNode(node -> pod.call(node, request, metrics.control));
            },
            () -> send(pass).thenCompose(sent -> onEveryNode(node -> finishPass(node, pass))));
  }

  private CompletableFuture<Void> send(int pass) {
    return all(plan.nodes().stream().filter(plan::sends).map(node -> send(node, pass)));
  }

  /** If the node fails, its partner sends its frames: all of them, for nobody knows which left. */
  private CompletableFuture<?> send(int node, int pass) {
    CompletableFuture<Void> own =
        failed.contains(node)
            ? CompletableFuture.failedFuture(new UnreachableException("it has left the round"))
            : sendFor(node, node, pass);
    return own.exceptionallyCompose(
        failure -> {
          recordFailure(node, failure);
          return plan.partnersOf(node).stream()
              .filter(partner -> !failed.contains(partner))
              .findAny()
              .map(partner -> orRecordFailure(partner, sendFor(node, partner, pass)))
              .orElse(CompletableFuture.completedFuture(null));
        });
  }

  private CompletableFuture<Void> sendFor(int sender, int node, int pass) {
    SendRound.Builder send =
        SendRound.newBuilder()
            .setRound(id)
            .setPass(pass)
            .addSenders(sender)
            .setListedBytes(sumFor(node, listedBytes));
    return call(node, Messages.request().setSendRound(send), RoundSent.parser())
        .thenAccept(
            sent -> {
              metrics.add(sent.getSent());
              long computedBytes =
                  pod.hasMulticast() ? sent.getComputedBytes() : sent.getComputedUnicastBytes();
              metrics.computedBytes += computedBytes;
              metrics.computedExtraCopyBytes += computedBytes - sent.getComputedBytes();
            });
  }

  private CompletableFuture<?> finishPass(int node, int pass) {
    FinishPass.Builder finish = FinishPass.newBuilder().setRound(id).setPass(pass);
    return call(node, Messages.request().setFinishPass(finish), FetchResult.parser())
        .thenAccept(repairs -> onRepairs(node, repairs));
  }

  private void onRepairs(int node, FetchResult repairs) {
    metrics.add(repairs);
    pod.network().examine(node, repairs.getSilentList());
  }

  private CompletableFuture<?> finish(int node) {
    FinishRound.Builder finish =
        FinishRound.newBuilder().setRound(id).setUnitBytes(sumFor(node, unitBytes));
    return call(node, Messages.request().setFinishRound(finish), RoundFinished.parser())
        .thenAccept(
            finished -> {
              if (!plan.ownerNumbers(node).isEmpty()) {
                receivedByNode.put(node, Messages.bitmap(finished.getInputs()));
              }
              onRepairs(node, finished.getRepairs());
            });
  }

  private void close() {
    ShuffleRequest.Builder close =
        Messages.request().setCloseRound(CloseRound.newBuilder().setRound(id));
    onEveryNode(node -> pod.call(node, close, metrics.control).exceptionally(failure -> null));
  }

  private <T> CompletableFuture<T> call(
      int node, ShuffleRequest.Builder request, Parser<T> answer) {
    return pod.call(node, request, metrics.control).thenApply(it -> Messages.parse(answer, it));
  }

  /** Takes a step on each node of the round that has not failed. */
  private CompletableFuture<Void> onEveryNode(IntFunction<CompletableFuture<?>> step) {
    List<Integer> nodes = plan.hasNothingToSend() ? List.of() : plan.nodes();
    return all(
        nodes.stream()
            .filter(node -> !failed.contains(node))
            .map(node -> orRecordFailure(node, step.apply(node))));
  }

  private CompletableFuture<Void> orRecordFailure(int node, CompletableFuture<?> step) {
    return step.handle(
        (result, failure) -> {
          if (failure != null) {
            recordFailure(node, failure);
          }
          return null;
        });
  }

  private static CompletableFuture<Void> all(Stream<? extends CompletableFuture<?>> futures) {
    return CompletableFuture.allOf(futures.toList().toArray(CompletableFuture<?>[]::new));
  }

  private void recordFailure(int node, Throwable failure) {
    if (failed.add(node)) {
      LOG.info(
          "A round of stage {} goes on without {}: {}",
          stage.plan().id(),
          pod.name(node),
          failure.getMessage());
    }
  }
}
