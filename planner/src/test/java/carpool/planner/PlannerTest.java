package carpool.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import carpool.coding.Family;
import carpool.planner.Excess.Limit;
import carpool.planner.Workload.Job;
import carpool.planner.Workload.Stage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final long GB = 1_000_000_000;
  private static final long TB = 1000 * GB;
  private static final double GBIT = 1e9 / 8;

  @Test
  void roomyDisksAndASlowLinkGiveSmallPodsAndFourCopies() {
    Plan plan = best(larkspur(100 * TB, GBIT), night(40, 100 * GB, 100 * GB));

    assertThat(plan.runsAsItStands()).isTrue();
    assertThat(plan.pods()).hasSize(40).allMatch(pod -> pod.jobs().size() == 1);
    assertThat(plan.tables().get(0).r()).isEqualTo(4);
    assertThat(plan.night().computedShuffleBytes()).isLessThan(40 * 100 * GB / 5);
  }

  @Test
  void withRoomForJustTwoCopiesThereIsOnePod() {
    // 1,360 cores with 110 GB each have 142 TB to use.
    Plan plan = best(larkspur(110 * GB, 10 * GBIT), night(40, 60 * TB, 200 * GB));

    assertThat(plan.fitsMachines()).isTrue();
    assertThat(plan.pods()).hasSize(1);
    assertThat(plan.tables().get(0).code()).isEqualTo(Family.COMPLETE);
    assertThat(plan.tables().get(0).r()).isEqualTo(2);
    assertThat(plan.tables().get(0).loadBesideUncoded()).isCloseTo(0.5, within(0.01));
  }

  @Test
  void withLessRoomThanThatNothingFits() {
    Plan nearest = best(larkspur(80 * GB, 10 * GBIT), night(40, 60 * TB, 200 * GB));

    assertThat(nearest.fitsMachines()).isFalse();
    assertThat(nearest.pods()).hasSize(1);
    assertThat(nearest.excesses().get(0).limit()).isEqualTo(Limit.DISK);
  }

  @Test
  void aLargeTableGetsLargeChunksAndRuns() {
    Plan plan = best(larkspur(100 * TB, 10 * GBIT), night(4, 30 * TB, TB));

    assertThat(plan.runsAsItStands()).isTrue();
    assertThat(plan.tables().get(0).chunkBytes()).isGreaterThan(100L << 20);
  }

  @Test
  void partitionsFollowATableOnlySoFar() {
    assertThat(Limits.partitions(GB, 34)).isEqualTo(34);
    assertThat(Limits.partitions(50 * GB, 34)).isEqualTo(1_020);
    assertThat(Limits.partitions(30 * TB, 34)).isEqualTo(2_040);
    assertThat(Limits.partitions(30 * TB, 2_720)).isEqualTo(2_720);
  }

  @Test
  void aTableTooLargeForOneDriverIsFlagged() {
    Plan plan = best(larkspur(100 * TB, 10 * GBIT), night(4, 600 * TB, TB));

    assertThat(plan.fitsMachines()).isTrue();
    assertThat(plan.excesses()).extracting(Excess::limit).contains(Limit.DRIVER_HEAP);
  }

  @Test
  void aThousandNodesAreTooManyForOnePod() {
    assertThat(rank(hardware(130, 670, 200, TB, GBIT, true), night(4, TB, TB)))
        .allMatch(plan -> (plan.pods().size() == 1) == (plan.night() == null))
        .first()
        .matches(Plan::fitsMachines);
  }

  @Test
  void codingIsNotUsedWhereItCannotPay() {
    assertThat(codings(0.1 * GBIT, true)).containsOnly(4);
    assertThat(codings(100 * GBIT, true)).containsOnly(1);
    assertThat(codings(0.1 * GBIT, false)).containsOnly(1);
  }

  @Test
  void aHostWithFewerCoresThanItsNodesClaimIsSlower() {
    Hardware claimed = hardware(2, 10, 3, TB, 100 * GBIT, true);
    Hardware real = new Hardware(claimed.nodes(), claimed.network(), claimed.realCores() / 2, 1);
    Workload night = night(4, 10 * GB, 10 * GB);

    assertThat(
            best(real, night).night().busySeconds(Resource.CORES)
                / best(claimed, night).night().busySeconds(Resource.CORES))
        .isCloseTo(2, within(0.01));
  }

  @Test
  void jobsThatShareAStageSendItOnce() {
    Stage shared = new Stage("shared", List.of("logs"), 10 * GB, 100, false);
    List<Job> jobs =
        IntStream.range(0, 6)
            .mapToObj(n -> new Job("job" + n, List.of(shared), List.of(), 0, 1))
            .toList();

    Plan plan =
        best(hardware(4, 20, 6, TB, 0.1 * GBIT, true), new Workload(Map.of("logs", 10 * GB), jobs));

    assertThat(plan.night().linkBytes()).isLessThan(3 * GB);
    assertThat(plan.tables().get(0).pods()).hasSize(1);
  }

  @Property(tries = 40)
  void aPlanThatFitsGivesNoNodeMoreThanItHas(
      @ForAll @IntRange(max = 20) int small,
      @ForAll @IntRange(min = 2, max = 40) int mid,
      @ForAll @IntRange(max = 20) int large,
      @ForAll @IntRange(min = 1, max = 300) int gigabytesPerCore) {
    Hardware hardware = hardware(small, mid, large, gigabytesPerCore * GB, GBIT, true);

    for (Plan plan : rank(hardware, night(8, 500 * GB, 100 * GB))) {
      assertThat(plan.classes().stream().allMatch(use -> use.usedDiskBytes() <= use.diskBytes()))
          .isEqualTo(plan.fitsMachines());
      assertThat(plan.pods().stream().flatMap(pod -> pod.jobs().stream())).hasSize(8);
      assertThat(plan.night().seconds()).isFinite().isPositive();
    }
  }

  private static Set<Integer> codings(double link, boolean multicast) {
    Plan plan = best(hardware(2, 10, 3, TB, link, multicast), night(4, 20 * GB, 10 * GB));
    return plan.night().uncodedBytesByR().keySet();
  }

  private static Plan best(Hardware hardware, Workload night) {
    return rank(hardware, night).get(0);
  }

  private static List<Plan> rank(Hardware hardware, Workload night) {
    return Planner.rank(
        hardware,
        night,
        Planner.podCounts(hardware.nodes().size()).stream().map(hardware::divide).toList());
  }

  private static Workload night(int jobs, long tableBytes, long shuffleBytes) {
    List<Job> all = new ArrayList<>();
    for (int job = 0; job < jobs; job++) {
      Stage stage =
          new Stage("stage" + job, List.of("logs"), shuffleBytes, shuffleBytes / 20e6, true);
      all.add(
          new Job("job" + job, List.of(stage), List.of(), shuffleBytes / 1e3, shuffleBytes / 20e6));
    }
    return new Workload(Map.of("logs", tableBytes), all);
  }

  private static Hardware larkspur(long diskBytesPerCore, double linkBytesPerSecond) {
    return hardware(80, 400, 120, diskBytesPerCore, linkBytesPerSecond, true);
  }

  private static Hardware hardware(
      int small, int mid, int large, long diskBytesPerCore, double link, boolean multicast) {
    List<Machine> nodes = new ArrayList<>();
    int cores = 1;
    for (int count : new int[] {small, mid, large}) {
      nodes.addAll(
          Collections.nCopies(
              count,
              new Machine("of" + cores, "host", cores, cores * 8 * GB, cores * diskBytesPerCore)));
      cores *= 2;
    }
    return new Hardware(nodes, new Network(link, multicast), small + 2 * mid + 4 * large, 1);
  }
}
