package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.coding.Member;
import carpool.shuffle.health.NodeTracker;
import carpool.shuffle.health.Setback;
import carpool.shuffle.health.StageFailure;
import carpool.shuffle.tasks.Task;
import carpool.shuffle.tasks.TaskScheduler;
import carpool.shuffle.tasks.Work;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  private static final long INPUT_MILLIS = 5_000;
  private static final long EVEN_MILLIS = INPUTS_A_NODE * INPUT_MILLIS;
  private static final long SMALL = 200_000;
  private static final long LARGE = 24 << 20;

  @ParameterizedTest
  @ValueSource(longs = {SMALL, LARGE})
  void anAbsentNodesPartitionsAreSpreadOverThePod(long bytes) {
    inPod(
        bytes,
        stage -> {
          stage.loseVictim();
          stage.world.runFor(10_000);
          stage.start();

          assertThat(stage.awaitEnd()).isLessThan(EVEN_MILLIS * 115 / 100);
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
          stage.world.runFor(EVEN_MILLIS / 4 + 1_000);
          List<Task<Integer>> lost =
              stage.executors.running().filter(task -> task.node() == stage.victim).toList();
          stage.loseVictim();

          assertThat(stage.awaitEnd()).isLessThan(EVEN_MILLIS * 115 / 100);
          assertThat(lost).hasSize(1);
          assertThat(stage.starts).hasSize(INPUTS + lost.get(0).inputs().size());
          assertThat(stage.setbacks).extracting(it -> it.node).containsExactly(stage.victim);
          assertThat(stage.setbacks.get(0).repeatedInputs()).isEqualTo(lost.get(0).inputs().size());
          assertThat(stage.pod.faultLog().since(stage.startMillis))
              .extracting(it -> it.node)
              .containsExactly(stage.victim);
        });
  }

  @Test
  void andThoseOfANodeThatIsSlowedToATenth() {
    inPod(
        LARGE,
        stage -> {
          stage.victimsSlowness = 10;
          stage.start();

          assertThat(stage.awaitEnd()).isLessThan(EVEN_MILLIS * 115 / 100);
          assertThat(stage.pod.troubles()).containsKey(stage.victim);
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
          stage.world.runFor(EVEN_MILLIS);

          assertThat(stage.fetchedBytes).isBetween(LARGE, INPUTS * LARGE * 3 / 100);
        });
  }

  @Test
  void noTaskMovesIfItsRowsWouldArriveAfterItsTurn() {
    inPod(
        LARGE,
        stage -> {
          stage.pod.setLink(LARGE / 200.0);
          stage.loseVictim();
          stage.world.runFor(10_000);
          stage.start();
          stage.awaitEnd();

          assertThat(stage.fetchedBytes).isZero();
        });
  }

  private static void inPod(long bytes, Consumer<ReduceStage> test) {
    Job job = new Job(6, 6, 6, 1_000, false, 0, 0);
    // A harmless fault, because a run without any is also held to P6.
    var strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    Scenario mixed = Scenario.of(1, NODES, 2, 1, job, strikes);
    List<NodeTracker.Node> oneCoreEach =
        IntStream.range(0, NODES)
            .mapToObj(id -> new NodeTracker.Node(new Member(id, 1), "n" + id, "h" + id))
            .toList();
    World.run(
        new Scenario(
            1, oneCoreEach, mixed.layout(), mixed.holders(), 1, false, false, job, strikes, 0),
        world -> {},
        world -> test.accept(new ReduceStage(world, bytes)));
  }

  /** Nodes 0 and 1 are a pair, and so on. Both partners have the pair's rows. */
  private static final class ReduceStage implements Work<Integer>, TaskScheduler.Listener<Integer> {
    final World world;
    final NodeTracker pod;
    final Executors executors;
    final TaskScheduler<Integer> scheduler;
    final int victim;
    final List<Integer> starts = new ArrayList<>();
    final Map<Integer, Integer> ranOn = new HashMap<>();
    final List<Setback> setbacks = new ArrayList<>();
    int pairs = NODES / 2;
    int victimsSlowness = 1;
    long fetchedBytes;

    private final long bytes;
    private long startMillis;

    ReduceStage(World world, long bytes) {
      this.world = world;
      this.pod = world.driver().pod;
      this.bytes = bytes;
      this.executors = new Executors(world);
      this.victim = (world.driver().program.node + 2) % NODES;
      this.scheduler = new TaskScheduler<>(pod, this, this);
    }

    void loseVictim() {
      world.machines.get(victim).crash();
      executors.lose(victim);
    }

    void start() {
      startMillis = world.events.nowMillis();
      Map<Integer, List<Integer>> owners = new TreeMap<>();
      for (int input = 0; input < INPUTS; input++) {
        owners.put(input, candidates(input).stream().filter(pod::isAvailable).limit(1).toList());
      }
      scheduler.start(owners);
    }

    /** Returns how long the stage took. */
    long awaitEnd() {
      while (ranOn.size() < INPUTS) {
        world.runFor(100);
      }
      return world.events.nowMillis() - startMillis;
    }

    List<Integer> nodesThatRanInputsOfTheVictimsPair() {
      return ranOn.keySet().stream()
          .filter(input -> holders(input).contains(victim))
          .map(ranOn::get)
          .distinct()
          .toList();
    }

    private List<Integer> holders(int input) {
      int owner = input % (2 * pairs);
      return List.of(owner, owner ^ 1);
    }

    @Override
    public int inputs() {
      return INPUTS;
    }

    @Override
    public long bytes(int input) {
      return bytes;
    }

    @Override
    public List<Integer> candidates(int input) {
      return Stream.concat(holders(input).stream(), IntStream.range(0, NODES).boxed())
          .distinct()
          .toList();
    }

    @Override
    public long bytesToFetch(int input, int node) {
      return holders(input).contains(node) ? 0 : bytes;
    }

    @Override
    public String describe(int input) {
      return "partition " + input;
    }

    @Override
    public void record(Setback setback) {
      setbacks.add(setback);
    }

    @Override
    public void run(List<Task<Integer>> tasks) {
      for (Task<Integer> task : tasks) {
        fetchedBytes += bytesToDeliver(task.inputs(), task.node());
        long millis =
            task.inputs().size() * INPUT_MILLIS * (task.node() == victim ? victimsSlowness : 1);
        executors.submit(
            new Executors.Run(task, millis, false, () -> starts.addAll(task.inputs())));
      }
    }

    @Override
    public void onResult(int input, int node, Integer result) {
      ranOn.put(input, node);
    }

    @Override
    public void onSettled(int input) {}

    @Override
    public void onFailure(StageFailure failure) {
      throw new AssertionError(failure);
    }
  }
}
