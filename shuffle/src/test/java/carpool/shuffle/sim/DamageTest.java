package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.sim.Scenario.Strike;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One kind of trouble at a time. Every run also checks every row that a reducer reads. */
class DamageTest {
  private static final Job JOB = new Job(40, 12, 6, 8_000, false, 0, 0);
  private static final int NODES = 6;

  private static World run(int r, Job job, Strike... strikes) {
    World world = World.run(Scenario.of(7, NODES, 3, r, job, List.of(strikes)));
    assertThat(world.journal.outcome().orElseThrow().error()).isNull();
    return world;
  }

  private static World run(int r, Fault fault) {
    return run(r, JOB, new Strike(fault, 1, 0, Scenario.FOR_EVER));
  }

  private static ShuffleMetrics firstStage(World world) {
    return world.driver().shuffles.get(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void measuredBytesAreTheComputedOnesAndALittleFraming(int r) {
    ShuffleMetrics tally = firstStage(run(r, JOB));

    assertThat(tally.repairPulls).isZero();
    assertThat(tally.mapsRun).isEqualTo((long) r * JOB.chunks());
    assertThat((double) tally.measuredBytes() / tally.computedBytes).isBetween(1.0, 1.15);
    assertThat(tally.frameBytes > 0).isEqualTo(r > 1);
  }

  @Test
  void codingSendsFewerBytes() {
    assertThat(firstStage(run(3, JOB)).measuredBytes())
        .isLessThan(firstStage(run(1, JOB)).measuredBytes() / 2);
  }

  @Test
  void flippedFramesAreRepairedByPulls() {
    World world = run(3, Fault.FRAME_CORRUPTION);

    assertThat(world.network.corrupted()).isPositive();
    assertThat(firstStage(world).repairPulls).isPositive();
    assertThat(firstStage(world).mapsRun).isEqualTo(3L * JOB.chunks());
  }

  @Test
  void lostFramesCostLessThanFlippedOnesBecauseOnlyTheGapsArePulled() {
    ShuffleMetrics lossy = firstStage(run(3, Fault.FRAME_LOSS));

    assertThat(lossy.repairPulls).isPositive();
    assertThat(lossy.pullBytes).isLessThan(firstStage(run(3, Fault.FRAME_CORRUPTION)).pullBytes);
  }

  @Test
  void duplicateFramesCostNothing() {
    assertThat(firstStage(run(3, Fault.FRAME_DUPLICATION)).repairPulls).isZero();
  }

  @Test
  void flippedPullAnswersAreMappedAndPulledAgain() {
    World world = run(1, Fault.PULL_CORRUPTION);

    assertThat(world.network.corrupted()).isPositive();
    assertThat(firstStage(world).repairPulls).isPositive();
    assertThat(firstStage(world).mapsRun).isGreaterThan(JOB.chunks());
  }

  @Test
  void flippedFilesAreRepairedByPulls() {
    assertThat(firstStage(run(3, Fault.BIT_ROT)).repairPulls).isPositive();
  }

  @Test
  void aReplicaThatDiffersNeitherSendsNorCancels() {
    World world = run(3, new Job(40, 12, 6, 8_000, false, 0, 0.2));

    assertThat(firstStage(world).repairPulls).isZero();
    assertThat(firstStage(world).frameBytes).isPositive();
    assertThat(firstStage(world).computedBytes)
        .isGreaterThan(firstStage(run(3, JOB)).computedBytes);
  }

  @Test
  void chunksWhoseHoldersAreAllFullAreMappedElsewhere() {
    Strike[] full =
        run(1, JOB).scenario.holders().get(0).stream()
            .map(holder -> new Strike(Fault.FULL_DISK, holder, 0, Scenario.FOR_EVER))
            .toArray(Strike[]::new);

    assertThat(run(1, JOB, full).journal.outcome().orElseThrow().error()).isNull();
  }

  @Test
  void afterABlackoutNoFinishedChunkIsMappedAgain() {
    long beforeTheEnd =
        run(3, JOB).journal.outcome().orElseThrow().knownAtMillis() + Promises.NOTICE_MILLIS - 100;
    World world = run(3, JOB, new Strike(Fault.BLACKOUT, 0, beforeTheEnd, 1_000));

    assertThat(world.drivers).hasSize(2);
    assertThat(firstStage(world).mapsRun).isZero();
    assertThat(firstStage(world).mapsReused).isEqualTo(3L * JOB.chunks());
    assertThat(firstStage(world).frameBytes + firstStage(world).pullBytes).isZero();
  }
}
