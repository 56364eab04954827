package carpool.shuffle.sim;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.Meter;
import carpool.shuffle.coordinator.ShuffleMetrics;
import carpool.shuffle.health.HandoverPolicy;
import carpool.shuffle.health.NodeTracker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Nodes that answer small pings but cannot do their part. Each test runs under many seeds, in which
 * the simulation also checks that the job completes with the right output.
 */
class SickNodeTest {
  private static final int SEEDS = 12;
  private static final int NODES = 8;
  private static final Set<Integer> ALL =
      IntStream.range(0, NODES).boxed().collect(Collectors.toSet());
  private static final int SLOW_BYTES_PER_SECOND = 10_000;
  private static final long RECOVERY_MILLIS = 40_000;

  @Test
  void aNodeThatDropsLargePacketsStaysExcludedUntilItIsWell() {
    assertExcludedAndReadmitted(world -> world.network.dropLargePackets(victim(world)));
  }

  @Test
  void aSlowNodeStaysExcludedUntilItIsWell() {
    assertExcludedAndReadmitted(
        world -> world.network.throttle(victim(world), SLOW_BYTES_PER_SECOND));
  }

  @Test
  void aWidePodFindsItsSlowNodeByScreeningInTeams() {
    int nodes = 64;
    Job job = new Job(8, 8, 2, 1_000, false, 0, 0);
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    for (long seed = 0; seed < 3; seed++) {
      World.run(
          Scenario.mirrored(seed, nodes, 4, job, strikes),
          world -> {},
          world -> {
            NodeTracker pod = world.driver().pod;
            world.network.throttle(victim(world), SLOW_BYTES_PER_SECOND);
            CompletableFuture<Void> overdue =
                pod.await(List.of(victim(world)), new CompletableFuture<>());
            world.runFor(15_000);

            assertThat(IntStream.range(0, nodes).filter(pod.network()::isSlow))
                .containsExactly(victim(world));
            assertThat(overdue).isCompletedExceptionally();
          });
    }
  }

  @Test
  void aNodeIsNotSlowIfTestsWaitBehindItsOwnTraffic() {
    assertThat(slowWhileTheVictimSends(1.5 / NODES, 40e6)).containsOnly(false);
  }

  @Test
  void norIfTheLinksFigureIsFarTooHigh() {
    assertThat(slowWhileTheVictimSends(1.5 / NODES, 4e9)).containsOnly(false);
  }

  @Test
  void aNodeIsSlowIfItCannotSendItsShareOfTheLink() {
    assertThat(slowWhileTheVictimSends(0.5 / NODES, 40e6)).containsOnly(true);
  }

  @Test
  void aNewDriversOwnNodeIsJudgedOnlyOnceThatHasStarted() {
    forEachSeed(
        world -> {},
        world -> {
          NodeTracker pod = world.driver().pod;
          int home = victim(world);
          pod.setHome(home);
          world.network.throttle(home, SLOW_BYTES_PER_SECOND);
          pod.await(List.of(home), new CompletableFuture<>());
          world.runFor(15_000);
          assertThat(pod.network().isSlow(home)).isFalse();

          world.runFor(45_000);
          assertThat(pod.network().isSlow(home)).isTrue();
        });
  }

  @Test
  void aNodeThatIsCutOffFromSomeOfItsPeersIsNotWaitedFor() {
    forEachSeed(
        world -> {
          List<Integer> peers = workers(world).subList(1, 4);
          world.network.cut(List.of(victim(world)), peers);
          world.network.cut(peers, List.of(victim(world)));
        },
        world -> assertThat(unreachable(world)).containsExactly(victim(world)));
  }

  @Test
  void aLinkThatIsSlowForAllExcludesNobody() {
    List<Integer> everExcluded = new ArrayList<>();
    forEachSeed(
        world -> {
          ALL.forEach(node -> world.network.throttle(node, 5 * SLOW_BYTES_PER_SECOND));
          sample(world, () -> everExcluded.addAll(unreachable(world)));
        },
        world -> assertThat(everExcluded).isEmpty());
  }

  @Test
  void aSlowNodeIsUsedIfItHasTheLastCopyOfAChunk() {
    forEachSeed(
        world -> {
          List<Integer> holders = world.scenario.holders().get(0);
          world.driver().pod.network().assumeSlow(holders.get(0));
          world.network.throttle(holders.get(0), 20 * SLOW_BYTES_PER_SECOND);
          holders.stream()
              .skip(1)
              .forEach(node -> world.machines.get(node).isExecutorMissing = true);
        },
        world -> assertThat(world.journal.outcome().orElseThrow().error()).isNull());
  }

  /** The node passes its first retest, 4 s after it was excluded. */
  @Test
  void theOnlyCopiesOfMapOutputsAreNotMadeAgainIfTheirNodeIsSoonReadmitted() {
    int chunks = 2_000;
    Job job = new Job(chunks, 16, 8, 10, false, 0, 0);
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    List<Boolean> hasStruck = new ArrayList<>();
    World.run(
        Scenario.of(1, NODES, 3, 1, job, strikes),
        world -> {
          world.maxGatheredBytes = Long.MAX_VALUE;
          world.events.after(
              400,
              () ->
                  sample(
                      world,
                      () -> {
                        List<ShuffleMetrics> stages = world.driver().shuffles;
                        if (hasStruck.isEmpty()
                            && !stages.isEmpty()
                            && stages.get(0).mapsRun > 0.9 * chunks) {
                          world.driver().pod.network().assumeSlow(victim(world));
                          hasStruck.add(true);
                        }
                      }));
        },
        world -> {
          assertThat(hasStruck).isNotEmpty();
          assertThat(world.driver().shuffles.get(0).mapsRun).isLessThan(chunks + chunks / 50);
        });
  }

  @Test
  void tasksThatNeverStartAreRunElsewhere() {
    forEachSeed(
        world -> world.machines.get(victim(world)).isExecutorStuck = true,
        world -> assertThat(world.journal.outcome().orElseThrow().error()).isNull());
  }

  @Test
  void aNewDriverCompletesTheReplicasThatItsPredecessorBegan() {
    forEachSeed(
        world -> world.events.after(400, () -> world.driver().program.kill()),
        world -> {
          ShuffleMetrics maps = world.driver().shuffles.get(0);
          assertThat(world.drivers).hasSize(2);
          assertThat(maps.mapsRun + maps.mapsReused)
              .isGreaterThanOrEqualTo((long) world.scenario.r() * world.scenario.job().chunks());
        });
  }

  @Test
  void aStageThatWasSentIsNotSentAgainWhenTheDriversNodeIsLost() {
    forEachSeed(
        world ->
            sample(
                world,
                () -> {
                  Driver first = world.drivers.get(0);
                  if (first.shuffles.size() > 1 && first.program.isAlive()) {
                    int node = first.program.node;
                    world.machines.get(node).crash();
                    world.promises.onFault(
                        new Scenario.Strike(
                            Fault.CRASH, node, world.events.nowMillis(), Scenario.FOR_EVER));
                  }
                }),
        world -> {
          if (world.scenario.r() > 1) {
            assertThat(world.drivers).hasSize(2);
            assertThat(world.driver().shuffles.get(0).frameBytes).isZero();
          }
        });
  }

  @Test
  void aDriverGivesUpIfMostLiveNodesAreSilent() {
    assertThat(reasonsToGiveUp(5, true, 0, 20_000))
        .allMatch(Optional.of("it cannot reach 5 of the 7 other live nodes")::equals);
  }

  @Test
  void aDriverStaysIfFewNodesAreSilentOrTheSilentOnesAreDead() {
    assertThat(reasonsToGiveUp(2, true, 0, 20_000)).allMatch(Optional::isEmpty);
    assertThat(reasonsToGiveUp(5, false, 0, 20_000)).allMatch(Optional::isEmpty);
  }

  @Test
  void afterSeveralDriversHaveGivenUpTheNextStaysUntilItsJobsHaveFailed() {
    assertThat(reasonsToGiveUp(5, true, 3, 100_000)).allMatch(Optional::isEmpty);
    assertThat(reasonsToGiveUp(5, true, 3, 160_000)).allMatch(Optional::isPresent);
  }

  /** By seed: is a node excluded that fails speed tests while it fills this part of the link? */
  private static List<Boolean> slowWhileTheVictimSends(double shareOfLink, double figure) {
    double linkBytesPerSecond = 40e6;
    List<Boolean> verdicts = new ArrayList<>();
    forEachSeed(
        world -> {},
        world -> {
          NodeTracker pod = world.driver().pod;
          pod.setLink(figure);
          Meter answers = world.machines.get(victim(world)).traffic().answers();
          sample(world, () -> answers.add((long) (shareOfLink * linkBytesPerSecond / 10)));
          pod.await(List.of(victim(world)), new CompletableFuture<>());
          world.runFor(15_000);
          world.network.throttle(victim(world), SLOW_BYTES_PER_SECOND);
          world.runFor(15_000);
          verdicts.add(pod.network().isSlow(victim(world)));
        });
    return verdicts;
  }

  /** By seed: what the policy says when the driver has been cut off from some nodes for a while. */
  private static List<Optional<String>> reasonsToGiveUp(
      int silent, boolean areLive, int handovers, long afterMillis) {
    List<Optional<String>> reasons = new ArrayList<>();
    forEachSeed(
        world -> {},
        world -> {
          NodeTracker pod = world.driver().pod;
          int home = world.driver().program.node;
          pod.setHome(home);
          HandoverPolicy policy = new HandoverPolicy(pod, handovers);
          List<Integer> lost = workers(world).subList(0, silent);
          world.network.cut(List.of(home), lost);
          world.runFor(afterMillis);
          reasons.add(
              policy.check(
                  ALL.stream()
                      .filter(node -> areLive || !lost.contains(node))
                      .collect(Collectors.toSet())));
        });
    return reasons;
  }

  private static void assertExcludedAndReadmitted(Function<World, Runnable> fault) {
    List<Runnable> cure = new ArrayList<>();
    forEachSeed(
        world -> cure.add(fault.apply(world)),
        world -> {
          assertThat(world.journal.outcome().orElseThrow().parts())
              .noneMatch(part -> part.holders().contains(victim(world)));
          for (int look = 0; look < 100; look++) {
            assertThat(unreachable(world)).containsExactly(victim(world));
            world.runFor(300);
          }
          cure.remove(0).run();
          world.runFor(RECOVERY_MILLIS);
          assertThat(unreachable(world)).isEmpty();
        });
  }

  /** {@code onceStarted} runs when the driver has met its nodes, just before it begins the job. */
  private static void forEachSeed(Consumer<World> onceStarted, Consumer<World> afterTheJob) {
    Job job = new Job(24, 16, 8, 20_000, false, 0, 0);
    // A harmless fault, because a run without any is also held to P6.
    List<Scenario.Strike> strikes = List.of(new Scenario.Strike(Fault.FRAME_DUPLICATION, 0, 0, 1));
    LongStream.range(0, SEEDS)
        .forEach(
            seed ->
                World.run(
                    Scenario.of(seed, NODES, 3, 1 + (int) (seed % 3), job, strikes),
                    world -> world.events.after(400, () -> onceStarted.accept(world)),
                    afterTheJob));
  }

  private static void sample(World world, Runnable look) {
    look.run();
    world.events.after(100, () -> sample(world, look));
  }

  private static List<Integer> workers(World world) {
    return ALL.stream().sorted().filter(node -> node != world.driver().program.node).toList();
  }

  private static int victim(World world) {
    return workers(world).get(0);
  }

  private static List<Integer> unreachable(World world) {
    return ALL.stream().filter(node -> !world.driver().pod.isReachable(node)).toList();
  }
}
