package carpool.node.client;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MulticastVerdictTest {
  private final MulticastVerdict verdict = new MulticastVerdict(true, 0);
  private long nowSeconds;

  /** Waits until a probe is due, records its outcome, and returns the seconds waited. */
  private long probe(boolean isAnswered) {
    long startSeconds = nowSeconds;
    while (!verdict.isProbeDue(SECONDS.toNanos(nowSeconds))) {
      nowSeconds++;
    }
    verdict.record(isAnswered, SECONDS.toNanos(nowSeconds));
    return nowSeconds - startSeconds;
  }

  @Test
  void onlyFourFailuresInARowEndMulticastThatHasWorked() {
    for (boolean isAnswered : new boolean[] {true, false, false, true, false, false, false}) {
      probe(isAnswered);
      assertThat(verdict.works()).isTrue();
    }
    probe(false);
    assertThat(verdict.works()).isFalse();
    probe(true);
    assertThat(verdict.works()).isTrue();
  }

  @Test
  void theFirstProbeDecidesBecauseAClientMakesOnlyOne() {
    probe(false);
    assertThat(verdict.works()).isFalse();
  }

  @Test
  void aFailedProbeIsRepeatedSoonAndThenLessOften() {
    probe(true);
    assertThat(Stream.generate(() -> probe(false)).limit(9))
        .containsExactly(60L, 1L, 2L, 4L, 8L, 16L, 32L, 60L, 60L);
  }
}
