package carpool.shuffle.sim;

import static carpool.shuffle.scale.WideStage.IS_LARKSPUR;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.protocol.ShuffleRequest.BodyCase;
import carpool.shuffle.scale.DiskModel;
import carpool.shuffle.scale.DiskModel.Counts;
import carpool.shuffle.scale.WideStage;
import carpool.shuffle.worker.MeasuredNode;
import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The real coordinator takes a {@link WideStage} through a {@link WidePod}. The tests assert
 * results and counts, and print the memory and time that {@code benchmarks/bin/larkspur-stage}
 * reports.
 */
class WideStageTest {
  /** The default stage gives a node about a thousandth of the bytes, so its memory shrinks too. */
  private static final int SHRINK = IS_LARKSPUR ? 0 : 9;

  /** What the executor leaves of a small node's 32 GiB, to the daemon and the page cache. */
  private static final long SPARE_BYTES = 6L << 30 >> SHRINK;

  /** As the planner's {@code Limits} give them to that node. */
  private static final long BUFFER_BYTES = 4L << 30 >> SHRINK;

  private static final long TASK_BUFFER_BYTES = IS_LARKSPUR ? 256 << 20 : 2 << 20;
  private static final int READ_AHEAD_BYTES = IS_LARKSPUR ? 128 << 10 : 4 << 10;

  private final WideStage stage = new WideStage();
  private final WidePod pod = new WidePod(stage);

  @Test
  void theDriverSendsNothingThatGrowsWithTheGroups() {
    pod.run();

    assertThat(IntStream.range(0, stage.partitions).mapToObj(pod.shuffle::holders))
        .allMatch(nodes -> !nodes.contains(pod.victim));
    assertThat(pod.requestBytes).doesNotContainKey(BodyCase.FETCH_BUNDLES);
    long nodes = stage.members.size();
    assertThat(pod.requestBytes.get(BodyCase.OPEN_ROUND))
        .isLessThan(4 * 20L * stage.inputs() + 10 * nodes * nodes);
  }

  @Test
  void aLaterDriverMapsNothingAgain() {
    pod.afterAnEarlierDriver();

    pod.run();

    assertThat(pod.shuffle.tally().mapsRun).isZero();
    assertThat(pod.requestBytes).doesNotContainKey(BodyCase.FETCH_BUNDLES);
  }

  @Test
  void aDaemonWithABufferReadsItsDiskOnceAndInLongRuns() throws IOException {
    Map<String, Counts> counts = runWithRealNode(BUFFER_BYTES, TASK_BUFFER_BYTES);

    long pieces =
        counts.get("map outputs written").askedBytes * stage.partitions / stage.chunkBytes();
    assertThat(counts).doesNotContainKeys("inbox read by the daemon", "spill written");
    assertThat(counts.get("map outputs read by the daemon").askedBytes)
        .isLessThan(counts.get("map outputs written").askedBytes);
    assertThat(counts.get("map outputs read by the daemon").seeks).isLessThan(pieces / 4);
    assertThat(counts.get("inbox read by the reducer").seeks).isLessThan(stage.inputs() / 8);
  }

  @Test
  void aDaemonWithoutABufferSeeksEveryPiece() throws IOException {
    Map<String, Counts> counts = runWithRealNode(0, 0);

    assertThat(counts.get("inbox read by the daemon").askedBytes)
        .isGreaterThanOrEqualTo(counts.get("inbox written").askedBytes);
    assertThat(counts.get("inbox read by the reducer").seeks).isGreaterThan(stage.inputs() / 3);
  }

  private Map<String, Counts> runWithRealNode(long bufferBytes, long taskBytes) throws IOException {
    DiskModel disk = new DiskModel(SPARE_BYTES - bufferBytes, READ_AHEAD_BYTES);
    MeasuredNode node =
        new MeasuredNode(stage, WidePod.STAGE, pod.loop, disk, bufferBytes, taskBytes);
    pod.add(node);

    pod.run();

    assertThat(pod.requestBytes).doesNotContainKey(BodyCase.FETCH_BUNDLES);
    assertThat(pod.shuffle.tally().repairPulls).isZero();
    int[] owned =
        IntStream.range(0, stage.partitions)
            .filter(partition -> pod.shuffle.holders(partition).contains(MeasuredNode.NODE))
            .toArray();
    assertThat(owned).hasSize(1);
    assertThat(node.reduce(pod.shuffle.handle(owned[0]))).isTrue();
    print(node, disk.counts());
    return disk.counts();
  }

  private static void print(MeasuredNode node, Map<String, Counts> counts) {
    System.out.printf(
        "The node sent %,d MB, and had at most %d files open.%n",
        node.sentBytes / 1_000_000, node.files.maxOpen());
    System.out.printf(
        "%-34s %10s %12s %12s %10s%n", "", "MB asked", "Jumps", "MB on disk", "Seeks");
    counts.forEach(
        (name, its) ->
            System.out.printf(
                "%-34s %,10d %,12d %,12d %,10d%n",
                name, its.askedBytes / 1_000_000, its.jumps, its.diskBytes / 1_000_000, its.seeks));
    System.out.printf("%-34s %10s %12s%n", "", "CPU ms", "Longest ms");
    node.work.forEach(
        (name, its) ->
            System.out.printf(
                "%-34s %,10d %,12d%n", name, its.nanos / 1_000_000, its.longestNanos / 1_000_000));
  }
}
