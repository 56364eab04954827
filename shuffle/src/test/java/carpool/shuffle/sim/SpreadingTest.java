package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.tasks.Task;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A reduce stage on mirrored pairs, in simulated time. Small partitions share a task, and large
 * ones have one each.
 */
class SpreadingTest {
  private static final int NODES = 20;
  private static final int INPUTS_A_NODE = 20;
  private static final int INPUTS = NODES * INPUTS_A_NODE;
  private static final long EVEN_MILLIS = INPUTS_A_NODE * ReduceStage.INPUT_MILLIS;

  /** On 19 nodes some must run 22 inputs. No schedule could be more than a second quicker. */
  private static final long ALLOWED_MILLIS = 22 * ReduceStage.INPUT_MILLIS + 1_000;

  private static final long SMALL = 200_000;
  private static final long LARGE = 24 << 20;

  @ParameterizedTest
  @ValueSource(longs = {SMALL, LARGE})
  void anAbsentNodesPartitionsAreSpreadOverThePod(long bytes) {
    inPod(
        bytes,
        stage -> {
          stage.pod.loseVictim();
          stage.pod.runFor(10_000);
          stage.start();

          assertThat(stage.awaitEnd()).isLessThan(ALLOWED_MILLIS);
          assertThat(stage.starts).hasSize(INPUTS).doesNotHaveDuplicates();
          assertThat(stage.nodesThatRanInputsOfTheVictimsPair()).hasSizeGreaterThan(NODES / 2);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {SMALL, LARGE})
  void soAreThoseOfANodeThatIsLostInTheStage(long bytes) {
    inPod(
        bytes,
        stage -> {
          stage.start();
          stage.pod.runFor(EVEN_MILLIS / 4 + 1_000);
          List<Task<Integer>> lost =
              stage
                  .pod
                  .executors
                  .running()
                  .filter(task -> task.node() == stage.pod.victim)
                  .toList();
          stage.pod.loseVictim();

          assertThat(stage.awaitEnd()).isLessThan(ALLOWED_MILLIS);
          assertThat(lost).hasSize(1);
          assertThat(stage.starts).hasSize(INPUTS + lost.get(0).inputs().size());
          assertThat(stage.setbacks).extracting(it -> it.node).containsExactly(stage.pod.victim);
          assertThat(stage.setbacks.get(0).repeatedInputs()).isEqualTo(lost.get(0).inputs().size());
          assertThat(stage.pod.tracker.faultLog().since(stage.startMillis))
              .extracting(it -> it.node)
              .containsExactly(stage.pod.victim);
        });
  }

  @Test
  void andThoseOfANodeThatIsSlowedToATenth() {
    inPod(
        LARGE,
        stage -> {
          stage.pod.victimsSlowness = 10;
          stage.start();

          assertThat(stage.awaitEnd()).isLessThan(ALLOWED_MILLIS);
          assertThat(stage.pod.tracker.troubles()).containsKey(stage.pod.victim);
          assertThat(stage.starts).hasSizeBetween(INPUTS, INPUTS + 2);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {SMALL, LARGE})
  void anEvenStageMovesNothing(long bytes) {
    inPod(
        bytes,
        stage -> {
          stage.start();
          stage.awaitEnd();

          assertThat(stage.setbacks).isEmpty();
          assertThat(stage.ranOn)
              .allSatisfy((input, node) -> assertThat(node).isEqualTo(input % NODES));
        });
  }

  @Test
  void whileNoNodeHasFailedFewRowsAreSentAgain() {
    inPod(
        LARGE,
        stage -> {
          Map<Integer, List<Integer>> allOnOnePair = new TreeMap<>();
          IntStream.range(0, INPUTS).forEach(input -> allOnOnePair.put(input, List.of(input % 2)));
          stage.pairs = 1;
          stage.scheduler.start(allOnOnePair);
          stage.pod.runFor(EVEN_MILLIS);

          assertThat(stage.fetchedBytes).isBetween(LARGE, INPUTS * LARGE * 3 / 100);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {SMALL, LARGE})
  void norAreTheyForANodeOfAnotherPairThatHasFailed(long bytes) {
    inPod(
        bytes,
        stage -> {
          stage.pod.loseVictim();
          stage.pod.runFor(10_000);
          int busy = stage.pod.victim < 2 ? 2 : 0;
          Map<Integer, List<Integer>> onTheirHolders = new TreeMap<>();
          IntStream.range(0, INPUTS)
              .filter(input -> input % NODES / 2 != stage.pod.victim / 2)
              .filter(input -> input % NODES / 2 == busy / 2 || input < NODES)
              .forEach(input -> onTheirHolders.put(input, List.of(input % NODES)));
          stage.scheduler.start(onTheirHolders);
          stage.pod.runFor(EVEN_MILLIS);

          assertThat(stage.fetchedBytes).isLessThanOrEqualTo(INPUTS * bytes * 3 / 100);
        });
  }

  @Test
  void noTaskMovesIfItsRowsWouldArriveAfterItsTurn() {
    inPod(
        LARGE,
        stage -> {
          stage.pod.tracker.setLink(LARGE / 200.0);
          stage.pod.loseVictim();
          stage.pod.runFor(10_000);
          stage.start();
          stage.awaitEnd();

          assertThat(stage.fetchedBytes).isZero();
        });
  }

  private static void inPod(long bytes, Consumer<ReduceStage> test) {
    PairedPod.inWorld(NODES, pod -> test.accept(new ReduceStage(pod, INPUTS, bytes)));
  }
}
