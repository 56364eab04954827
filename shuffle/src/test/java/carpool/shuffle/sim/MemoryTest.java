package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Member;
import carpool.link.UnreachableException;
import carpool.shuffle.health.ExclusiveTurns;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.tasks.Reruns;
import carpool.shuffle.tasks.SamplingRun;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tasks that want much heap, on 18 nodes that have 1 GB of it and two that have 8 GB. */
class MemoryTest {
  private static final List<Integer> NODES = IntStream.range(0, 20).boxed().toList();
  private static final List<Integer> LARGE = List.of(18, 19);
  private static final int CORES = 4;

  private IntPredicate isCutOff = node -> false;
  private final Events events = new Events(0);
  private final Program loop = new Program(events, 0);
  private final NodeTracker pod =
      new NodeTracker(
          NODES.stream()
              .map(n -> new NodeTracker.Node(new Member(n, CORES), "n" + n, "h"))
              .toList(),
          1,
          loop,
          (node, request, meter) -> answerOf(node),
          events.random);

  /** The tasks of all stages that have started and not ended. */
  private final List<Task<Integer>> running = new ArrayList<>();

  MemoryTest() {
    for (int node : NODES) {
      pod.executors().setPresent(node, true);
      pod.heaps().setBytes(node, (long) gigabytesOf(node) << 30);
    }
  }

  private CompletableFuture<byte[]> answerOf(int node) {
    return isCutOff.test(node)
        ? CompletableFuture.failedFuture(new UnreachableException("it is cut off"))
        : CompletableFuture.completedFuture(new byte[0]);
  }

  private static int gigabytesOf(int node) {
    return LARGE.contains(node) ? 8 : 1;
  }

  @Test
  void aTaskThatOutgrowsASmallNodeGoesStraightToALargeOne() {
    Stage stage = new Stage(40, input -> input == 3 ? 4 : 0);

    assertThat(outcomeOf(stage.start())).isEqualTo("complete");
    assertThat(stage.shortages).isLessThanOrEqualTo(2);
    assertThat(pod.availableMembers()).hasSameSizeAs(NODES);
  }

  @Test
  void aLargeNodeMapsAChunkThatOnlySmallOnesHold() {
    Stage stage = new Stage(4, input -> 4);
    stage.holders = input -> List.of(input, input + 1);

    assertThat(outcomeOf(stage.start())).isEqualTo("complete");
  }

  @Test
  void aLargeNodeIsUsedEvenIfItIsBenchedAndHasNoExecutorForAWhile() {
    LARGE.forEach(node -> pod.executors().setPresent(node, false));
    pod.executors().exclude(18, "it was slow");
    events.after(20_000, () -> pod.executors().setPresent(18, true));

    assertThat(outcomeOf(new Stage(1, input -> 4).start())).isEqualTo("complete");
  }

  @Test
  void largeNodesThatAreCutOffForAWhileAreAwaited() {
    isCutOff = LARGE::contains;
    LARGE.forEach(pod.network()::assumeDown);
    events.after(15_000, () -> isCutOff = node -> false);

    assertThat(outcomeOf(new Stage(1, input -> 4).start())).isEqualTo("complete");
  }

  @Test
  void largeNodesThatRestartLongAfterTheShortageAreAwaitedToo() {
    Stage stage = new Stage(1, input -> 4);
    CompletableFuture<?> done = stage.start();
    events.after(100, () -> stage.taskMillis = 100_000);
    events.after(
        60_000,
        () -> {
          stage.taskMillis = 500;
          LARGE.forEach(node -> pod.executors().setPresent(node, false));
        });
    events.after(75_000, () -> LARGE.forEach(node -> pod.executors().setPresent(node, true)));

    assertThat(outcomeOf(done)).isEqualTo("complete");
  }

  @Test
  void largeNodesThatStayAwayAreNotAwaitedForEver() {
    LARGE.forEach(node -> pod.executors().setPresent(node, false));

    assertThat(outcomeOf(new Stage(1, input -> 4).start())).contains("1024 MB", "that are up");
  }

  @Test
  void tasksThatFitALargeNodeOnlyOneAtATimeTakeTurns() {
    assertThat(outcomeOf(new Stage(60, input -> 7).start())).isEqualTo("complete");
  }

  @Test
  void aTaskThatKillsSmallExecutorsWithoutAWordReachesALargeOne() {
    Stage stage = new Stage(1, input -> 4);
    stage.reports = false;
    stage.killsExecutors = true;

    assertThat(outcomeOf(stage.start())).isEqualTo("complete");
    assertThat(stage.shortages).isEqualTo(2);
  }

  @Test
  void aTaskThatFitsNowhereFailsItsStageSoonAndSaysWhatToChange() {
    Stage stage = new Stage(1, input -> 9);

    assertThat(outcomeOf(stage.start()))
        .contains("FINAL", "ran out of memory even on n1", "8192 MB", "more partitions");
    assertThat(stage.shortages).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"2,3", "3,2", "3,3", "3,8", "4,4", "4,8", "4,40", "5,40"})
  void inputsThatHaveReservedANodeEachDoNotWaitForOneAnother(int nodes, int inputs) {
    NODES.forEach(node -> pod.heaps().setBytes(node, (node < nodes ? 2L : 1L) << 30));
    for (int round = 0; round < 3; round++) {
      assertThat(outcomeOf(new Stage(inputs, input -> 9).start())).contains("ran out of memory");
    }

    // Beside another stage that runs out too, each input has more tries.
    CompletableFuture<?> other = new Stage(inputs, input -> 9).start();
    assertThat(outcomeOf(new Stage(inputs, input -> 9).start())).contains("ran out of memory");
    assertThat(outcomeOf(other)).contains("ran out of memory");
  }

  /** A Python worker or a script that is short of memory just throws, or is killed. */
  @Test
  void theLastTryOfATaskWhoseOwnCodeFailsIsOnALargeNode() {
    Stage stage = new Stage(4, input -> 2);
    stage.holders = input -> List.of(input, input + 1, input + 2);
    stage.blame = FailureKind.JOB;

    assertThat(outcomeOf(stage.start())).isEqualTo("complete");
  }

  @Test
  void aTaskWhoseOwnCodeFailsOnALargeNodeTooHasNoMoreTries() {
    Stage stage = new Stage(1, input -> 9);
    stage.blame = FailureKind.JOB;

    assertThat(outcomeOf(stage.start())).contains("FINAL");
    assertThat(stage.shortages).isEqualTo(3);
  }

  @Test
  void anotherPodIsTriedIfItHasALargerNode() {
    pod.heaps().setLargerElsewhere(true);

    assertThat(outcomeOf(new Stage(1, input -> 9).start())).contains("POD", "ran out of memory");
  }

  /** In a shared executor it cannot get out of their way. */
  @Test
  void aSoundStageOutlivesTheExecutorsThatOtherStagesKill() {
    pod.shareAnExecutor(new ExclusiveTurns());
    assertThat(launchesBesideHungryStages()).isGreaterThan(2 * 16);
  }

  @Test
  void aSoundStageGetsOutOfTheWayOfStagesThatKillExecutors() {
    assertThat(launchesBesideHungryStages()).isBetween(2 * 3, 2 * 16);
  }

  private int launchesBesideHungryStages() {
    Stage sound = new Stage(2, input -> 0);
    sound.holders = input -> LARGE;
    sound.taskMillis = 30_000;
    CompletableFuture<?> done = sound.start();

    for (int tries = 0; tries < 8; tries++) {
      Stage hungry = new Stage(40, input -> 9);
      hungry.killsExecutors = true;
      assertThat(outcomeOf(hungry.start())).contains("ran out of memory");
    }

    assertThat(outcomeOf(done)).isEqualTo("complete");
    return sound.launches;
  }

  @ParameterizedTest
  @CsvSource({"FREELY,complete", "IF_LOST,complete", "NEVER,may have written its rows"})
  void anExecutorThatAnotherTaskEndsUsesUpNoTries(Reruns reruns, String outcome) {
    Stage sound = new Stage(1, input -> 0);
    sound.reruns = reruns;
    sound.taskMillis = 10_000;
    for (int exit = 1; exit <= 40; exit++) {
      events.after(exit * 2_000L, () -> List.copyOf(running).forEach(Task::preempted));
    }

    assertThat(outcomeOf(sound.start())).contains(outcome);
    assertThat(sound.launches).isEqualTo(reruns == Reruns.NEVER ? 1 : 41);
  }

  /**
   * The simulation's seeds that have faults, with an input of each stage that needs a large node.
   */
  @Test
  void everyPromiseHoldsWhenSomeTasksNeedALargeNode() {
    long shortages =
        LongStream.range(0, 150)
            .mapToObj(Scenario::of)
            .filter(scenario -> !scenario.strikes().isEmpty())
            .map(scenario -> World.run(scenario, World::makeFirstInputsLarge, world -> {}))
            .mapToLong(world -> world.shortagesOfMemory)
            .sum();

    assertThat(shortages).isGreaterThan(50);
  }

  @Test
  void aStageWhosePiecesCouldNotFitADaemonFailsBeforeAnyMapRuns() {
    // A harmless fault, under which a job is allowed to fail.
    List<Scenario.Strike> strikes =
        IntStream.range(0, 2)
            .mapToObj(node -> new Scenario.Strike(Fault.FRAME_DUPLICATION, node, 0, 1))
            .toList();
    Scenario scenario = Scenario.of(1, 4, 2, 1, new Job(20, 200, 2, 10, false, 0, 0), strikes);

    World world = World.run(scenario, it -> it.limitPieces(20_000), it -> {});

    assertThat(world.journal.outcome().orElseThrow().error())
        .contains("too many partitions", "spark.sql.shuffle.partitions");
    assertThat(world.driver().shuffles).allMatch(shuffle -> shuffle.mapsRun == 0);
  }

  private String outcomeOf(CompletableFuture<?> stage) {
    while (!stage.isDone()) {
      assertThat(events.nowMillis()).isLessThan(600_000);
      events.runNext();
    }
    return stage
        .handle((all, e) -> e instanceof StageFailure f ? f.blame() + f.getMessage() : "complete")
        .join();
  }

  private final class Stage implements Work<Integer> {
    IntFunction<List<Integer>> holders = input -> NODES;
    long taskMillis = 500;
    Reruns reruns = Reruns.FREELY;
    boolean reports = true;
    FailureKind blame = FailureKind.MEMORY;
    boolean killsExecutors;
    int shortages;
    int launches;

    private final int inputs;
    private final IntUnaryOperator gigabytes;

    Stage(int inputs, IntUnaryOperator gigabytes) {
      this.inputs = inputs;
      this.gigabytes = gigabytes;
    }

    CompletableFuture<?> start() {
      return SamplingRun.run(pod, this, IntStream.range(0, inputs).boxed().toList());
    }

    @Override
    public int inputs() {
      return inputs;
    }

    @Override
    public long bytes(int input) {
      return 1_000;
    }

    @Override
    public List<Integer> candidates(int input) {
      return holders.apply(input);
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
      tasks.forEach(task -> loop.schedule(10, () -> launch(task)));
    }

    private void launch(Task<Integer> task) {
      if (task.outcome().isDone()) {
        return;
      } else if (runningOn(task.node()).size() >= CORES) {
        loop.schedule(100, () -> launch(task));
        return;
      }
      launches++;
      task.started();
      running.add(task);
      task.outcome().whenComplete((results, failure) -> running.remove(task));
      loop.schedule(taskMillis, () -> end(task));
    }

    /** A task that wants memory runs out if those that run beside it want as much. */
    private void end(Task<Integer> task) {
      if (task.outcome().isDone()) {
        return;
      }
      int wanted = task.inputs().stream().mapToInt(gigabytes::applyAsInt).max().orElseThrow();
      if (wanted * runningOn(task.node()).size() <= gigabytesOf(task.node())) {
        loop.schedule(1, () -> task.finished(task.inputs()));
        return;
      }
      shortages++;
      loop.schedule(1, () -> runOutOfMemory(task));
    }

    private void runOutOfMemory(Task<Integer> task) {
      if (reports) {
        task.failed(new StageFailure(blame, "Java heap space"));
      }
      if (killsExecutors) {
        runningOn(task.node())
            .forEach(it -> it.failed(new StageFailure(FailureKind.EXECUTOR, "lost")));
      }
    }

    private List<Task<Integer>> runningOn(int node) {
      return running.stream().filter(task -> task.node() == node).toList();
    }
  }
}
