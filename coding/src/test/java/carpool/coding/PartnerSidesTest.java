package carpool.coding;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PartnerSidesTest {
  private final PartnerSides sides = new PartnerSides();

  @Test
  void smallStagesGoToTheOtherSideUntilTheyOutweighALargeOne() {
    sides.add(1, 100);
    sides.add(0, 60);
    assertThat(sides.lighter(1)).isEqualTo(0);

    sides.add(0, 60);
    assertThat(sides.lighter(0)).isEqualTo(1);
  }

  @Test
  void aStageThatHasEndedCountsNoMore() {
    sides.add(1, 100).run();

    assertThat(sides.lighter(0)).isEqualTo(0);
    assertThat(sides.lighter(1)).isEqualTo(1);
  }
}
