package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.coordinator.Audience;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs seeds {@code carpool.sim.first} (0) onwards, {@code carpool.sim.seeds} (1,000) of them. A
 * failure names its seed, which always fails in the same way.
 */
class SimulationTest {
  private static final long FIRST = Long.getLong("carpool.sim.first", 0);
  private static final int SEEDS = Integer.getInteger("carpool.sim.seeds", 1_000);
  private static final int MAX_THREADS = 8;

  private final Map<String, Long> counts = Collections.synchronizedMap(new TreeMap<>());

  @Test
  void everyPromiseHoldsUnderEverySeed() throws Exception {
    runEverySeed(Scenario::of);
  }

  @Test
  void allPromisesHoldOnMirroredPairs() throws Exception {
    runEverySeed(Scenario::mirrored);
  }

  @Test
  void thePromisesHoldWhenThePairsOtherNodesAreStruck() throws Exception {
    runEverySeed(Scenario::mirroredWithOtherVictims);
  }

  @Test
  void roundsInPassesKeepThePromises() throws Exception {
    runEverySeed(Scenario::inPasses);
  }

  @Test
  void thePromisesHoldWhenReplicaWritersListen() throws Exception {
    runEverySeed(
        seed ->
            (seed % 3 == 0 ? Scenario.inPasses(seed) : Scenario.of(seed)).withTwins(seed % 7 > 0),
        world -> {
          world.audience =
              new Audience.OwnersAndReplicaWriters(bytes -> true, world.scenario.seed() % 4 == 0);
          world.joinsStages = world.scenario.seed() % 11 < 3;
        });
  }

  @Test
  void thePromisesHoldWhenPartitionsGoToAllHoldersOfAChunk() throws Exception {
    runEverySeed(
        seed ->
            (seed % 3 == 0 ? Scenario.inPasses(seed) : Scenario.of(seed)).withTwins(seed % 7 > 0),
        world -> world.audience = world.scenario.holdersOfChunks());
  }

  @Test
  void thePromisesHoldWhenABroadcastGoesToEveryNode() throws Exception {
    runEverySeed(
        seed -> (seed % 3 == 0 ? Scenario.inPasses(seed) : Scenario.of(seed)).withABroadcast(),
        world -> world.audience = new Audience.EveryNode(100));
  }

  private void runEverySeed(LongFunction<Scenario> scenarios) throws Exception {
    runEverySeed(scenarios, world -> {});
  }

  private void runEverySeed(LongFunction<Scenario> scenarios, Consumer<World> setUp)
      throws Exception {
    ForkJoinPool threads =
        new ForkJoinPool(Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()));
    Stream<Long> seeds = LongStream.range(FIRST, FIRST + SEEDS).boxed().parallel();
    List<AssertionError> failures =
        threads
            .submit(() -> seeds.flatMap(seed -> run(scenarios.apply(seed), setUp)).toList())
            .get();
    threads.shutdown();

    counts.forEach((what, count) -> System.out.printf("%,14d %s%n", count, what));
    failures.stream().limit(40).forEach(failure -> System.out.println(failure.getMessage()));
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.size() + " of " + SEEDS + " seeds failed", failures.get(0));
    }
    if (SEEDS >= 1_000) {
      assertThat(Fault.values()).allMatch(fault -> counts.containsKey("struck: " + fault));
    }
  }

  private Stream<AssertionError> run(Scenario scenario, Consumer<World> setUp) {
    try {
      World world = World.run(scenario, setUp, end -> {});
      String error = world.journal.outcome().orElseThrow().error();
      count(
          error == null ? "completed" : "failed: " + error.replaceAll("[0-9a-f]{32}|\\d+", "N"), 1);
      count("events", world.events.count());
      count("drivers", world.drivers.size());
      count("jobs started afresh", world.journal.redos());
      world.struck.forEach(fault -> count("struck: " + fault, 1));
      return Stream.empty();
    } catch (AssertionError failure) {
      return Stream.of(failure);
    }
  }

  private void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  @Test
  void theSameSeedGivesTheSameTrace() {
    List<Digest> traces = traces();
    assertThat(traces).doesNotHaveDuplicates().isEqualTo(traces());
  }

  private static List<Digest> traces() {
    return Stream.concat(
            LongStream.range(0, 30).mapToObj(Scenario::of),
            LongStream.range(0, 10).mapToObj(Scenario::mirrored))
        .map(scenario -> World.run(scenario).events.trace())
        .toList();
  }
}
