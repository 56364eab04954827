package carpool.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScrubberTest {
  private static final long BYTES = 16 << 20;

  @Test
  void aFastDiskIsScrubbedAtFullPaceForTheFirstGibibyte() {
    assertThat(Scrubber.restMillis(BYTES, 10, BYTES, true)).isEqualTo(1_000);
    assertThat(Scrubber.restMillis(BYTES, 10, 2L << 30, true)).isEqualTo(8_000);
  }

  @Test
  void aSlowDiskIsLeftToTheJobsButIsStillScrubbed() {
    assertThat(Scrubber.restMillis(BYTES, 200, BYTES, true)).isEqualTo(4_000);
    assertThat(Scrubber.restMillis(BYTES, 60_000, BYTES, true)).isEqualTo(8_000);
  }

  @Test
  void withoutJobsAnyDiskIsScrubbedAtFullPace() {
    assertThat(Scrubber.restMillis(BYTES, 200, 2L << 30, false)).isEqualTo(1_000);
  }
}
