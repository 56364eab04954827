package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.coding.Batch;
import carpool.coding.Layout;
import carpool.coding.Member;
import carpool.link.Calls;
import carpool.link.Digest;
import carpool.shuffle.coordinator.AcceptedChecksums;
import carpool.shuffle.coordinator.Shuffle;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.protocol.ChecksumSum;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.protocol.Messages;
import carpool.shuffle.protocol.PartitionHandle;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.Work;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The driver's side alone, on nodes that agree to everything, at sizes where a square would show.
 */
class LargeStageTest {
  private static final int INPUTS = Integer.getInteger("carpool.large.inputs", 100_000);
  private static final int NODES = Integer.getInteger("carpool.large.nodes", 8);
  private static final int R = Integer.getInteger("carpool.large.r", 2);
  private static final int FEW_INPUTS = 56;
  private static final int PARTITIONS = 8;
  private static final int LATE_MILLIS = 20_000;

  /** The part of what the planner allows a driver that is for the shuffle, and not for Spark. */
  private static final long PLANNED_BYTES_PER_INPUT = 1_700;

  /** It reads as an answer with no fields set, whichever answer is expected. */
  private static final byte[] AGREED = {};

  /** The tasks of this many nodes take far longer than the others'. */
  private int lateNodes;

  private int largestRequestBytes;
  private final BitSet fetchedInputs = new BitSet();
  private final Events events = new Events(0);
  private final Program loop = new Program(events, 0);
  private final List<Member> members =
      IntStream.range(0, NODES).mapToObj(n -> new Member(n, 2)).toList();
  private final Layout layout = Layout.complete(members, R);
  private final List<Batch> batches = layout.batches();
  private final NodeTracker pod =
      new NodeTracker(
          members.stream()
              .map(member -> new NodeTracker.Node(member, "n" + member.node(), "h"))
              .toList(),
          1,
          loop,
          (node, request, meter) -> agreeTo(request),
          events.random);
  private final AcceptedChecksums roots =
      new AcceptedChecksums() {
        @Override
        public CompletableFuture<Void> forget() {
          throw new AssertionError("these nodes evict nothing");
        }

        @Override
        public CompletableFuture<Optional<List<Digest>>> read() {
          return CompletableFuture.completedFuture(Optional.empty());
        }

        @Override
        public CompletableFuture<List<Digest>> propose(List<Digest> proposed) {
          return CompletableFuture.completedFuture(proposed);
        }
      };

  @Test
  void aStageOfManyInputsEndsThoughANodeIsLostHalfWay() {
    long[] pieceBytes = LongStream.range(0, PARTITIONS).map(partition -> 1_000).toArray();
    Shuffle shuffle =
        shuffle(INPUTS, input -> new MapReport(input, new Digest(0, input), pieceBytes));
    loop.schedule(INPUTS / 20, () -> pod.executors().setPresent(3, false));

    await(shuffle.start()).join();

    assertThat(shuffle.bytes(0)).isEqualTo(1_000L * INPUTS);
    assertThat(shuffle.tally().mapsRun).isBetween((long) INPUTS, 2L * INPUTS - 1);
  }

  @Test
  void aNewOwnerIsToldOfEveryInputInRequestsThatDoNotGrowWithTheStage() {
    Shuffle shuffle =
        shuffle(INPUTS, 1, input -> new MapReport(input, new Digest(0, input), new long[] {1}));
    await(shuffle.start()).join();
    fetchedInputs.clear();

    await(shuffle.deliver((shuffle.owner(0) + 1) % NODES, List.of(0))).join();

    assertThat(fetchedInputs.cardinality()).isEqualTo(INPUTS);
    assertThat(largestRequestBytes).isLessThan(Calls.MAX_MESSAGE_BYTES / 8);
  }

  /**
   * On 600 nodes each large append adds 44,850 chunks, so this is 60 TB in 28 appends. On few nodes
   * each has more of them, which makes its messages longer.
   */
  @Test
  void aStageOfTheLargestPlannedTableFitsEveryMessageAndTheDriversPlannedHeap() {
    int inputs = 28 * 44_850;
    long[] pieceBytes = LongStream.range(0, PARTITIONS).map(partition -> 1_000).toArray();
    long heapBytesBefore = liveHeapBytes();
    Shuffle shuffle = shuffle(inputs, i -> new MapReport(i, new Digest(0, i), pieceBytes));

    await(shuffle.start()).join();
    fetchedInputs.clear();
    await(shuffle.deliver((shuffle.owner(0) + 1) % NODES, List.of(0))).join();

    assertThat(liveHeapBytes() - heapBytesBefore).isLessThan(PLANNED_BYTES_PER_INPUT * inputs);
    assertThat(shuffle.bytes(0)).isEqualTo(1_000L * inputs);
    assertThat(fetchedInputs.cardinality()).isEqualTo(inputs);
    assertThat(largestRequestBytes).isLessThan(Calls.MAX_MESSAGE_BYTES / 2);
  }

  private static long liveHeapBytes() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  /** With larger properties and a log of the collector, this measures what the planner assumes. */
  @Test
  void everyPartitionOfAWideStageIsSealedWithItsOwnSizes() {
    int inputs = Integer.getInteger("carpool.large.inputs", 1_000);
    int partitions = Integer.getInteger("carpool.large.partitions", 2_040);
    IntFunction<long[]> sizes =
        input -> new SplittableRandom(input).longs(partitions, 200_000, 260_000).toArray();
    Shuffle shuffle =
        shuffle(inputs, partitions, i -> new MapReport(i, new Digest(0, i), sizes.apply(i)));

    await(shuffle.start()).join();
    List<PartitionHandle> sealed =
        IntStream.range(0, partitions).mapToObj(shuffle::handle).toList();

    ChecksumSum last = new ChecksumSum();
    for (int input = 0; input < inputs; input++) {
      Digest output = ChecksumSum.outputKey(input, new Digest(0, input));
      last.addPiece(output, partitions - 1, sizes.apply(input)[partitions - 1]);
    }
    assertThat(sealed.get(partitions - 1).checksum()).isEqualTo(last.value());
  }

  @Test
  void whenMostNodesAreLateTogetherEveryReplicaIsAwaited() {
    lateNodes = 5;

    assertThat(mapsRunOfAFewChunks()).isEqualTo(2 * FEW_INPUTS);
    assertThat(pod.availableMembers()).isEqualTo(members);
  }

  @Test
  void aNodeThatIsLateAloneIsNotAwaited() {
    lateNodes = 1;

    assertThat(mapsRunOfAFewChunks()).isLessThan(2 * FEW_INPUTS);
  }

  private long mapsRunOfAFewChunks() {
    long[] pieceBytes = new long[PARTITIONS];
    Shuffle shuffle =
        shuffle(FEW_INPUTS, input -> new MapReport(input, new Digest(0, input), pieceBytes));
    await(shuffle.start()).join();
    return shuffle.tally().mapsRun;
  }

  @Test
  void aMistakeInTheDriverFailsTheStageInsteadOfHangingIt() {
    Shuffle shuffle = shuffle(4, input -> new MapReport(input, new Digest(0, input), new long[1]));

    assertThatThrownBy(await(shuffle.start())::join).hasCauseInstanceOf(StageFailure.class);
  }

  @Test
  void aDriverThatStallsOverALargeStageSuspectsNobody() {
    events.after(1_000, () -> events.after(20_000, loop.pause()));
    CompletableFuture<Boolean> atOnce = new CompletableFuture<>();
    loop.schedule(1_001, () -> atOnce.complete(pod.isReachable(1)));

    assertThat(await(atOnce).join()).isTrue();
  }

  private CompletableFuture<byte[]> agreeTo(byte[] request) {
    largestRequestBytes = Math.max(largestRequestBytes, request.length);
    Messages.decode(request)
        .getFetchBundles()
        .getWantedList()
        .forEach(wanted -> fetchedInputs.set(wanted.getInput()));
    return CompletableFuture.completedFuture(AGREED);
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> future) {
    while (!future.isDone()) {
      assertThat(events.nowMillis()).isLessThan(600_000);
      events.runNext();
    }
    return future;
  }

  private Shuffle shuffle(int inputs, IntFunction<MapReport> map) {
    return shuffle(inputs, PARTITIONS, map);
  }

  private Shuffle shuffle(int inputs, int partitions, IntFunction<MapReport> map) {
    members.forEach(member -> pod.executors().setPresent(member.node(), true));
    Map<Integer, Layout> layouts = new HashMap<>();
    IntStream.range(0, inputs).forEach(input -> layouts.put(input, layout));
    Shuffle.Plan plan = new Shuffle.Plan(new Digest(1, 1), partitions, R, 0, false, layouts);
    return new Shuffle(pod, plan, new Chunks(inputs, map), roots);
  }

  /** Each is large enough to be a task of its own. */
  private final class Chunks implements Work<MapReport> {
    private final int inputs;
    private final IntFunction<MapReport> map;

    Chunks(int inputs, IntFunction<MapReport> map) {
      this.inputs = inputs;
      this.map = map;
    }

    @Override
    public int inputs() {
      return inputs;
    }

    @Override
    public long bytes(int input) {
      return 48 << 20;
    }

    @Override
    public List<Integer> candidates(int input) {
      return batches.get(input % batches.size()).holders();
    }

    @Override
    public String describe(int input) {
      return "chunk " + input;
    }

    @Override
    public void run(List<Task<MapReport>> tasks) {
      for (Task<MapReport> task : tasks) {
        if (lateNodes > 0) {
          task.started();
        }
        loop.schedule(
            events.random.nextInt(inputs / 10 + 1) + (task.node() < lateNodes ? LATE_MILLIS : 0),
            () -> task.finished(task.inputs().stream().map(map::apply).toList()));
      }
    }
  }
}
