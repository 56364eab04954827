package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.tasks.Task;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An input is late on one of its two holders, and the other is excluded and has no free core. */
class ExcludedHolderTest {
  private static final int EXCLUDED = 1;

  private final PairedPod pod = PairedPod.withoutWorkers(4);
  private final List<Task<Integer>> copies = new ArrayList<>();

  private final ReduceStage stage =
      new ReduceStage(pod, 16, 32 << 20) {
        @Override
        public List<Integer> candidates(int input) {
          return super.candidates(input).subList(0, 2);
        }

        @Override
        int slownessOf(Task<Integer> task) {
          return task.inputs().contains(0) ? 40 : 1;
        }

        @Override
        public void run(List<Task<Integer>> tasks) {
          tasks.stream()
              .filter(task -> task.node() == EXCLUDED && task.inputs().contains(0))
              .forEach(copies::add);
          super.run(tasks.stream().filter(task -> task.node() != EXCLUDED).toList());
        }
      };

  @Test
  void theCopyWaitsThereAndIsNotLaunchedAgainAtEveryTick() {
    pod.tracker.executors().exclude(EXCLUDED, "it is busy");
    stage.start();
    for (int step = 0; step < 1500; step++) {
      pod.tracker.executors().exclude(EXCLUDED, "it is busy");
      pod.runFor(100);
    }

    assertThat(copies.size()).isEqualTo(1);
  }
}
