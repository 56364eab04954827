package carpool.shuffle.sim;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.link.Digest;
import carpool.link.UnreachableException;
import carpool.shuffle.coordinator.AcceptedChecksums;
import carpool.shuffle.coordinator.Shuffle;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.protocol.Confirmation;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Pong;
import carpool.shuffle.protocol.ReceivedBundles;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.RoundOpened;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.protocol.StageListing;
import carpool.shuffle.scale.WideStage;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.Work;
import carpool.shuffle.worker.MeasuredNode;
import carpool.shuffle.worker.SimulatedPeers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The real coordinator and task scheduler, with simulated executors and workers. One large node is
 * lost during the maps, and another while the frames are sent. One node may be real.
 */
final class WidePod {
  static final Digest STAGE = new Digest(1, 1);

  private static final int TASK_MILLIS = 3_000;
  private static final int CALL_MILLIS = 20;
  private static final long HEAP_EVERY_MILLIS = 4_000;
  private static final long LOSS_AT_MILLIS = 2_000;

  /** This asks for as many passes as a real node of Larkspur's does. */
  private static final RoundOpened OPENED =
      RoundOpened.newBuilder().setMappedBytes(55).setPassBufferBytes(1).build();

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Events events = new Events(0);

  final Program loop = new Program(events, 0);
  final Map<ShuffleRequest.BodyCase, Long> requestBytes = new TreeMap<>();
  final int victim;
  final Shuffle shuffle;

  private final WideStage stage;
  private final byte[] allReceived;
  private final int lateVictim;
  private boolean isLateVictimLost;
  private boolean isResumed;
  private MeasuredNode measured;
  private SimulatedPeers peers;
  private long largestHeapBytes;

  /** Of the simulated nodes, and of the measured one. It is not the driver's. */
  private long othersNanos;

  WidePod(WideStage stage) {
    this.stage = stage;
    this.allReceived = allReceived();
    this.victim = stage.members.size() - 1;
    this.lateVictim = stage.members.size() - 4;
    List<NodeTracker.Node> nodes =
        stage.members.stream()
            .map(it -> new NodeTracker.Node(it, "n" + it.node(), "h" + it.node()))
            .toList();
    NodeTracker pod =
        new NodeTracker(
            nodes,
            1,
            loop,
            (node, bytes, meter) -> asOthers(() -> call(node, bytes)),
            events.random);
    pod.setPairs(stage.pairs);
    stage.members.forEach(member -> pod.executors().setPresent(member.node(), true));
    Map<Integer, Layout> layouts = new HashMap<>();
    IntStream.range(0, stage.inputs()).forEach(input -> layouts.put(input, stage.layout));
    Shuffle.Plan plan =
        new Shuffle.Plan(STAGE, stage.partitions, 4, 0, false, layouts, stage.dealtAs);
    this.shuffle = new Shuffle(pod, plan, new Executors(), new Journal());
  }

  void add(MeasuredNode node) {
    measured = node;
    peers = new SimulatedPeers(stage, node, loop);
  }

  /** The nodes will list all their map outputs, and half of their bundles, as already there. */
  void afterAnEarlierDriver() {
    isResumed = true;
  }

  void run() {
    CompletableFuture<Void> ready =
        new CompletableFuture<Void>()
            .completeAsync(() -> null, task -> loop.schedule(500, task))
            .thenCompose(now -> shuffle.start());
    runUntil(ready);
    ready.join();
    long rowBytes = IntStream.range(0, stage.partitions).mapToLong(shuffle::bytes).sum();
    System.out.printf(
        "%,d inputs and %,d bytes of rows on %d nodes. The bytes of requests: %s%n",
        stage.inputs(), rowBytes, stage.members.size(), requestBytes);
  }

  private <T> T asOthers(Supplier<T> work) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    T result = work.get();
    othersNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    return result;
  }

  private long driverNanos() {
    return THREADS.getCurrentThreadCpuTime() - othersNanos;
  }

  /**
   * A turn is all that the loop does at one simulated instant. It can notice no fault meanwhile.
   * With a measured node, only the heap is told, for the loop then does that node's work too.
   */
  private void runUntil(CompletableFuture<Void> ready) {
    long startNanos = driverNanos();
    long turnStartNanos = startNanos;
    long longestNanos = 0;
    long longestAtMillis = 0;
    for (long instant = 0; !ready.isDone(); ) {
      events.runNext();
      if (events.nowMillis() > instant || ready.isDone()) {
        long nowNanos = driverNanos();
        if (nowNanos - turnStartNanos > longestNanos) {
          longestNanos = nowNanos - turnStartNanos;
          longestAtMillis = events.nowMillis();
        }
        if (events.nowMillis() / HEAP_EVERY_MILLIS > instant / HEAP_EVERY_MILLIS
            || ready.isDone()) {
          asOthers(this::measureHeap);
        }
        turnStartNanos = driverNanos();
        instant = events.nowMillis();
      }
    }
    if (measured == null) {
      System.out.printf(
          "The loop took %.1f CPU seconds in %d simulated ones. Its longest turn took %d ms, at %d ms.%n",
          (turnStartNanos - startNanos) / 1e9,
          events.nowMillis() / 1000,
          longestNanos / 1_000_000,
          longestAtMillis);
    }
    System.out.printf("At most %d MB of heap were live.%n", largestHeapBytes >> 20);
  }

  private long measureHeap() {
    if (WideStage.IS_LARKSPUR) {
      System.gc();
    }
    long used = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    largestHeapBytes = Math.max(largestHeapBytes, used);
    return used;
  }

  private byte[] allReceived() {
    BitSet all = new BitSet();
    all.set(0, stage.inputs());
    return RoundFinished.newBuilder().setInputs(Messages.bytes(all)).build().toByteArray();
  }

  private boolean isLost(int node) {
    return node == victim && events.nowMillis() >= LOSS_AT_MILLIS
        || node == lateVictim && isLateVictimLost;
  }

  private CompletableFuture<byte[]> call(int node, byte[] bytes) {
    ShuffleRequest request = Messages.decode(bytes);
    isLateVictimLost |= request.hasSendRound();
    if (isLost(node)) {
      return CompletableFuture.failedFuture(new UnreachableException("it is down"));
    }
    requestBytes.merge(request.getBodyCase(), (long) bytes.length, Long::sum);
    CompletableFuture<byte[]> answer =
        measured != null && node == MeasuredNode.NODE
            ? measured.handle(bytes)
            : answer(node, request);
    int millis = 1 + events.random.nextInt(CALL_MILLIS);
    return answer.whenCompleteAsync((value, failure) -> {}, task -> events.after(millis, task));
  }

  /** A worker that does all that it is asked. */
  private CompletableFuture<byte[]> answer(int node, ShuffleRequest request) {
    if (peers != null && request.hasSendRound()) {
      return peers.send(request.getSendRound()).thenApply(sent -> new byte[0]);
    } else if (peers != null && request.hasLoadPass()) {
      peers.load(request.getLoadPass());
    }
    return CompletableFuture.completedFuture(
        switch (request.getBodyCase()) {
          case PING -> Pong.newBuilder().setKnewDriver(true).build().toByteArray();
          case OPEN_ROUND ->
              (peers == null ? OPENED : peers.open(node, request.getOpenRound())).toByteArray();
          case LIST_STAGE -> isResumed ? listing(node).toByteArray() : new byte[0];
          case FINISH_ROUND -> allReceived;
          case CONFIRM_BUNDLES ->
              Confirmation.newBuilder().setConfirmed(true).build().toByteArray();
          default -> new byte[0];
        });
  }

  private StageListing listing(int node) {
    StageListing.Builder listing = StageListing.newBuilder();
    ReceivedBundles.Builder received =
        ReceivedBundles.newBuilder().addAllPartitions(stage.sharesOf(node));
    for (int input = 0; input < stage.inputs(); input++) {
      if (stage.holders(input).contains(node)) {
        listing.addOutputs(
            new MapReport(input, new Digest(1, input), stage.pieceBytes(input)).toStatus());
      } else if (input % 2 == 0) {
        received.addInputs(input).addChecksumPrefixes(1);
      }
    }
    return listing.addReceived(received).build();
  }

  private static final class Journal implements AcceptedChecksums {
    @Override
    public CompletableFuture<Void> forget() {
      throw new AssertionError("these nodes evict nothing");
    }

    @Override
    public CompletableFuture<Optional<List<Digest>>> read() {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<List<Digest>> propose(List<Digest> checksums) {
      return CompletableFuture.completedFuture(checksums);
    }
  }

  /** Each runs as many tasks at once as it has cores. */
  private final class Executors implements Work<MapReport> {
    private final List<Queue<Task<MapReport>>> queues =
        stage.members.stream().<Queue<Task<MapReport>>>map(any -> new ArrayDeque<>()).toList();
    private final double[] freeCores =
        stage.members.stream().mapToDouble(Member::capacity).toArray();

    @Override
    public int inputs() {
      return stage.inputs();
    }

    @Override
    public long bytes(int input) {
      return stage.chunkBytes();
    }

    @Override
    public List<Integer> candidates(int input) {
      return stage.holders(input);
    }

    @Override
    public String describe(int input) {
      return "chunk " + input;
    }

    @Override
    public void run(List<Task<MapReport>> tasks) {
      for (Task<MapReport> task : tasks) {
        task.queued();
        queues.get(task.node()).add(task);
        startMore(task.node());
      }
    }

    private void startMore(int node) {
      while (freeCores[node] > 0 && !queues.get(node).isEmpty() && !isLost(node)) {
        Task<MapReport> task = queues.get(node).remove();
        if (!task.outcome().isDone()) {
          freeCores[node]--;
          task.started();
          events.after(TASK_MILLIS + events.random.nextInt(TASK_MILLIS), () -> finish(task));
        }
      }
    }

    private MapReport map(int node, int input) {
      if (measured != null && node == MeasuredNode.NODE) {
        return measured.map(input);
      }
      Digest checksum = measured == null ? new Digest(1, input) : measured.checksumOf(input);
      return new MapReport(input, checksum, stage.pieceBytes(input));
    }

    private void finish(Task<MapReport> task) {
      if (!isLost(task.node())) {
        task.finished(
            asOthers(() -> task.inputs().stream().map(it -> map(task.node(), it)).toList()));
        freeCores[task.node()]++;
        startMore(task.node());
      }
    }
  }
}
