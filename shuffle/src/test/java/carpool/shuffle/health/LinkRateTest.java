package carpool.shuffle.health;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.shuffle.health.LinkGauge.Reading;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LinkRateTest {
  private static final double RATE = 100e6;
  private static final long LARGE_NIGHT_BYTES = 1L << 40;

  private final List<Double> announced = new ArrayList<>();
  private final LinkRate rate = startingFrom(RATE);
  private double trueRate = RATE;
  private long nowMillis;
  private double gaugedBytes;

  @Test
  void thePoolFilesFigureNeedsNoGauge() {
    assertThat(rate.bytesPerSecond(0).join()).isEqualTo(RATE);
    assertThat(gaugedBytes).isZero();
  }

  @Test
  void withoutOneTheLinkIsGaugedOnce() {
    LinkRate unknown = startingFrom(null);

    assertThat(unknown.bytesPerSecond(0).join()).isEqualTo(RATE);
    assertThat(unknown.bytesPerSecond(LARGE_NIGHT_BYTES).join()).isEqualTo(RATE);
    assertThat(announced).containsExactly(RATE);
  }

  @Test
  void itFollowsTransfersWhenTheLinkNarrowsWidensAndNarrowsAgain() {
    transfer(60, RATE);
    trueRate = RATE / 10;
    transfer(45, trueRate);
    trueRate = RATE;
    // The stages that were planned for the narrow link cannot fill the wide one.
    transfer(45, RATE / 5);
    trueRate = RATE / 10;
    transfer(45, trueRate);

    assertThat(announced).containsExactly(RATE / 10, RATE, RATE / 10);
  }

  @Test
  void transfersThatWaitForDisksAreCheckedOnceAndChangeNothing() {
    transfer(300, RATE / 20);

    assertThat(announced).isEmpty();
    assertThat(gaugedBytes).isPositive().isLessThanOrEqualTo(2 * RATE / 20);
  }

  @Test
  void aCheckOfANightsFirstTrickleDoesNotClearTheLinkThatItThenFills() {
    trueRate = RATE / 10;
    transfer(45, trueRate / 10);
    assertThat(announced).isEmpty();

    transfer(45, trueRate);
    assertThat(announced).containsExactly(trueRate);
  }

  @Test
  void shortStagesOnALinkThatHasWidenedAddUp() {
    trueRate = 10 * RATE;
    for (int stage = 0; stage < 3; stage++) {
      transfer(6, trueRate);
      transfer(10, 0);
    }

    assertThat(announced).containsExactly(trueRate);
  }

  @Test
  void shortNightsOnALinkThatHasNarrowedAddUp() {
    trueRate = RATE / 20;
    for (int night = 0; night < 3; night++) {
      transfer(8, trueRate);
      transfer(600, 0);
    }

    assertThat(announced).containsExactly(trueRate);
  }

  @Test
  void aNightThatSeemsSmallOnlyByAWrongFigureChecksIt() {
    trueRate = RATE / 20;
    long fiveMinutesOfTheLink = (long) (300 * trueRate);

    assertThat(rate.bytesPerSecond(fiveMinutesOfTheLink).join()).isEqualTo(trueRate);
  }

  @Test
  void onALinkThatIsAsFastAsItsFigureThatCheckCostsUnderOnePercent() {
    long bytesToRead = (long) (10 * RATE);

    assertThat(rate.bytesPerSecond(bytesToRead).join()).isEqualTo(RATE);
    assertThat(gaugedBytes).isLessThan(bytesToRead / 100.0);
  }

  @Test
  void aLargeNightChecksAnOldFigureInBothDirections() {
    trueRate = RATE / 10;
    assertThat(rate.bytesPerSecond(LARGE_NIGHT_BYTES).join()).isEqualTo(RATE / 10);

    trueRate = RATE;
    nowMillis += 600_000;
    assertThat(rate.bytesPerSecond(LARGE_NIGHT_BYTES).join()).isEqualTo(RATE);
  }

  @Test
  void aFigureThatTransfersHaveJustConfirmedIsNotChecked() {
    transfer(120, RATE);
    rate.bytesPerSecond(LARGE_NIGHT_BYTES).join();

    assertThat(gaugedBytes).isZero();
  }

  private void transfer(int seconds, double bytesPerSecond) {
    for (int second = 0; second < seconds; second++) {
      nowMillis += LinkRate.OBSERVE_MILLIS;
      rate.observe(bytesPerSecond, true);
    }
  }

  private LinkRate startingFrom(Double declared) {
    return new LinkRate(declared, () -> nowMillis, this::gauge, announced::add);
  }

  private CompletableFuture<Optional<Reading>> gauge(long maxBytes) {
    gaugedBytes += Math.min(maxBytes, trueRate / 2);
    return CompletableFuture.completedFuture(
        Optional.of(new Reading(trueRate, maxBytes < trueRate / 2)));
  }
}
