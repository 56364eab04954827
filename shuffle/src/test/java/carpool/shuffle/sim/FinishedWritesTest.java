package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.coordinator.AcceptedChecksums;
import carpool.shuffle.coordinator.Shuffle;
import carpool.shuffle.protocol.MapReport;
import carpool.shuffle.tasks.Reruns;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.Work;
import carpool.shuffle.worker.MapOutputWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A node is lost after its tasks have written to a sink, while one on another node still runs. */
class FinishedWritesTest {
  private static final int NODES = 6;
  private static final int INPUTS = 12;
  private static final Digest STAGE = Digest.of(new byte[] {1});

  @ParameterizedTest
  @EnumSource(names = {"IF_LOST", "NEVER"})
  void tasksThatHadFinishedAreNotRepeated(Reruns reruns) {
    // A harmless fault, because a run without any is also held to P6.
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    World.run(
        Scenario.of(1, NODES, 3, 1, new Job(6, 6, 6, 1_000, false, 0, 0), strikes),
        world -> {},
        world -> {
          int home = world.driver().program.node;
          world.driver().pod.setHome(home);
          Sink sink = new Sink(world, reruns, home);
          Shuffle.Plan plan = new Shuffle.Plan(STAGE, 1, 1, 0, false, Map.of());
          Shuffle shuffle = new Shuffle(world.driver().pod, plan, sink, new NothingRecorded());
          CompletableFuture<Void> done = shuffle.start();
          world.runFor(4_000);
          assertThat(sink.writes).hasSize(INPUTS - 1);

          world.machines.get((home + 1) % NODES).crash();
          world.runFor(60_000);

          assertThat(done).isCompleted();
          assertThat(sink.writes).hasSize(INPUTS).doesNotHaveDuplicates();
          assertThat(shuffle.read(home, 0, 0, INPUTS).thenApply(rows -> rows.length))
              .satisfies(read -> world.runFor(1_000))
              .isCompletedWithValue(INPUTS);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"IF_LOST", "NEVER"})
  void aResultIsWaitedForIfItsNodePausesAsItsLastTaskEnds(Reruns reruns) {
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    World.run(
        Scenario.of(1, NODES, 3, 1, new Job(6, 6, 6, 1_000, false, 0, 0), strikes),
        world -> {},
        world -> {
          int home = world.driver().program.node;
          world.driver().pod.setHome(home);
          Sink sink = new Sink(world, reruns, home);
          Machine paused = world.machines.get((home + 1) % NODES);
          AtomicInteger tasksLeft = new AtomicInteger(INPUTS / NODES);
          sink.onTaskEnd =
              node -> {
                if (node == paused.id() && tasksLeft.decrementAndGet() == 0) {
                  world.events.after(15_000, paused.program().pause());
                }
              };
          Shuffle.Plan plan = new Shuffle.Plan(STAGE, 1, 1, 0, false, Map.of());
          CompletableFuture<Void> done =
              new Shuffle(world.driver().pod, plan, sink, new NothingRecorded()).start();
          world.runFor(60_000);

          assertThat(tasksLeft).hasValue(0);
          assertThat(done).isCompleted();
          assertThat(sink.writes).hasSize(INPUTS).doesNotHaveDuplicates();
        });
  }

  /** The first input is on the driver's node, and starts late. The others go round the nodes. */
  private static final class Sink implements Work<MapReport> {
    final List<Integer> writes = new ArrayList<>();
    IntConsumer onTaskEnd = node -> {};

    private final World world;
    private final Reruns reruns;
    private final int home;
    private final Engine<MapReport> engine;

    Sink(World world, Reruns reruns, int home) {
      this.world = world;
      this.reruns = reruns;
      this.home = home;
      this.engine =
          new Engine<>(
              world, world.driver().program, Optional.empty(), INPUTS, this::write, (i, n) -> {});
    }

    private MapReport write(Machine machine, int input, byte[] rows) throws IOException {
      writes.add(input);
      try (MapOutputWriter output = machine.local.newOutput(1)) {
        output.append(0, new byte[] {(byte) input}, 0, 1);
        return machine.local.keep(STAGE, input, output);
      }
    }

    @Override
    public int inputs() {
      return INPUTS;
    }

    @Override
    public long bytes(int input) {
      return engine.bytes(input);
    }

    @Override
    public List<Integer> candidates(int input) {
      return IntStream.range(0, NODES).mapToObj(n -> (home + input + n) % NODES).toList();
    }

    @Override
    public String describe(int input) {
      return engine.describe(input);
    }

    @Override
    public Reruns reruns() {
      return reruns;
    }

    @Override
    public void run(List<Task<MapReport>> tasks) {
      for (Task<MapReport> task : tasks) {
        task.outcome().thenRun(() -> onTaskEnd.accept(task.node()));
        world.events.after(task.inputs().contains(0) ? 5_000 : 0, () -> engine.run(List.of(task)));
      }
    }
  }

  private static final class NothingRecorded implements AcceptedChecksums {
    @Override
    public CompletableFuture<Void> forget() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public CompletableFuture<Optional<List<Digest>>> read() {
      return CompletableFuture.completedFuture(Optional.empty());
    }

    @Override
    public CompletableFuture<List<Digest>> propose(List<Digest> checksums) {
      return CompletableFuture.completedFuture(checksums);
    }
  }
}
