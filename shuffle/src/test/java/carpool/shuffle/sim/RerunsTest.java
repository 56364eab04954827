package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.health.StageFailure;
import carpool.shuffle.health.StageFailure.FailureKind;
import carpool.shuffle.tasks.Reruns;
import carpool.shuffle.tasks.SamplingRun;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Stages whose tasks write to a sink. Something befalls the first task that has input 0. */
class RerunsTest {
  private static final int NODES = 6;
  private static final List<Integer> INPUTS = IntStream.range(0, 12).boxed().toList();
  private static final String REFUSAL = "may have written its rows";

  private static final BiConsumer<World, Task<Integer>> LATE =
      (world, task) -> world.events.after(40_000, () -> task.finished(task.inputs()));

  private static final BiConsumer<World, Task<Integer>> SUSPECTED =
      (world, task) -> {
        world.events.after(10_000, world.machines.get(task.node()).program().pause());
        world.events.after(11_000, () -> task.finished(task.inputs()));
      };

  private static final BiConsumer<World, Task<Integer>> NODE_LOST =
      (world, task) -> world.machines.get(task.node()).crash();

  /** Those of input 0, if not all nodes can read it. */
  private List<Integer> holders;

  private OptionalInt maxTries = OptionalInt.empty();

  @Test
  void aLateTaskGetsACopyOnlyIfRerunsAreFree() {
    assertThat(run(Reruns.FREELY, LATE).starts).containsSubsequence(0, 0);
    assertEachRanOnce(run(Reruns.IF_LOST, LATE));
    assertEachRanOnce(run(Reruns.NEVER, LATE));
  }

  @Test
  void aNodeThatIsOnlySuspectedIsWaitedFor() {
    assertThat(run(Reruns.FREELY, SUSPECTED).starts).containsSubsequence(0, 0);
    assertEachRanOnce(run(Reruns.IF_LOST, SUSPECTED));
    assertEachRanOnce(run(Reruns.NEVER, SUSPECTED));
  }

  @Test
  void aTaskWithSideEffectsStaysOnANodeThatIsOnlySlow() {
    BiConsumer<World, Task<Integer>> slowed =
        (world, task) -> {
          world.network.throttle(task.node(), 10_000);
          world.driver().pod.network().assumeSlow(task.node());
          LATE.accept(world, task);
        };
    assertEachRanOnce(run(Reruns.IF_LOST, slowed));
    assertEachRanOnce(run(Reruns.NEVER, slowed));
  }

  @Test
  void aLostTaskFailsAStageThatMustNotRepeatIt() {
    for (var loss : List.of(NODE_LOST, failure(FailureKind.NODE), failure(FailureKind.DISK))) {
      Sink sink = run(Reruns.NEVER, loss);
      assertThat(sink.done.handle((all, e) -> "" + e).getNow("")).contains(REFUSAL);
      assertThat(sink.starts).doesNotHaveDuplicates();
      assertOnlyInputZeroRanTwice(run(Reruns.IF_LOST, loss));
    }
  }

  @Test
  void aLostTaskRunsAgainOnlyOnceItsMachineIsOff() {
    List<Integer> fenced = new ArrayList<>();
    BiConsumer<World, Task<Integer>> switchedOff =
        (world, task) -> {
          fenceWith(world, fenced, off -> world.events.after(5_000, () -> off.complete(null)));
          NODE_LOST.accept(world, task);
        };
    assertOnlyInputZeroRanTwice(run(Reruns.IF_LOST, switchedOff));
    assertThat(fenced).hasSize(1);

    Sink waiting = run(Reruns.IF_LOST, lostAndFenced(off -> {}));
    assertThat(waiting.done).isNotDone();
    assertThat(waiting.starts).doesNotHaveDuplicates();

    Sink refused =
        run(Reruns.IF_LOST, lostAndFenced(off -> off.completeExceptionally(new Error("no power"))));
    assertThat(refused.done.handle((all, e) -> "" + e).getNow("")).contains("no power");
    assertThat(refused.starts).doesNotHaveDuplicates();

    assertThat(run(Reruns.FREELY, lostAndFenced(off -> {})).done).isCompleted();
  }

  @Test
  void anInputWhoseHoldersHaveGoneDownFailsAfterThirtySeconds() {
    Sink failed = run(Reruns.FREELY, holdersLost(true), 1, 45_000);
    assertThat(failed.done.handle((all, e) -> "" + e).getNow("")).contains("no node that can read");
    assertThat(run(Reruns.FREELY, holdersLost(true), 1, 28_000).done).isNotDone();
    assertThat(run(Reruns.FREELY, holdersLost(false), 1, 80_000).done).isNotDone();
  }

  @Test
  void aTaskWhoseInputFailsUnderItIsNotRepeatedEither() {
    for (FailureKind blame : List.of(FailureKind.INPUT, FailureKind.GONE)) {
      Sink sink = run(Reruns.NEVER, failure(blame));
      assertThat(sink.done.handle((all, e) -> "" + e).getNow("")).contains(REFUSAL);
      assertThat(sink.starts).doesNotHaveDuplicates();
    }
  }

  @Test
  void aTaskThatThrowsIsRetriedWithoutItsNeighbours() {
    assertOnlyInputZeroRanTwice(run(Reruns.NEVER, failure(FailureKind.JOB)));
  }

  @Test
  void theJobsOwnLimitCountsTasksThatThrowAndThoseThatAreLost() {
    maxTries = OptionalInt.of(1);
    for (var mishap : List.of(failure(FailureKind.JOB), failure(FailureKind.EXECUTOR), NODE_LOST)) {
      Sink sink = run(Reruns.IF_LOST, mishap);
      assertThat(sink.done).isCompletedExceptionally();
      assertThat(sink.starts).doesNotHaveDuplicates();
    }
    maxTries = OptionalInt.of(5);
    assertThat(run(Reruns.IF_LOST, failure(FailureKind.JOB), 4, 60_000).done).isCompleted();
  }

  @Test
  void theJobsOwnErrorIsReportedAlthoughItsRetriesFoundNoRoom() {
    FailureKind[] next = {FailureKind.JOB};
    BiConsumer<World, Task<Integer>> mishap =
        (world, task) -> {
          task.failed(
              new StageFailure(next[0], next[0] == FailureKind.JOB ? "a bad row" : "no room"));
          next[0] = FailureKind.DISK;
        };

    Sink sink = run(Reruns.FREELY, mishap, Integer.MAX_VALUE, 400_000);

    assertThat(sink.done.handle((all, e) -> "" + e).getNow("")).contains("no room", "a bad row");
  }

  private static BiConsumer<World, Task<Integer>> lostAndFenced(
      Consumer<CompletableFuture<Void>> command) {
    return (world, task) -> {
      fenceWith(world, new ArrayList<>(), command);
      NODE_LOST.accept(world, task);
    };
  }

  private static void fenceWith(
      World world, List<Integer> fenced, Consumer<CompletableFuture<Void>> command) {
    world
        .driver()
        .pod
        .fencing()
        .use(
            node -> {
              var off = new CompletableFuture<Void>();
              fenced.add(node);
              command.accept(off);
              return off;
            });
  }

  /** Input 0 can be read only on the task's node and the next. */
  private BiConsumer<World, Task<Integer>> holdersLost(boolean hasQuorum) {
    return (world, task) -> {
      world.driver().pod.network().setHasQuorumWhen(() -> hasQuorum);
      holders = List.of(task.node(), (task.node() + 1) % NODES);
      holders.forEach(node -> world.machines.get(node).crash());
    };
  }

  private static BiConsumer<World, Task<Integer>> failure(FailureKind blame) {
    return (world, task) -> task.failed(new StageFailure(blame, "it failed"));
  }

  private static void assertEachRanOnce(Sink sink) {
    assertThat(sink.done).isCompleted();
    assertThat(sink.starts).containsExactlyInAnyOrderElementsOf(INPUTS);
  }

  private static void assertOnlyInputZeroRanTwice(Sink sink) {
    assertThat(sink.starts.remove((Integer) 0)).isTrue();
    assertEachRanOnce(sink);
  }

  private Sink run(Reruns reruns, BiConsumer<World, Task<Integer>> mishap) {
    return run(reruns, mishap, 1, 60_000);
  }

  /** Runs the stage on a simulated pod, once that has finished a job of its own. */
  private Sink run(
      Reruns reruns, BiConsumer<World, Task<Integer>> mishap, int struckTries, long millis) {
    Job job = new Job(6, 6, 6, 1_000, false, 0, 0);
    // A harmless fault, because a run without any is also held to P6.
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    holders = null;
    List<Sink> sinks = new ArrayList<>();
    World.run(
        Scenario.of(1, NODES, 3, 1, job, strikes),
        world -> {},
        world -> {
          Sink sink = new Sink(world, reruns, mishap, struckTries);
          sink.done = SamplingRun.run(world.driver().pod, sink, INPUTS);
          world.runFor(millis);
          sinks.add(sink);
        });
    return sinks.get(0);
  }

  private final class Sink implements Work<Integer> {
    final List<Integer> starts = new ArrayList<>();
    CompletableFuture<?> done;

    private final World world;
    private final Reruns reruns;
    private final BiConsumer<World, Task<Integer>> mishap;
    private final int struckTries;

    Sink(World world, Reruns reruns, BiConsumer<World, Task<Integer>> mishap, int struckTries) {
      this.struckTries = struckTries;
      this.world = world;
      this.reruns = reruns;
      this.mishap = mishap;
    }

    @Override
    public OptionalInt maxTries() {
      return maxTries;
    }

    @Override
    public int inputs() {
      return INPUTS.size();
    }

    @Override
    public long bytes(int input) {
      return 1_000;
    }

    /** Each node is the first choice for two inputs. The driver's is not that for input 0. */
    @Override
    public List<Integer> candidates(int input) {
      if (input == 0 && holders != null) {
        return holders;
      }
      int first = world.driver().program.node + 1 + input;
      return IntStream.range(first, first + NODES).mapToObj(node -> node % NODES).toList();
    }

    @Override
    public String describe(int input) {
      return "partition " + input;
    }

    @Override
    public Reruns reruns() {
      return reruns;
    }

    @Override
    public void run(List<Task<Integer>> tasks) {
      for (Task<Integer> task : tasks) {
        boolean isStruck =
            task.inputs().contains(0) && Collections.frequency(starts, 0) < struckTries;
        task.started();
        starts.addAll(task.inputs());
        if (isStruck) {
          world.events.after(200, () -> mishap.accept(world, task));
        } else {
          world.events.after(100, () -> task.finished(task.inputs()));
        }
      }
    }
  }
}
