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
      most = Math.max(most, framesOfOneRound(TRIP_NANOS));
    }
    long firstShareBytes = new QueueShare(FRAME_BYTES, () -> 14).limitBytes();
    assertThat((long) most * FRAME_BYTES).isGreaterThan(2 * firstShareBytes);
  }

  @Test
  void aQueueThatNeverOverflowsIsKeptShortAndBusy() {
    double nanosPerFrame = FRAME_BYTES * 1e9 / 625_000;
    int frames = 1;
    for (int round = 0; round < 1_000; round++) {
      frames = framesOfOneRound((long) (frames * nanosPerFrame));
      assertThat(frames * nanosPerFrame).isLessThan(0.5e9);
    }
    assertThat(frames * nanosPerFrame).isGreaterThan(0.1e9);
  }

  private int framesOfOneRound(long tripNanos) {
    int frames = 0;
    long sentNanos = nowNanos;
    for (; window.hasRoom(sentNanos); frames++) {
      window.onSent(FRAME_BYTES, sentNanos);
    }
    nowNanos += tripNanos;
    for (int frame = 0; frame < frames; frame++) {
      window.onRoundTrip(tripNanos);
      window.onAcked(FRAME_BYTES, sentNanos, nowNanos);
    }
    return frames;
  }
}
