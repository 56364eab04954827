package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.coordinator.Audience;
import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.sim.Scenario.Strike;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What it costs to send an uncoded stage to several nodes. Every run also checks every row. */
class MulticastsTest {
  private static final Job JOB = new Job(24, 24, 24, 20_000, false, 0, 0);
  private static final Audience LISTENERS = new Audience.OwnersAndReplicaWriters(it -> true, false);

  /** A bundle's input and checksum. */
  private static final int TAG_BYTES = 17;

  private static Scenario scenario(boolean hasTwins, Strike... strikes) {
    return Scenario.of(5, 12, 4, 4, JOB, List.of(strikes)).withTwins(hasTwins);
  }

  private static World run(Scenario scenario, Audience audience) {
    World world = World.run(scenario, before -> before.audience = audience, end -> {});
    assertThat(world.journal.outcome().orElseThrow().error()).isNull();
    return world;
  }

  private static ShuffleMetrics lastShuffle(World world) {
    return world.driver().shuffles.get(1);
  }

  private static long copyBytes(World world) {
    return world.driver().committer.tally().copyBytes;
  }

  @Test
  void listenersAreSentOnlyTheRowsThatNeverLeftTheirOwners() {
    World sentAgain = run(scenario(true), Audience.OWNERS);
    World overheard = run(scenario(true), LISTENERS);

    assertThat(lastShuffle(overheard).pulls).isZero();
    assertThat(copyBytes(overheard)).isLessThan(copyBytes(sentAgain) / 5);
  }

  @Test
  void listenersThatAreNotNeededCostNothing() {
    ShuffleMetrics fetched = lastShuffle(run(scenario(false), Audience.OWNERS));
    ShuffleMetrics overheard = lastShuffle(run(scenario(false), LISTENERS));

    assertThat(overheard.frameBytes).isPositive();
    // The same rows travel, but in a bundle for each of an owner's listeners.
    long tagBytes = overheard.computedBytes - fetched.computedBytes;
    assertThat(tagBytes % TAG_BYTES).isZero();
    assertThat(tagBytes / TAG_BYTES).isBetween(0L, 24L * 24);
    assertThat(overheard.measuredBytes()).isLessThan((long) (1.03 * fetched.measuredBytes()));
  }

  @Test
  void allHoldersOfAChunkGetAPartitionFromTheSameFrames() {
    Scenario scenario = scenario(true);
    World world = run(scenario, scenario.holdersOfChunks());

    assertThat(lastShuffle(world).pulls).isZero();
    assertThat(lastShuffle(world).measuredBytes() / lastShuffle(world).uncodedBytes)
        .isLessThan(1.25);
    assertThat(copyBytes(world)).isZero();
  }

  @Test
  void aBroadcastReachesTwelveNodesForAboutWhatOneOwnerCosts() {
    Scenario scenario = scenario(false).withABroadcast();
    ShuffleMetrics toOne = lastShuffle(run(scenario, new Audience.EveryNode(Long.MAX_VALUE)));
    ShuffleMetrics toAll = lastShuffle(run(scenario, new Audience.EveryNode(100_000)));

    assertThat(toOne.frameBytes).isZero();
    assertThat(toAll.pulls).isZero();
    assertThat((double) toAll.measuredBytes() / toOne.measuredBytes()).isBetween(1.0, 1.5);
  }

  @Test
  void nodesWhoseExecutorsAreLateStillSendAndHearTheFrames() {
    Scenario scenario = scenario(true);
    List<Integer> late = new ArrayList<>();

    World world =
        World.run(
            scenario,
            before -> {
              before.audience = scenario.holdersOfChunks();
              before.prefersHolders = true;
              makeTwoMappersLag(before, late);
            },
            end -> {});

    assertThat(late).hasSize(2).isEqualTo(world.driver().pod.laggingMembers().toList());
    assertThat(lastShuffle(world).measuredBytes())
        .isLessThan(lastShuffle(world).computedBytes * 3 / 2);
    assertThat(lastShuffle(world).pulls).isZero();
  }

  private static void makeTwoMappersLag(World world, List<Integer> late) {
    if (world.drivers.isEmpty()
        || world.driver().shuffles.size() < 2
        || lastShuffle(world).ranOn.size() < 2) {
      world.events.after(1, () -> makeTwoMappersLag(world, late));
    } else {
      lastShuffle(world).ranOn.stream().limit(2).forEach(late::add);
      late.forEach(node -> world.driver().pod.executors().setSilent(node, true));
    }
  }

  @Test
  void framesThatAHolderLostAreFetched() {
    Scenario scenario = scenario(true, new Strike(Fault.FRAME_LOSS, 3, 0, Scenario.FOR_EVER));

    assertThat(lastShuffle(run(scenario, scenario.holdersOfChunks())).repairPulls).isPositive();
    assertThat(lastShuffle(run(scenario, LISTENERS)).repairPulls).isPositive();
  }
}
