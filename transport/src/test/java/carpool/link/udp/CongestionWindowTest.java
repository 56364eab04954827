package carpool.link.udp;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CongestionWindowTest {
  private static final int FRAME_BYTES = 1500;
  private static final long TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(70);

  private final CongestionWindow window = new CongestionWindow(FRAME_BYTES, () -> 14, 0);
  private long nowNanos;

  @Test
  void aSenderOutgrowsItsFirstShareEvenIfItsRoundTripsStayLong() {
    int most = 0;
    for (int round = 0; round < 500; round++) {
      most = Math.max(most, framesOfOneRound());
    }
    long firstShareBytes = new QueueShare(FRAME_BYTES, () -> 14).limitBytes();
    assertThat((long) most * FRAME_BYTES).isGreaterThan(2 * firstShareBytes);
  }

  private int framesOfOneRound() {
    int frames = 0;
    long sentNanos = nowNanos;
    for (; window.hasRoom(sentNanos); frames++) {
      window.onSent(FRAME_BYTES, sentNanos);
    }
    nowNanos += TRIP_NANOS;
    for (int frame = 0; frame < frames; frame++) {
      window.onRoundTrip(TRIP_NANOS);
      window.onAcked(FRAME_BYTES, sentNanos, nowNanos);
    }
    return frames;
  }
}
