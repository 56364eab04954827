package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class LayoutTest {
  private static final long MB = 1_000_000;

  @Property(tries = 300)
  void batchesAddUpToTheHeldShares(
      @ForAll @Size(min = 4, max = 12) List<@IntRange(min = 1, max = 64) Integer> capacities,
      @ForAll @IntRange(min = 1, max = 4) int r) {
    List<Member> members = Pod.withCapacities(capacities).members();
    for (Layout layout :
        List.of(
            Layout.complete(members, r),
            Layout.grid(members, r),
            Layout.mirrored(Pairing.of(members, List.of())))) {
      List<Batch> batches = layout.batches();
      assertThat((double) batches.size()).isEqualTo(layout.batchCount());
      assertThat(batches.stream().mapToDouble(Batch::share).sum()).isCloseTo(1, within(1e-9));
      Map<Integer, Double> held = Pod.held(batches);
      layout
          .heldShares()
          .forEach((node, share) -> assertThat(held.get(node)).isCloseTo(share, within(1e-6)));
    }
  }

  @Example
  void aCompleteLayoutHoldsByCapacity() {
    Pod pod = Pod.DEFAULT;
    assertThat(pod.imbalance(Layout.complete(pod.members(), 4).batches()))
        .isCloseTo(1, within(1e-6));
  }

  @Example
  void theDefaultPodTakesTheGridUntilBatchesAreLarge() {
    List<Member> members = Pod.DEFAULT.members();
    for (long bytes : new long[] {20 * MB, 300 * MB, 8_000 * MB}) {
      assertThat(Layout.choose(members, 4, bytes)).isEqualTo(Layout.grid(members, 4));
      assertThat(Layout.choose(members, 2, bytes)).isEqualTo(Layout.complete(members, 2));
    }
    assertThat(Layout.choose(members, 4, 20_000 * MB)).isEqualTo(Layout.complete(members, 4));
  }

  @Example
  void smallPoolsGainAtLeastR() {
    for (Pod pod : List.of(Pod.of(1, 1, 1), Pod.of(1, 2, 1), Pod.of(1, 3, 1), Pod.of(2, 4, 2))) {
      for (int r = 2; r <= 4 && r < pod.members().size(); r++) {
        Layout layout = Layout.choose(pod.members(), r, 10 * MB);
        assertThat(pod.gain(layout, layout.batches())).isGreaterThan(r);
      }
    }
  }

  @Example
  void hugePoolsFallBackToAFeasibleR() {
    long tableBytes = 1_500_000 * MB;
    assertThat(Layout.choose(Pod.of(20, 100, 30).members(), 3, tableBytes).r()).isEqualTo(3);
    assertThat(Layout.choose(Pod.of(20, 100, 30).members(), 3, 300 * MB).r()).isEqualTo(2);
    List<Member> all = Pod.of(80, 400, 120).members();
    assertThat(Layout.choose(all, 3, tableBytes).batches()).hasSize(179_700);
    assertThatIllegalStateException().isThrownBy(() -> Layout.complete(all, 4).batches());
  }

  @Example
  void widePodsTakeMirroredPairsForFourCopiesOfAnyTable() {
    for (Pod pod : List.of(Pod.of(8, 40, 12), Pod.of(20, 100, 30), Pod.of(80, 400, 120))) {
      for (long bytes : new long[] {1, 1_000 * MB, 60_000_000 * MB}) {
        Layout layout = Layout.choose(pod.members(), 4, bytes);
        assertThat(layout.family()).isEqualTo(Family.MIRRORED);
        assertThat(layout.members()).containsExactlyInAnyOrderElementsOf(pod.members());
      }
    }
  }

  @Example
  void mirroredPairsGainTwoWhetherOnePartnerMapsOrBoth() {
    List<Member> members = Pod.of(80, 400, 120).members();
    Layout layout = Layout.mirrored(Pairing.of(members, List.of()));
    Map<Integer, Double> keys = new HashMap<>();
    members.forEach(it -> keys.put(it.node(), it.capacity() / Member.totalCapacity(members)));

    assertThat(layout.batches()).hasSize(44_850);
    assertThat(layout.theoryLoad(1, keys)).isCloseTo(1, within(0.01));
    assertThat(layout.theoryLoad(2, keys)).isCloseTo(0.5, within(0.01));
    assertThat(layout.theoryLoad(4, keys)).isEqualTo(layout.theoryLoad(2, keys));
  }

  @Example
  void refusesMoreCopiesThanNodes() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Layout.choose(Pod.of(1, 1, 1).members(), 4, MB));
  }

  @Property(tries = 300)
  void noBatchIsOnOneHostWhereThereAreSeveral(
      @ForAll @Size(min = 4, max = 15) List<@IntRange(min = 1, max = 8) Integer> capacities,
      @ForAll @IntRange(min = 2, max = 4) int r,
      @ForAll @IntRange(min = 1, max = 6) int otherHosts,
      @ForAll Random random) {
    List<Member> members = Pod.withCapacities(capacities).members();
    Map<Integer, String> hosts = new HashMap<>();
    members.forEach(member -> hosts.put(member.node(), "host" + random.nextInt(otherHosts + 1)));
    hosts.putAll(Map.of(0, "host0", 1, "host1"));

    Layout layout = Layout.choose(members, r, 300 * MB, hosts);

    assertThat(layout.r()).isEqualTo(r);
    assertThat(layout.members()).containsExactlyInAnyOrderElementsOf(members);
    assertThat(layout.batches())
        .allMatch(batch -> batch.holders().stream().map(hosts::get).distinct().count() > 1);
  }
}
