package carpool.link.udp;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.udp.SimulatedFabric.Conditions;
import carpool.link.udp.SimulatedFabric.Outcome;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Congestion control for 600 senders on a link of 100 Gbit/s with a buffer of 32 MB, in a {@link
 * SimulatedFabric}. All times are simulated. Tune with {@link FabricBench} on other seeds.
 */
class FastLinkTest {
  /** More payload than any run here has time for. */
  private static final double ENDLESS_SECONDS = 100;

  @Retention(RetentionPolicy.RUNTIME)
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {101, 102, 103})
  @interface WithEachSeed {}

  private final Conditions conditions = new Conditions();

  @WithEachSeed
  void sendersFillAQuietLink(long seed) {
    Outcome outcome = new SimulatedFabric(conditions, seed).runStage(1, 2);

    assertUsesOfWhatIsFree(0.9, outcome);
    assertThat(outcome.cost()).isLessThan(1.03);
  }

  @WithEachSeed
  void onePercentLossCostsLittleMoreThanItsRepairs(long seed) {
    conditions.lossRate = 0.01;

    Outcome outcome = new SimulatedFabric(conditions, seed).runStage(2, 4);

    assertUsesOfWhatIsFree(0.9, outcome);
    assertThat(outcome.cost()).isLessThan(1.04);
  }

  @WithEachSeed
  void fivePercentLossIsNotTakenForCongestion(long seed) {
    conditions.lossRate = 0.05;

    Outcome outcome = new SimulatedFabric(conditions, seed).runStage(0.5, 2);

    assertUsesOfWhatIsFree(0.6, outcome);
    assertThat(outcome.cost()).isLessThan(1.09);
  }

  @WithEachSeed
  void sendersUseTheGapsBetweenShortBursts(long seed) {
    assertUsesTheGaps(100, 0.8, seed);
  }

  @WithEachSeed
  void sendersUseTheGapsBetweenLongBursts(long seed) {
    assertUsesTheGaps(2000, 4, seed);
  }

  @Test
  void aFewTcpFlowsAreNotPushedOffByHundredsOfSenders() {
    conditions.tcpFlows = 10;

    Outcome outcome = new SimulatedFabric(conditions, 101).runStage(ENDLESS_SECONDS, 1.5);

    assertThat(outcome.foreignGbit()).isGreaterThan(22);
    assertThat(outcome.goodputGbit()).isGreaterThan(60);
  }

  /**
   * It runs whole periods, since a stage that has a few frames left when a burst begins would be
   * judged by the burst's length. What it takes from the bursts does not count.
   */
  private void assertUsesTheGaps(double burstMillis, double seconds, long seed) {
    conditions.foreignBurstMillis = burstMillis;

    Outcome outcome = new SimulatedFabric(conditions, seed).runStage(ENDLESS_SECONDS, seconds);

    double takenGbit = conditions.freeGbit() - outcome.foreignGbit();
    assertThat((outcome.goodputGbit() - takenGbit) / conditions.freeGbit()).isGreaterThan(0.8);
    assertThat(takenGbit / conditions.freeGbit()).isLessThan(0.2);
    assertThat(outcome.missedShare()).isLessThan(0.001);
  }

  private void assertUsesOfWhatIsFree(double share, Outcome outcome) {
    assertThat(outcome.goodputGbit() / conditions.freeGbit()).isGreaterThan(share);
    assertThat(outcome.missedShare()).isLessThan(0.0001);
  }
}
