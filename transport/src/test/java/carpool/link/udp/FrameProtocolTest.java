package carpool.link.udp;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.PoolSecret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Congestion control and repair in a {@link SimulatedPod}. All times are simulated. */
class FrameProtocolTest {
  private static PoolSecret secret;

  @BeforeAll
  static void createSecret(@TempDir Path dir) throws IOException {
    secret = PoolSecret.create(dir);
  }

  @ParameterizedTest(name = "{2} senders at {0} Mbit/s, MTU {1}")
  @CsvSource({"100, 9000, 15, 12", "100, 1500, 15, 6", "1000, 9000, 15, 3", "100, 9000, 1, 6"})
  void sendersFillTheLinkWithFewRepairs(int mbit, int mtu, int senders, double seconds) {
    SimulatedPod pod = new SimulatedPod(secret, mbit, mtu);
    pod.offerLoad(senders, seconds);

    double tookSeconds = pod.run();

    assertThat(seconds / tookSeconds).as("payload's share of the link").isGreaterThan(0.9);
    assertThat(pod.repairsPerFrame()).isLessThan(0.03);
    assertThat(pod.nodes).allMatch(node -> node.missed() == 0);
  }

  @Test
  void onePercentLossCostsLittleMoreThanItsRepairs() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.lossRate = 0.01;
    pod.offerLoad(15, 10);

    assertThat(10 / pod.run()).isGreaterThan(0.9);
    assertThat(pod.repairsPerFrame()).isGreaterThan(0.005);
    assertThat(pod.costPerPayloadByte()).isLessThan(1.05);
  }

  @Test
  void fivePercentLossIsRepaired() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.lossRate = 0.05;
    pod.offerLoad(15, 6);

    assertThat(6 / pod.run()).isGreaterThan(0.5);
    assertThat(pod.repairsPerFrame()).isBetween(0.04, 0.12);
    assertThat(pod.nodes).allMatch(node -> node.missed() <= 1);
  }

  @Test
  void nodesThatWaitForProcessorsTwoThirdsOfTheTimeStillFillTheLink() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.meanStallMillis = 20;
    pod.offerLoad(15, 8);

    assertThat(8 / pod.run()).isGreaterThan(0.9);
    assertThat(pod.repairsPerFrame()).isLessThan(0.03);
  }

  @Test
  void framesAreNotRepeatedForAckersThatStallForLongerThanTheTimeout() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.meanStallMillis = 200;
    pod.offerLoad(15, 2);

    pod.run();

    assertThat(pod.costPerPayloadByte()).isLessThan(1.04);
  }

  @Test
  void aDeadReceiverHoldsNobodyBack() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.nodes.get(14).alive = false;
    pod.offerLoad(14, 10);

    assertThat(10 / pod.run()).isGreaterThan(0.9);
    assertThat(pod.repairsPerFrame()).isLessThan(0.04);
    assertThat(pod.nodes.subList(0, 14)).allMatch(node -> node.missed() == 0);
  }

  @Test
  void sendersWaitForReceiversThatAreAllBusy() {
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000);
    pod.nodes.forEach(node -> node.handledBytesPerSecond = 30e6);
    pod.send(0, List.of(1, 2, 3), 10_000);

    double tookSeconds = pod.run();

    assertThat(tookSeconds).isBetween(2.0, 3.5);
    assertThat(pod.nodes).allMatch(node -> node.missed() == 0);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,1", "3,3"})
  void sendersWaitForReceiversWhoseDisksAreFarSlowerThanTheLink(int slowReceivers, int senders) {
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000);
    List<Integer> receivers = slowReceivers == 1 ? List.of(1) : List.of(1, 2, 3);
    pod.nodes.subList(1, 1 + slowReceivers).forEach(node -> node.handledBytesPerSecond = 3e6);
    for (int sender = 4; sender < 4 + senders; sender++) {
      pod.send(sender, receivers, 7_500 / senders);
    }

    double tookSeconds = pod.run();

    assertThat(pod.nodes).allMatch(node -> node.missed() == 0);
    assertThat(pod.costPerPayloadByte()).isLessThan(1.05);
    assertThat(tookSeconds).isLessThan(7_500 * 9000 / 3e6);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,20000", "2,1", "2,20000"})
  void receiversWhoseDisksHaveAllButStoppedDoNotHoldUpTheSender(int stuck, double bytesPerSecond) {
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000);
    pod.nodes.subList(1, 1 + stuck).forEach(node -> node.handledBytesPerSecond = bytesPerSecond);
    pod.send(0, stuck == 1 ? List.of(1) : List.of(1, 2, 3), 10_000);
    pod.send(0, List.of(4), 1_000);

    assertThat(pod.run()).isLessThan(40);
    assertThat(pod.nodes.subList(3, 5)).allMatch(node -> node.missed() == 0);
  }

  @Test
  void aFarSlowerReceiverMissesFramesInsteadOfSettingThePace() {
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000);
    pod.nodes.get(3).handledBytesPerSecond = 1e6;
    pod.send(0, List.of(1, 2, 3), 10_000);

    assertThat(pod.run()).isLessThan(3);
    assertThat(pod.nodes.get(3).missed()).isPositive();
    assertThat(pod.nodes.subList(0, 3)).allMatch(node -> node.missed() == 0);
  }

  @Test
  void framesForAGoneReceiverAreGivenUpUnsentUntilItReturns() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    SimulatedPod.Node receiver = pod.nodes.get(1);
    receiver.alive = false;
    pod.send(0, List.of(1), 1000);

    assertThat(pod.run()).isLessThan(5);
    assertThat(pod.costPerPayloadByte()).isLessThan(0.05);

    receiver.alive = true;
    pod.idle(3);
    pod.send(0, List.of(1), 1000);
    pod.run();
    assertThat(receiver.heard.cardinality()).isEqualTo(1000);
  }

  @ParameterizedTest(name = "{0} nodes that stall for {2} ms")
  @CsvSource({"60, 8900, 0, 15", "150, 6500, 20, 10"})
  void aWidePodFillsTheLinkWithFewAcksAndRepairs(
      int nodes, int frameBytes, int stallMillis, double seconds) {
    SimulatedPod pod = new SimulatedPod(secret, 200, 9000, nodes);
    pod.meanStallMillis = stallMillis;
    pod.offerMirroredLoad(frameBytes, seconds);

    pod.idle(3);
    pod.startCountingOverhead();
    double tookSeconds = 3 + pod.run();

    assertThat(pod.payloadSeconds() / tookSeconds).isGreaterThan(0.9);
    assertThat(pod.overhead()).as("once the senders have found their pace").isLessThan(0.02);
    assertThat(pod.missed()).isZero();
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {6, 10, 16})
  void anAckerThatStallsIsNotTakenForASlowLink(int seed) {
    SimulatedPod pod = new SimulatedPod(secret, 200, 9000, 150, seed);
    pod.meanStallMillis = 20;
    pod.offerMirroredLoad(6500, 10);

    assertThat(pod.payloadSeconds() / pod.run()).isGreaterThan(0.9);
  }

  @ParameterizedTest(name = "{0} nodes at {1} Mbit/s")
  @CsvSource({"16, 5", "24, 10", "40, 5", "40, 10", "60, 10", "150, 30", "150, 100"})
  void aShortRoundOnALinkThatHasBecomeSlowRepeatsFewFrames(int nodes, int mbit) {
    double megabits = nodes * 0.72;
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000, nodes);
    pod.meanStallMillis = 5;
    pod.offerMirroredLoad(8000, megabits / 1000);
    pod.run();
    assertThat(pod.costPerPayloadByte()).isLessThan(1.15);
    long bytesWhenFast = pod.meter.bytes();
    pod.idle(2);

    pod.setRate(mbit);
    pod.offerMirroredLoad(8000, megabits / mbit);
    pod.run();

    assertThat((double) (pod.meter.bytes() - bytesWhenFast) / bytesWhenFast).isLessThan(1.3);
    assertThat(pod.missed()).isZero();
  }

  @ParameterizedTest(name = "{0} nodes at {1} Mbit/s")
  @CsvSource({"16, 5", "40, 10", "150, 100"})
  void aRoundThatFollowsAFastOneAtOnceRepeatsFewFramesToo(int nodes, int mbit) {
    double megabits = nodes * 0.72;
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000, nodes);
    pod.meanStallMillis = 5;
    pod.offerMirroredLoad(8000, megabits / 1000);
    pod.run();
    long bytesWhenFast = pod.meter.bytes();
    pod.idle(0.05);

    pod.setRate(mbit);
    pod.offerMirroredLoad(8000, megabits / mbit);
    pod.run();

    assertThat((double) (pod.meter.bytes() - bytesWhenFast) / bytesWhenFast).isLessThan(1.3);
    assertThat(pod.missed()).isZero();
  }

  @Test
  void sendersOutgrowTheirShareOfAQueueThatOthersKeepLong() {
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000);
    pod.delayMillis = 40;
    pod.offerLoad(15, 0.5);

    assertThat(pod.run()).as("their first shares would need over 20 s").isLessThan(10);
    assertThat(pod.missed()).isZero();
  }

  @Test
  void framesThatAreReadOutOfOrderAreNotRepeated() {
    SimulatedPod pod = new SimulatedPod(secret, 10_000, 9000);
    pod.nodes.subList(1, 3).forEach(node -> node.readsInAnyOrder = true);
    pod.meanStallMillis = 5;
    pod.send(0, List.of(1, 2), 5000);

    pod.run();

    assertThat(pod.repairsPerFrame()).isZero();
  }

  @ParameterizedTest(name = "{0} nodes")
  @CsvSource({"16", "150"})
  void queuedFramesGoByUnicastWhileMulticastIsDown(int nodes) {
    SimulatedPod pod = new SimulatedPod(secret, 200, 9000, nodes);
    pod.offerMirroredLoad(6500, 4);
    pod.idle(2);
    pod.nodes.forEach(node -> node.hearsMulticast = false);

    double tookSeconds = pod.run();

    assertThat(tookSeconds).as("half of the frames, four times").isLessThan(2 * 4 + 3);
    assertThat(pod.missed()).isLessThan(2 * nodes);
    assertThat(pod.costPerPayloadByte()).isBetween(2.4, 3.1);
    assertThat(pod.costCountingEachFrameOnce()).isBetween(1.0, 1.5);
  }

  @Test
  void framesGoByMulticastAgainOnceItReturns() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.nodes.forEach(node -> node.hearsMulticast = false);
    pod.offerLoad(15, 0.5);
    pod.run();
    long extraBytesWhileDown = pod.meter.extraCopyBytes();

    pod.nodes.forEach(node -> node.hearsMulticast = true);
    pod.idle(1);
    pod.offerLoad(15, 6);

    assertThat(pod.run()).isLessThan(6.5);
    assertThat(pod.meter.extraCopyBytes() - extraBytesWhileDown).isLessThan(5_000_000);
    assertThat(pod.missed()).isZero();
  }

  @Test
  void onlyTheReceiverThatHearsNoMulticastGetsCopies() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.nodes.get(3).hearsMulticast = false;
    pod.send(0, List.of(1, 2, 3, 4), 3000);

    pod.run();

    assertThat(pod.costPerPayloadByte()).isBetween(1.9, 2.3);
    assertThat(pod.nodes.get(3).missed()).isLessThan(300);
  }

  @Test
  void oneReceiverThatMissesMulticastsDoesNotSendAShortRoundByUnicast() {
    SimulatedPod pod = new SimulatedPod(secret, 1000, 9000, 40);
    pod.nodes.get(0).hearsMulticast = false;
    for (int sender = 1; sender < 40; sender++) {
      pod.send(sender, List.of(0), 1);
    }
    pod.run();
    pod.nodes.get(0).hearsMulticast = true;
    long bytesBefore = pod.meter.bytes();

    pod.offerMirroredLoad(8000, 0.032);
    pod.run();

    assertThat((pod.meter.bytes() - bytesBefore) / 4e6).isLessThan(1.2);
  }

  @Test
  void lossAloneIsNotTakenForTheEndOfMulticast() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    pod.lossRate = 0.05;
    pod.offerLoad(15, 4);

    pod.run();

    assertThat(pod.meter.extraCopyBytes()).isZero();
  }

  @Test
  void aCancelledTransmissionStops() {
    SimulatedPod pod = new SimulatedPod(secret, 100, 9000);
    CompletableFuture<Void> result = pod.send(0, List.of(1, 2), 1000);
    pod.idle(0.2);
    long sentBytes = pod.meter.bytes();

    result.cancel(false);
    pod.idle(1);

    assertThat(sentBytes).isPositive();
    assertThat(pod.meter.bytes() - sentBytes).as("only acks").isLessThan(9000);
  }
}
