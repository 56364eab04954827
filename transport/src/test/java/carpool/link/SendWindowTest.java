package carpool.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Connections that always have more to send, through one port whose queue never overflows. */
class SendWindowTest {
  private static final int SEGMENT_BYTES = 8 << 10;

  /** A TCP that never leaves slow start, since it never loses a packet. */
  private static final class Flow {
    final SendWindow window = new SendWindow();
    long unsentBytes;
    long inFlightBytes;
    long congestionWindowBytes = 10 * SEGMENT_BYTES;
    double roundTripMillis;
  }

  private record Segment(Flow flow, long sentAtMillis, double ackedAtMillis) {}

  private final Queue<Segment> segments = new ArrayDeque<>();
  private long nowMillis;
  private double portFreeAtMillis;
  private double longestQueueMillis;
  private long deliveredBytes;

  @Test
  void aNarrowPortStaysFullAndItsQueueShort() {
    run(flows(4, 1), 625, 1, 60_000);

    assertThat(longestQueueMillis).isLessThan(2_000);
    assertThat(deliveredBytes).isGreaterThan(625L * 59_000);
  }

  @Test
  void aDistantPeerGetsTheWholeRate() {
    List<Flow> one = flows(1, 400);
    run(one, 12_500, 400, 10_000);
    deliveredBytes = 0;
    run(one, 12_500, 400, 30_000);

    assertThat(deliveredBytes).isGreaterThan(12_500L * 27_000);
  }

  @Test
  void aWindowOpensAgainOnceTheQueueIsGone() {
    List<Flow> one = flows(1, 20);
    run(one, 100, 20, 60_000);
    run(one, 125_000, 20, 5_000);
    deliveredBytes = 0;
    run(one, 125_000, 20, 1_000);

    assertThat(deliveredBytes).isGreaterThan(125_000L * 950);
  }

  private static List<Flow> flows(int count, int pathMillis) {
    List<Flow> flows = Stream.generate(Flow::new).limit(count).toList();
    flows.forEach(flow -> flow.roundTripMillis = pathMillis);
    return flows;
  }

  private void run(List<Flow> flows, double bytesPerMilli, int pathMillis, long millis) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      while (!segments.isEmpty() && segments.element().ackedAtMillis <= nowMillis) {
        Segment acked = segments.remove();
        Flow flow = acked.flow;
        flow.inFlightBytes -= SEGMENT_BYTES;
        flow.congestionWindowBytes += SEGMENT_BYTES;
        flow.roundTripMillis += (nowMillis - acked.sentAtMillis - flow.roundTripMillis) / 8;
        deliveredBytes += SEGMENT_BYTES;
      }
      for (Flow flow : flows) {
        while (flow.inFlightBytes < flow.congestionWindowBytes && hasBytes(flow)) {
          flow.unsentBytes -= SEGMENT_BYTES;
          flow.inFlightBytes += SEGMENT_BYTES;
          portFreeAtMillis = Math.max(portFreeAtMillis, nowMillis) + SEGMENT_BYTES / bytesPerMilli;
          segments.add(new Segment(flow, nowMillis, portFreeAtMillis + pathMillis));
        }
      }
      longestQueueMillis = Math.max(longestQueueMillis, portFreeAtMillis - nowMillis);
    }
  }

  private static boolean hasBytes(Flow flow) {
    if (flow.unsentBytes == 0
        && flow.window.admitsSlice(flow.inFlightBytes, (long) (1000 * flow.roundTripMillis))) {
      flow.unsentBytes = Message.SLICE_BYTES;
    }
    return flow.unsentBytes > 0;
  }
}
