package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.TaskScheduler;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The driver stands still in the middle of a stage, as in a long collection of its garbage. */
class PausedDriverTest {
  private static final int NODES = 12;
  private static final int INPUTS = 240;
  private static final long TASK_MILLIS = 500;

  /** Any longer, and the simulation would elect another driver. */
  private static final long PAUSE_MILLIS = 5_500;

  /** Lateness that many nodes share is excused anyway. Near a stage's end few have tasks. */
  @ParameterizedTest
  @CsvSource({"12, 1200", "12, 7200", "2, 3100", "2, 3400", "1, 3200"})
  void itsPauseCountsAgainstNoNodeAndRepeatsNoTask(int busyNodes, long atMillis) {
    Job job = new Job(6, 6, 6, 1_000, false, 0, 0);
    // A harmless fault, because a run without any is also held to P6.
    var strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    World.run(
        Scenario.of(1, NODES, 2, 1, job, strikes),
        world -> {},
        world -> {
          NodeTracker pod = world.driver().pod;
          long startMillis = world.events.nowMillis();
          Stage stage = new Stage(world, busyNodes);
          world.runFor(atMillis);
          int resultsBefore = stage.results;

          Runnable resume = world.driver().program.pause();
          world.runFor(PAUSE_MILLIS);
          assertThat(stage.results).isEqualTo(resultsBefore).isLessThan(INPUTS);
          resume.run();
          world.runFor(INPUTS * TASK_MILLIS);

          assertThat(world.drivers).hasSize(1);
          assertThat(stage.results).isEqualTo(INPUTS);
          assertThat(stage.starts).hasSize(INPUTS);
          assertThat(pod.faultLog().since(startMillis)).isEmpty();
        });
  }

  /** As in Spark, it is the driver that launches a task when a core is free, and hears its end. */
  private static final class Stage implements Work<Integer>, TaskScheduler.Listener<Integer> {
    final List<Integer> starts = new ArrayList<>();
    int results;

    private final World world;
    private final int busyNodes;
    private final List<Task<Integer>> queued = new ArrayList<>();
    private final int[] running = new int[NODES];

    Stage(World world, int busyNodes) {
      this.busyNodes = busyNodes;
      this.world = world;
      Map<Integer, List<Integer>> owners = new TreeMap<>();
      IntStream.range(0, INPUTS).forEach(input -> owners.put(input, List.of(input % busyNodes)));
      new TaskScheduler<>(world.driver().pod, this, this).start(owners);
    }

    @Override
    public void run(List<Task<Integer>> tasks) {
      tasks.forEach(Task::queued);
      queued.addAll(tasks);
      launch();
    }

    private void launch() {
      for (Task<Integer> task : List.copyOf(queued)) {
        boolean hasCore = running[task.node()] < world.driver().pod.capacity(task.node());
        if (hasCore && queued.remove(task) && task.started()) {
          running[task.node()]++;
          starts.addAll(task.inputs());
          world.driver().program.schedule(TASK_MILLIS, () -> end(task));
        }
      }
    }

    private void end(Task<Integer> task) {
      running[task.node()]--;
      task.finished(task.inputs());
      launch();
    }

    @Override
    public int inputs() {
      return INPUTS;
    }

    /** Enough for a task of its own. */
    @Override
    public long bytes(int input) {
      return 24 << 20;
    }

    @Override
    public List<Integer> candidates(int input) {
      return IntStream.range(0, NODES)
          .mapToObj(next -> (input % busyNodes + next) % NODES)
          .toList();
    }

    /** Too many for a task to move while no node has failed. */
    @Override
    public long bytesToFetch(int input, int node) {
      return node == input % busyNodes ? 0 : INPUTS * bytes(input);
    }

    @Override
    public String describe(int input) {
      return "input " + input;
    }

    @Override
    public void onResult(int input, int node, Integer result) {
      results++;
    }

    @Override
    public void onSettled(int input) {}

    @Override
    public void onFailure(StageFailure failure) {
      throw new AssertionError(failure);
    }
  }
}
