package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Member;
import carpool.shuffle.health.ExclusiveTurns;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.tasks.Reruns;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.TaskScheduler;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stages whose tasks end their executors without a word, and the stages beside them. */
class CrashTest {
  private static final int CORES = 4;
  private static final long RESTART_MILLIS = 4_000;

  private Events events;
  private Program loop;
  private NodeTracker pod;
  private List<Integer> nodes;

  /** The tasks of all stages that have started and not ended. */
  private final Map<Task<Integer>, Stage> running = new LinkedHashMap<>();

  private int executorsEnded;

  @ParameterizedTest
  @CsvSource({"2,1,FREELY", "2,1,IF_LOST", "3,6,FREELY", "5,15,IF_LOST", "20,70,FREELY"})
  void aSoundStageOutlivesAJobThatCrashesAgainAndAgain(int size, int inputs, Reruns reruns) {
    startPod(size, 0);
    Stage sound = new Stage(inputs, 300_000);
    sound.reruns = reruns;
    sound.start();

    keepCrashing(sound, stage -> {});

    assertThat(sound.outcome).isEqualTo("complete");
  }

  @Test
  void aSoundStageOutlivesAJobThatCrashesOnlyBesideIt() {
    startPod(2, 0);
    Stage sound = new Stage(1, 300_000).start();

    keepCrashing(sound, stage -> stage.crashes = task -> sound.runsOn(task.node()));

    assertThat(sound.outcome).isEqualTo("complete");
  }

  @ParameterizedTest
  @CsvSource({"2,true,1,FREELY", "5,true,15,IF_LOST", "1,false,1,FREELY"})
  void aSoundStageThatNoNodeCanShieldGetsATurnAlone(
      int size, boolean sharesAnExecutor, int inputs, Reruns reruns) {
    startPod(size, 0);
    if (sharesAnExecutor) {
      pod.shareAnExecutor(new ExclusiveTurns());
    }
    Stage sound = new Stage(inputs, 300_000);
    sound.reruns = reruns;
    sound.start();

    keepCrashing(sound, stage -> {});

    assertThat(sound.outcome).isEqualTo("complete");
  }

  @Test
  void moreSoundStagesThanNodesOutliveAJobThatCrashes() {
    startPod(2, 0);
    List<Stage> sound = IntStream.range(0, 3).mapToObj(i -> new Stage(1, 200_000).start()).toList();

    for (Stage stage : sound) {
      if (stage.outcome == null) {
        keepCrashing(stage, guilty -> {});
      }
    }

    assertThat(sound).extracting(stage -> stage.outcome).containsOnly("complete");
  }

  @Test
  void aTurnWhoseTaskNeverEndsHoldsOthersUpForHalfAnHour() {
    startPod(2, 0);
    pod.shareAnExecutor(new ExclusiveTurns());
    Stage endless = new Stage(1, Scenario.FOR_EVER);
    endless.reruns = Reruns.IF_LOST;
    endless.start();
    for (int crash = 0; crash < 8; crash++) {
      runUntil(() -> running.containsValue(endless));
      loop.execute(() -> endExecutorOf(0));
      runUntil(running::isEmpty);
    }
    long startMillis = events.nowMillis();
    Stage other = new Stage(4, 500).start();

    runUntil(() -> other.outcome != null);

    assertThat(other.outcome).isEqualTo("complete");
    assertThat(events.nowMillis() - startMillis).isBetween(1_790_000L, 1_810_000L);
  }

  @Test
  void aLongTaskGetsToItsEndBesideAJobThatKeepsCallingSystemExit() {
    startPod(3, 0);
    Stage sound = new Stage(1, 300_000).start();

    keepCrashing(sound, stage -> stage.exits = true);

    assertThat(sound.outcome).isEqualTo("complete");
  }

  @Test
  void crashesOnItsOnlyLargeNodeAreNotTakenForAStagesLackOfMemory() {
    startPod(4, 0);
    pod.heaps().setBytes(3, 8L << 30);
    Stage sound = new Stage(1, 300_000);
    sound.fits = node -> node == 3;
    sound.start();

    keepCrashing(sound, stage -> {});

    assertThat(sound.outcome).isEqualTo("complete");
  }

  @Test
  void aStageThatCrashesFailsAndSaysWhereToLook() {
    startPod(4, 0);
    Stage sound = new Stage(4, 300_000).start();
    Stage guilty = new Stage(8, 500);
    guilty.crashes = task -> true;
    guilty.start();

    runUntil(() -> guilty.outcome != null && sound.outcome != null);

    assertThat(guilty.outcome).contains("failed 16 times", "native code");
    assertThat(sound.outcome).isEqualTo("complete");
    assertThat(pod.isolatedNodes().isEmpty()).isTrue();
  }

  @Test
  void aStageWhoseHoldersAreIsolatedRunsElsewhere() {
    List<Integer> isolated = isolateAnEndlessStage();
    Stage other = new Stage(4, 500);
    other.holders = isolated;
    long startMillis = events.nowMillis();
    other.start();

    runUntil(() -> other.outcome != null);

    assertThat(other.outcome).isEqualTo("complete");
    assertThat(other.ranOn).doesNotContainAnyElementsOf(isolated);
    assertThat(events.nowMillis() - startMillis).isLessThan(5_000);
  }

  @Test
  void anIsolatedNodeIsUsedIfNoOtherHasAnExecutor() {
    List<Integer> isolated = isolateAnEndlessStage();
    nodes.forEach(node -> pod.executors().setPresent(node, isolated.contains(node)));
    Stage other = new Stage(4, 500).start();

    runUntil(() -> other.outcome != null);

    assertThat(other.outcome).isEqualTo("complete");
  }

  /** One stage crashes, one may need the only large node, and one may be stuck on a node. */
  @Test
  void everyStageEndsAndNoSoundOneFails() {
    for (long seed = 0; seed < Long.getLong("carpool.crash.seeds", 60); seed++) {
      RandomGenerator random = new SplittableRandom(seed);
      startPod(random.nextInt(5, 12), seed);
      pod.heaps().setBytes(0, 8L << 30);
      List<Stage> stages = new ArrayList<>();
      for (int index = 0; index < 4; index++) {
        Stage stage = new Stage(random.nextInt(1, 12), random.nextLong(100, 90_000));
        stage.reruns = random.nextBoolean() ? Reruns.FREELY : Reruns.IF_LOST;
        stage.holders = nodes.subList(random.nextInt(nodes.size()), nodes.size());
        if (index == 0) {
          stage.crashes = task -> true;
          stage.exits = random.nextInt(4) == 0;
        } else if (index == 1 && random.nextBoolean()) {
          stage.fits = node -> node == 0;
        } else if (index == 2 && stage.reruns == Reruns.FREELY && stage.holders.size() > 2) {
          stage.isStuckOn = stage.holders.get(0)::equals;
        }
        events.after(random.nextLong(60_000), stage::start);
        stages.add(stage);
      }

      runUntil(() -> stages.stream().allMatch(stage -> stage.outcome != null));

      assertThat(stages.subList(1, 4))
          .as("seed " + seed)
          .extracting(stage -> stage.outcome)
          .containsOnly("complete");
      assertThat(pod.isolatedNodes().isEmpty()).isTrue();
    }
  }

  private void startPod(int size, long seed) {
    events = new Events(seed);
    loop = new Program(events, 0);
    nodes = IntStream.range(0, size).boxed().toList();
    pod =
        new NodeTracker(
            nodes.stream()
                .map(n -> new NodeTracker.Node(new Member(n, CORES), "n" + n, "h"))
                .toList(),
            1,
            loop,
            (node, request, meter) -> CompletableFuture.completedFuture(new byte[0]),
            events.random);
    for (int node : nodes) {
      pod.executors().setPresent(node, true);
      pod.heaps().setBytes(node, 1L << 30);
    }
  }

  /** Starts one stage after another, each with tasks on all nodes, until the sound one ends. */
  private void keepCrashing(Stage sound, Consumer<Stage> adjust) {
    runUntil(() -> !running.isEmpty());
    while (sound.outcome == null) {
      Stage guilty = new Stage(2 * nodes.size(), 500);
      guilty.crashes = task -> true;
      adjust.accept(guilty);
      guilty.start();
      runUntil(() -> guilty.outcome != null || sound.outcome != null);
    }
    assertThat(executorsEnded).isPositive();
  }

  private List<Integer> isolateAnEndlessStage() {
    startPod(3, 0);
    Stage endless = new Stage(1, Scenario.FOR_EVER);
    endless.reruns = Reruns.IF_LOST;
    endless.start();
    for (int crash = 0; crash < 3; crash++) {
      runUntil(() -> running.containsValue(endless));
      running.keySet().forEach(task -> loop.execute(task::preempted));
      runUntil(running::isEmpty);
    }
    runUntil(() -> running.containsValue(endless));
    return nodes.stream().filter(endless::runsOn).toList();
  }

  private void runUntil(BooleanSupplier isOver) {
    while (!isOver.getAsBoolean()) {
      assertThat(events.nowMillis()).as("a stage hangs").isLessThan(3_600_000);
      events.runNext();
    }
  }

  private void endExecutorOf(int struck) {
    for (int node : pod.sharesAnExecutor() ? nodes : List.of(struck)) {
      runningOn(node).forEach(it -> it.failed(new StageFailure(FailureKind.EXECUTOR, "lost")));
      loop.schedule(1, () -> pod.executors().setPresent(node, false));
      loop.schedule(RESTART_MILLIS, () -> pod.executors().setPresent(node, true));
    }
  }

  private List<Task<Integer>> runningOn(int node) {
    return running.keySet().stream().filter(task -> task.node() == node).toList();
  }

  private final class Stage implements Work<Integer>, TaskScheduler.Listener<Integer> {
    List<Integer> holders = nodes;
    Reruns reruns = Reruns.FREELY;
    Predicate<Task<Integer>> crashes = task -> false;
    Predicate<Integer> fits = node -> true;
    Predicate<Integer> isStuckOn = node -> false;
    boolean exits;
    String outcome;
    final Set<Integer> ranOn = new HashSet<>();

    private final int inputs;
    private final long taskMillis;
    private final Set<Integer> settled = new HashSet<>();

    Stage(int inputs, long taskMillis) {
      this.inputs = inputs;
      this.taskMillis = taskMillis;
    }

    Stage start() {
      Map<Integer, List<Integer>> nodesByInput = new TreeMap<>();
      for (int input = 0; input < inputs; input++) {
        nodesByInput.put(input, candidates(input).subList(0, 1));
      }
      new TaskScheduler<>(pod, this, this).start(nodesByInput);
      return this;
    }

    boolean runsOn(int node) {
      return runningOn(node).stream().anyMatch(task -> running.get(task) == this);
    }

    @Override
    public int inputs() {
      return inputs;
    }

    /** Enough for a task of its own. */
    @Override
    public long bytes(int input) {
      return 24 << 20;
    }

    @Override
    public List<Integer> candidates(int input) {
      return IntStream.range(input, input + holders.size())
          .mapToObj(turn -> holders.get(turn % holders.size()))
          .toList();
    }

    @Override
    public Reruns reruns() {
      return reruns;
    }

    @Override
    public String describe(int input) {
      return "partition " + input;
    }

    @Override
    public void run(List<Task<Integer>> tasks) {
      for (Task<Integer> task : tasks) {
        task.queued();
        loop.schedule(10, () -> launch(task));
      }
    }

    private void launch(Task<Integer> task) {
      if (task.outcome().isDone()) {
        return;
      } else if (!pod.canWork(task.node()) || runningOn(task.node()).size() >= CORES) {
        loop.schedule(200, () -> launch(task));
      } else if (task.started()) {
        running.put(task, this);
        ranOn.add(task.node());
        task.outcome().whenComplete((results, failure) -> running.remove(task));
        loop.schedule(fits.test(task.node()) ? taskMillis : 500, () -> end(task));
      }
    }

    private void end(Task<Integer> task) {
      if (task.outcome().isDone() || isStuckOn.test(task.node())) {
        return;
      } else if (!fits.test(task.node())) {
        task.failed(new StageFailure(FailureKind.MEMORY, "Java heap space"));
      } else if (!crashes.test(task)) {
        task.finished(task.inputs());
      } else {
        executorsEnded++;
        if (exits) {
          task.failed(new StageFailure(FailureKind.JOB, "it called System.exit"));
          runningOn(task.node()).forEach(Task::preempted);
        }
        endExecutorOf(task.node());
      }
    }

    @Override
    public void onResult(int input, int node, Integer result) {}

    @Override
    public void onSettled(int input) {
      if (settled.add(input) && settled.size() == inputs) {
        outcome = "complete";
      }
    }

    @Override
    public void onFailure(StageFailure failure) {
      outcome = failure.getMessage();
    }
  }
}
