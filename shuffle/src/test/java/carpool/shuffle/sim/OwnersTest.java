package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.sim.Scenario.Strike;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Stages whose partitions are not dealt to all nodes: small ones, and the sides of a join. */
class OwnersTest {
  private static final int SEEDS = 100;

  /** A harmless fault. Without any, the run itself would demand P6. */
  private static final Strike HARMLESS = new Strike(Fault.FRAME_DUPLICATION, 0, 0, 1);

  private static final Job SMALL = new Job(190, 40, 4, 20, false, 0, 0);

  private static ShuffleMetrics firstStage(Job job, int r, long maxGatheredBytes) {
    Scenario scenario = Scenario.mirrored(5, 40, r, job, List.of(HARMLESS));
    World world = World.run(scenario, it -> it.maxGatheredBytes = maxGatheredBytes, end -> {});
    assertThat(world.journal.outcome().orElseThrow().error()).isNull();
    return world.driver().shuffles.get(0);
  }

  @Test
  void aSmallStageIsFetchedByOneNodeAndSoStaysNearItsComputedLoad() {
    ShuffleMetrics gathered = firstStage(SMALL, 1, 1_000_000);

    assertThat(gathered.frameBytes).isZero();
    assertThat(gathered.measuredBytes())
        .isLessThan(gathered.computedBytes * 3 / 2)
        .isLessThan(firstStage(SMALL, 1, 0).measuredBytes());
  }

  @Test
  void aStageThatSeemsSmallUntilItsLastInputsIsSpreadAndCoded() {
    assertThat(firstStage(SMALL, 4, 140_000).frameBytes).isPositive();
  }

  @Test
  void gatheredStagesKeepThePromisesUnderFaults() {
    runWithFaults(world -> world.maxGatheredBytes = 1_000_000);
  }

  @Test
  void aTinyStageRidesInItsTasksResultsAndStaysNearItsComputedLoad() {
    Scenario scenario = Scenario.of(5, 6, 2, 1, new Job(15, 12, 4, 12, false, 0, 0), List.of());
    ShuffleMetrics tiny = World.run(scenario, OwnersTest::ride, end -> {}).driver().shuffles.get(0);

    assertThat(tiny.pulls).isZero();
    assertThat(tiny.computedBytes).isBetween(1_000L, 4_000L);
    assertThat(tiny.measuredBytes()).isBetween(tiny.computedBytes, tiny.computedBytes * 3 / 2);
  }

  @Test
  void ridingStagesKeepThePromisesUnderFaults() {
    runWithFaults(OwnersTest::ride);
  }

  private static void ride(World world) {
    world.maxRidingBytes = 1024;
    world.maxGatheredBytes = 50_000;
  }

  @Test
  void joinedStagesKeepThePromisesUnderFaults() {
    runWithFaults(world -> world.joinsStages = true);
  }

  private static void runWithFaults(Consumer<World> setUp) {
    LongStream.range(0, SEEDS)
        .mapToObj(seed -> seed / 10 % 2 == 0 ? Scenario.of(seed) : Scenario.mirrored(seed))
        .forEach(scenario -> World.run(scenario, setUp, end -> {}));
  }
}
