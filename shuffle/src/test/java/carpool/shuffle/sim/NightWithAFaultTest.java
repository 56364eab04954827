package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Ten minutes of reduce stages on 40 nodes in mirrored pairs, in simulated time. Several stages run
 * at once, and each has one partition for each core, as is the default, or several.
 */
class NightWithAFaultTest {
  private static final int NODES = 40;
  private static final int STAGES_AT_ONCE = 4;
  private static final long CALM_MILLIS = 600_000;
  private static final long ALLOWED_MILLIS = CALM_MILLIS * 110 / 100;
  private static final int INPUTS_A_NODE = (int) (CALM_MILLIS / ReduceStage.INPUT_MILLIS);
  private static final long INPUT_BYTES = 24 << 20;

  private record Night(long millis, int repeatedInputs, long fetchedInputs) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void withoutAFaultNothingMoves(int partitionsACore) {
    Night night = run(partitionsACore, 0, pod -> {});

    assertThat(night.millis).isBetween(CALM_MILLIS, CALM_MILLIS * 101 / 100);
    assertThat(night.repeatedInputs).isZero();
    assertThat(night.fetchedInputs).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 151000", "1, 541000", "4, 0", "4, 151000", "4, 541000"})
  void aLostNodeCostsAtMostATenth(int partitionsACore, long atMillis) {
    Night night = run(partitionsACore, atMillis, PairedPod::loseVictim);

    assertThat(night.millis).isLessThan(ALLOWED_MILLIS);
    assertThat(night.repeatedInputs).isEqualTo(atMillis == 0 ? 0 : 1);
    assertThat(night.fetchedInputs).isBetween(1L, inputsAfter(atMillis) * 5 / 4);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 151000", "1, 481000", "4, 0", "4, 151000", "4, 481000"})
  void soDoesOneThatIsSlowedToATenth(int partitionsACore, long atMillis) {
    Night night = run(partitionsACore, atMillis, pod -> pod.victimsSlowness = 10);

    assertThat(night.millis).isLessThan(ALLOWED_MILLIS);
    // One task is late each time that the node is readmitted.
    assertThat(night.repeatedInputs).isBetween(1, 5);
    assertThat(night.fetchedInputs).isLessThanOrEqualTo(inputsAfter(atMillis) * 5 / 4);
  }

  private static long inputsAfter(long millis) {
    return INPUTS_A_NODE - millis / ReduceStage.INPUT_MILLIS;
  }

  private static Night run(int partitionsACore, long faultAtMillis, Consumer<PairedPod> fault) {
    PairedPod pod = PairedPod.withoutWorkers(NODES);
    pod.events.after(faultAtMillis, () -> fault.accept(pod));
    List<ReduceStage> stages = runStages(pod, partitionsACore);
    Night night =
        new Night(
            pod.events.nowMillis(),
            stages.stream().mapToInt(it -> it.starts.size() - it.inputs()).sum(),
            stages.stream().mapToLong(it -> it.fetchedBytes).sum() / INPUT_BYTES);
    System.out.println(partitionsACore + " for a core, at " + faultAtMillis + " ms: " + night);
    return night;
  }

  private static List<ReduceStage> runStages(PairedPod pod, int partitionsACore) {
    List<ReduceStage> stages = new ArrayList<>();
    while (stages.size() < INPUTS_A_NODE / partitionsACore) {
      if (stages.stream().filter(it -> !it.hasEnded()).count() < STAGES_AT_ONCE) {
        ReduceStage next = new ReduceStage(pod, NODES * partitionsACore, INPUT_BYTES);
        stages.add(next);
        next.start();
      } else {
        pod.runFor(100);
      }
    }
    stages.forEach(ReduceStage::awaitEnd);
    return stages;
  }
}
