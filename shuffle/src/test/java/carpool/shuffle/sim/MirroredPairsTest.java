package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Digest;
import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.sim.Scenario.Strike;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What mirrored pairs cost on the link. Every run also checks every row that a reducer reads. */
class MirroredPairsTest {
  private static final int NODES = 12;

  /** Two chunks for each of the 15 batches. */
  private static final Job JOB = new Job(30, 36, 12, 4_000, false, 0, 0);

  /** A harmless fault, for the runs that a test disturbs itself. Without any, P6 would apply. */
  private static final Strike HARMLESS = new Strike(Fault.FRAME_DUPLICATION, 0, 0, 1);

  private static World run(int nodes, int r, Job job) {
    return World.run(Scenario.mirrored(5, nodes, r, job, List.of()));
  }

  private static World run(Consumer<World> disturbance) {
    return World.run(
        Scenario.mirrored(5, NODES, 4, JOB, List.of(HARMLESS)), disturbance, end -> {});
  }

  private static ShuffleMetrics firstStage(World world) {
    assertThat(world.journal.outcome().orElseThrow().error()).isNull();
    return world.driver().shuffles.get(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void aPairsRowsCrossTheLinkOnceWithAGainOfAboutTwo(int r) {
    ShuffleMetrics stage = firstStage(run(NODES, r, JOB));

    assertThat(stage.mapsRun).isEqualTo((long) r * JOB.chunks());
    assertThat(stage.pulls).isZero();
    assertThat(stage.uncodedBytes / stage.measuredBytes()).isGreaterThan(1.9);
  }

  @Test
  void partnersThatListenedWriteTheSecondCopyWithNothingMoreSent() {
    World world = run(NODES, 4, JOB);

    assertThat(world.driver().committer.tally().copyBytes).isZero();
    assertThat(world.journal.outcome().orElseThrow().parts())
        .allMatch(
            part -> world.scenario.pairs().stream().anyMatch(it -> it.containsAll(part.holders())));
  }

  @Test
  void anUncodedStageReachesBothPartnersInOneFrame() {
    ShuffleMetrics stage = firstStage(run(NODES, 1, JOB));

    assertThat(stage.pulls).isZero();
    assertThat(stage.measuredBytes() / stage.uncodedBytes).isLessThan(1.25);
  }

  @Test
  void aStageWithManyChunksInABatchIsSentInSeveralRoundsAndCodesAsWell() {
    ShuffleMetrics stage = firstStage(run(NODES, 4, new Job(240, 36, 12, 4_000, false, 0, 0)));

    assertThat(stage.pulls).isZero();
    assertThat(stage.uncodedBytes / stage.measuredBytes()).isGreaterThan(1.9);
  }

  @Test
  void aWidePodMakesNoCallsBetweenItsNodes() {
    Job job = new Job(100, 60, 60, 1_000, false, 0, 0);
    World world = World.run(Scenario.mirrored(5, 60, 4, job, List.of(HARMLESS)));

    assertThat(world.driver().shuffles).hasSize(2).allMatch(stage -> stage.pulls == 0);
  }

  @Test
  void thePartnerOfANodeThatDiesWhileSendingSendsItsFrames() {
    ShuffleMetrics calm = firstStage(run(world -> {}));
    World struck =
        run(world -> onceSending(world, () -> crash(world, List.of(victims(world).get(0)))));

    ShuffleMetrics stage = firstStage(struck);
    assertThat(struck.machines).anyMatch(machine -> !machine.program().isAlive());
    assertThat(stage.mapsRun).isEqualTo(calm.mapsRun);
    assertThat(stage.pullBytes).isZero();
    assertThat(stage.measuredBytes()).isLessThan((long) (1.15 * calm.measuredBytes()));
  }

  /** It is the first partners' turn, and one of those is absent. */
  @ParameterizedTest
  @CsvSource({"100, true", "12, false"})
  void onlyAWidePodSparesThePartnerOfAnAbsentNodeItsMaps(int nodes, boolean isSpared) {
    int pairs = nodes / 2;
    Job job = new Job(pairs * (pairs - 1) / 2, nodes, 4, 1_000, false, 0, 0);
    Scenario scenario = Scenario.mirrored(5, nodes, 2, job, List.of(HARMLESS));
    List<Integer> pair = scenario.pairs().get(pairs - 1);
    Digest firstId = Digest.hasher().putLong(0).finish();
    Set<Digest> stagesOfPartner = new HashSet<>();
    Consumer<World> absence =
        world -> {
          crash(world, List.of(pair.get(0)));
          watchMaps(world, pair.get(1), stagesOfPartner);
        };

    ShuffleMetrics calm = firstStage(World.run(scenario));
    ShuffleMetrics stage = firstStage(World.run(scenario, absence, end -> {}));

    assertThat(stagesOfPartner.contains(firstId)).isNotEqualTo(isSpared);
    assertThat(stage.mapsRun).isEqualTo(2L * job.chunks());
    assertThat(stage.pulls).isZero();
    assertThat(calm.uncodedBytes / calm.frameBytes).isGreaterThan(1.5);
    assertThat((double) stage.frameBytes / calm.frameBytes).isLessThan(1.05);
  }

  @Test
  void aJobOutlivesBothNodesOfAPair() {
    World struck = run(world -> onceSending(world, () -> crash(world, victims(world))));

    assertThat(struck.machines).filteredOn(machine -> !machine.program().isAlive()).hasSize(2);
    assertThat(firstStage(struck).repairPulls).isPositive();
  }

  /** The outputs are deleted when the job ends. */
  private static void watchMaps(World world, int node, Set<Digest> stages) {
    world.machines.get(node).disk.mapped.forEach(output -> stages.add(output.stage()));
    world.events.after(10, () -> watchMaps(world, node, stages));
  }

  /** A pair that does not have the driver. */
  private static List<Integer> victims(World world) {
    return world.scenario.pairs().stream()
        .filter(pair -> !pair.contains(world.driver().program.node))
        .findFirst()
        .orElseThrow();
  }

  private static void crash(World world, List<Integer> nodes) {
    for (int node : nodes) {
      world.machines.get(node).crash();
      world.promises.onFault(
          new Strike(Fault.CRASH, node, world.events.nowMillis(), Scenario.FOR_EVER));
    }
  }

  private static void onceSending(World world, Runnable fault) {
    if (!world.drivers.isEmpty() && world.machines.get(victims(world).get(0)).hasBeenToldToSend) {
      fault.run();
    } else {
      world.events.after(1, () -> onceSending(world, fault));
    }
  }
}
