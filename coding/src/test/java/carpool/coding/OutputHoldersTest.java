package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutputHoldersTest {
  private static final long PART_BYTES = 1_000_000;

  private final List<Member> members = Pod.DEFAULT.members();
  private final Map<Integer, Double> shares = Pod.DEFAULT.shares();

  @Test
  void pairsThatMeetInANodeShareItsFramesAndOthersDoNot() {
    Map<Integer, Double> even = Map.of(0, 0.25, 1, 0.25, 2, 0.25, 3, 0.25);
    assertThat(pairs(new int[] {0, 2}, new int[] {1, 3}).load(even)).isEqualTo(PART_BYTES);
    assertThat(pairs(new int[] {0, 0}, new int[] {1, 2}).load(even)).isEqualTo(PART_BYTES * 3 / 4);
  }

  @Test
  void onePartForEachCoreCodesWellOnlyIfTheTwinsAreChosenForIt() {
    int[] owners = Ownership.deal(34, members, shares.keySet());
    double uncoded = Layout.complete(members, 2).theoryLoad(1, shares) * owners.length * PART_BYTES;
    long chosen =
        pairs(owners, OutputHolders.twins(owners, members, (one, other) -> true)).load(shares);
    long usual = pairs(owners, Ownership.twins(owners, members, (one, other) -> true)).load(shares);
    assertThat(uncoded / chosen).isGreaterThan(1.9);
    assertThat(uncoded / usual).isLessThan(1.4);
  }

  @Test
  void manyPartsComeCloseToTheCompleteCode() {
    int[] owners = Ownership.deal(34 * 16, members, shares.keySet());
    long load =
        pairs(owners, OutputHolders.twins(owners, members, (one, other) -> true)).load(shares);
    assertThat((double) load / owners.length / PART_BYTES)
        .isCloseTo(Layout.complete(members, 2).theoryLoad(2, shares), withinPercentage(5));
  }

  @Test
  void twinsObeyTheRule() {
    assertThat(OutputHolders.twins(new int[] {0, 1}, members, (owner, twin) -> twin == 1))
        .containsExactly(1, Ownership.NONE);
  }

  private static OutputHolders pairs(int[] owners, int[] twins) {
    OutputHolders pairs = new OutputHolders();
    for (int part = 0; part < owners.length; part++) {
      pairs.add(owners[part], twins[part], PART_BYTES);
    }
    return pairs;
  }
}
