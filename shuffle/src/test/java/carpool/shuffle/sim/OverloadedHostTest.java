package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.coordinator.ExtraFetches;
import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.tasks.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Twenty jobs read one shuffle on 40 nodes in mirrored pairs. Tasks are late, but no node fails.
 */
class OverloadedHostTest {
  private static final int NODES = 40;
  private static final int JOBS = 20;
  private static final int JOBS_AT_ONCE = 4;
  private static final int PARTITIONS = 4 * NODES;
  private static final long PARTITION_BYTES = 2 << 20;

  /** A node's partitions travel together. */
  private static final long SHARE_BYTES = PARTITIONS / NODES * PARTITION_BYTES;

  private final PairedPod pod = PairedPod.withoutWorkers(NODES);
  private final ShuffleMetrics shuffle = new ShuffleMetrics();
  private final ExtraFetches fetches =
      new ExtraFetches(shuffle, this::bytesOfShare, share -> List.of(share, share ^ 1));
  private final Set<List<Integer>> pulled = new HashSet<>();
  private long firstShareBytes = SHARE_BYTES;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void nodesThatLagInTurnsDoNotBreakP6(long seed) {
    long startMillis = pod.events.nowMillis();
    runJobs(
        task -> {
          long spell = pod.events.nowMillis() / 20_000;
          return new SplittableRandom(seed << 40 | spell << 20 | task.node()).nextInt(10) == 0
              ? 6
              : 1;
        });

    assertThat(pod.tracker.faultLog().since(0)).hasSizeGreaterThan(10);
    assertThat(pod.tracker.faultLog().hadFailedNodeSince(startMillis)).isFalse();
    assertThat(shuffle.pullBytes).isBetween(1L, shuffle.computedBytes / 2);
  }

  @Test
  void norDoesALargePartitionThatIsSlowOnEveryNode() {
    firstShareBytes = 10 * SHARE_BYTES;

    runJobs(task -> task.inputs().contains(0) ? 10 : 1);

    assertThat(pod.tracker.faultLog().since(0)).isNotEmpty();
    assertThat(shuffle.pullBytes).isLessThanOrEqualTo(shuffle.computedBytes / 2);
  }

  /** The driver's messages are queued, and a tenth of the nodes get their tasks last. */
  @Test
  void tasksThatAreNoLaterThanTheExecutorsAnswersCountAgainstNoNode() {
    pod.tracker.executors().recordDelays(Collections.nCopies(NODES / 2, 25_000L));

    runJobs(task -> task.node() % 10 == 0 ? 5 : 1);

    assertThat(pod.tracker.faultLog().since(0)).isEmpty();
  }

  @Test
  void theDelaysOfAFewExecutorsExcuseNone() {
    pod.tracker.executors().recordDelays(Collections.nCopies(NODES / 4, 25_000L));

    runJobs(task -> task.node() % 10 == 0 ? 5 : 1);

    assertThat(pod.tracker.faultLog().since(0)).isNotEmpty();
  }

  @Test
  void aLostNodeSuspendsP6EvenForJobsThatStartLater() {
    pod.loseVictim();
    pod.runFor(30_000);
    long startMillis = pod.events.nowMillis();
    pod.runFor(1_000);

    assertThat(pod.tracker.faultLog().since(startMillis)).isEmpty();
    assertThat(pod.tracker.faultLog().hadFailedNodeSince(startMillis)).isTrue();
  }

  private long bytesOfShare(int share) {
    return share == 0 ? firstShareBytes : SHARE_BYTES;
  }

  private void runJobs(ToIntFunction<Task<Integer>> slowness) {
    shuffle.computedBytes = (firstShareBytes + (NODES - 1) * SHARE_BYTES) / 2;
    shuffle.frameBytes = shuffle.computedBytes;
    List<Reader> jobs = new ArrayList<>();
    while (jobs.size() < JOBS) {
      if (jobs.stream().filter(it -> !it.hasEnded()).count() < JOBS_AT_ONCE) {
        jobs.add(new Reader(slowness));
        jobs.get(jobs.size() - 1).start();
      } else {
        pod.runFor(100);
      }
    }
    jobs.forEach(Reader::awaitEnd);
    System.out.printf(
        "%d s, and %.2f times the computed load%n",
        pod.events.nowMillis() / 1000, (double) shuffle.measuredBytes() / shuffle.computedBytes);
  }

  private static List<Integer> sharesOf(List<Integer> partitions) {
    return partitions.stream().map(partition -> partition % NODES).toList();
  }

  /** It counts the pulls by itself, whatever {@link ExtraFetches} believes. */
  private final class Reader extends ReduceStage {
    private final ToIntFunction<Task<Integer>> slowness;

    Reader(ToIntFunction<Task<Integer>> slowness) {
      super(OverloadedHostTest.this.pod, PARTITIONS, PARTITION_BYTES);
      this.slowness = slowness;
    }

    @Override
    int slownessOf(Task<Integer> task) {
      return slowness.applyAsInt(task);
    }

    @Override
    public long bytesToDeliver(List<Integer> inputs, int node) {
      return fetches.bytesLacking(node, sharesOf(inputs));
    }

    @Override
    public boolean canAffordToDeliver(List<Integer> inputs, int node) {
      return fetches.canAfford(bytesToDeliver(inputs, node));
    }

    @Override
    public void reserveDelivery(int input, int node) {
      fetches.reserve(node, sharesOf(List.of(input)));
    }

    @Override
    public void run(List<Task<Integer>> tasks) {
      for (Task<Integer> task : tasks) {
        fetches.reserve(task.node(), sharesOf(task.inputs()));
        for (int share : sharesOf(task.inputs())) {
          if (share / 2 != task.node() / 2 && pulled.add(List.of(task.node(), share))) {
            shuffle.pullBytes += bytesOfShare(share);
          }
        }
      }
      super.run(tasks);
    }
  }
}
