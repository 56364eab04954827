package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.link.Digest;
import carpool.link.Meter;
import carpool.link.UnreachableException;
import carpool.shuffle.coordinator.AcceptedChecksums;
import carpool.shuffle.coordinator.Shuffle;
import carpool.shuffle.health.Pod;
import carpool.shuffle.protocol.Confirmation;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.Pong;
import carpool.shuffle.protocol.RoundFinished;
import carpool.shuffle.protocol.ShuffleRequest;
import carpool.shuffle.scale.WideStage;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.Work;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The real coordinator and task scheduler take a {@link WideStage} through, against simulated
 * executors and workers. A large node is lost during the maps. The test asserts what is sent, and
 * prints the memory and processor time that {@code tools/larkspur-stage} reports.
 */
class WideCoordinatorTest {
  private static final int TASK_MILLIS = 3_000;
  private static final int CALL_MILLIS = 20;
  private static final long LOSS_AT_MILLIS = 2_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final WideStage stage = new WideStage();
  private final int victim = stage.members.size() - 1;
  private final Events events = new Events(0);
  private final Program loop = new Program(events, 0);
  private final byte[] allReceived = allReceived();
  private final Map<ShuffleRequest.BodyCase, Long> requestBytes = new HashMap<>();
  private final Pod pod =
      new Pod(
          stage.members.stream()
              .map(it -> new Pod.Node(it, "n" + it.node(), "h" + it.node()))
              .toList(),
          1,
          loop,
          this::call,
          events.random);
  private long largestHeapBytes;

  @Test
  void theDriverSendsNothingThatGrowsWithTheGroups() {
    pod.setPairs(stage.pairs);
    stage.members.forEach(member -> pod.setHasExecutor(member.node(), true));
    Map<Integer, Layout> layouts = new HashMap<>();
    IntStream.range(0, stage.inputs()).forEach(input -> layouts.put(input, stage.layout));
    Shuffle.Plan plan = new Shuffle.Plan(new Digest(1, 1), stage.partitions, 4, 0, false, layouts);
    Shuffle shuffle = new Shuffle(pod, plan, new Executors(), new Journal());
    CompletableFuture<Void> ready = new CompletableFuture<>();
    loop.schedule(500, () -> shuffle.start().whenComplete((done, any) -> ready.complete(done)));

    runUntil(ready);

    long rowBytes = IntStream.range(0, stage.partitions).mapToLong(shuffle::bytes).sum();
    System.out.printf(
        "%,d inputs and %,d bytes of rows on %d nodes. Requests: %s%n",
        stage.inputs(), rowBytes, stage.members.size(), requestBytes);
    assertThat(shuffle.acceptedChecksums()).hasSize(stage.inputs());
    assertThat(IntStream.range(0, stage.partitions).mapToObj(shuffle::holders))
        .allMatch(nodes -> !nodes.contains(victim));
    assertThat(requestBytes).doesNotContainKey(ShuffleRequest.BodyCase.FETCH_BUNDLES);
    long nodes = stage.members.size();
    assertThat(requestBytes.get(ShuffleRequest.BodyCase.OPEN_ROUND))
        .isLessThan(4 * 20L * stage.inputs() + 10 * nodes * nodes);
  }

  /**
   * A turn is all that the loop does at one simulated instant. It can notice no fault meanwhile.
   */
  private void runUntil(CompletableFuture<Void> ready) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    long turnStartNanos = startNanos;
    long longestNanos = 0;
    long longestAtMillis = 0;
    for (long instant = 0; !ready.isDone(); ) {
      events.runNext();
      if (events.nowMillis() > instant || ready.isDone()) {
        long nowNanos = THREADS.getCurrentThreadCpuTime();
        if (nowNanos - turnStartNanos > longestNanos) {
          longestNanos = nowNanos - turnStartNanos;
          longestAtMillis = events.nowMillis();
        }
        if (events.nowMillis() / 10_000 > instant / 10_000 || ready.isDone()) {
          measureHeap();
        }
        turnStartNanos = THREADS.getCurrentThreadCpuTime();
        instant = events.nowMillis();
      }
    }
    System.out.printf(
        "The loop took %.1f CPU seconds in %d simulated ones. Its longest turn took %d ms, at %d ms."
            + " At most %d MB of heap were live.%n",
        (turnStartNanos - startNanos) / 1e9,
        events.nowMillis() / 1000,
        longestNanos / 1_000_000,
        longestAtMillis,
        largestHeapBytes >> 20);
  }

  private void measureHeap() {
    System.gc();
    long used = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    largestHeapBytes = Math.max(largestHeapBytes, used);
  }

  private byte[] allReceived() {
    BitSet all = new BitSet();
    all.set(0, stage.inputs());
    return RoundFinished.newBuilder().setInputs(Messages.bytes(all)).build().toByteArray();
  }

  private boolean isLost(int node) {
    return node == victim && events.nowMillis() >= LOSS_AT_MILLIS;
  }

  /** Workers that do all that they are asked. */
  private CompletableFuture<byte[]> call(int node, byte[] bytes, Meter meter) {
    if (isLost(node)) {
      return CompletableFuture.failedFuture(new UnreachableException("it is down"));
    }
    ShuffleRequest.BodyCase kind = Messages.decode(bytes).getBodyCase();
    requestBytes.merge(kind, (long) bytes.length, Long::sum);
    byte[] answer =
        switch (kind) {
          case PING -> Pong.newBuilder().setKnewDriver(true).build().toByteArray();
          case FINISH_ROUND -> allReceived;
          case CONFIRM_BUNDLES ->
              Confirmation.newBuilder().setConfirmed(true).build().toByteArray();
          default -> new byte[0];
        };
    CompletableFuture<byte[]> answered = new CompletableFuture<>();
    events.after(1 + events.random.nextInt(CALL_MILLIS), () -> answered.complete(answer));
    return answered;
  }

  private static final class Journal implements AcceptedChecksums {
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
      return stage.chunkBytes(input);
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

    private void finish(Task<MapReport> task) {
      if (!isLost(task.node())) {
        task.finished(
            task.inputs().stream()
                .map(input -> new MapReport(input, new Digest(0, input), stage.pieceBytes(input)))
                .toList());
        freeCores[task.node()]++;
        startMore(task.node());
      }
    }
  }
}
