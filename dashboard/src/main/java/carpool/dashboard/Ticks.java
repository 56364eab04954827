package carpool.dashboard;

import carpool.link.MalformedException;
import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.stream.IntStream;

/** Evenly spaced moments, at which link use is read. */
public record Ticks(long firstMillis, long stepMillis, int count) {
  /** About one for every four pixels of the chart. */
  static final int MOST = 256;

  static final Ticks NONE = new Ticks(0, 1, 0);

  private static final long MIN_STEP_MILLIS = 1_000;

  /** None is later than the end. As the end moves on the step doubles, so old ticks stay ticks. */
  static Ticks between(long startMillis, long endMillis) {
    long spanMillis = Math.max(0, endMillis - startMillis);
    long stepMillis = MIN_STEP_MILLIS;
    while (spanMillis / stepMillis >= MOST) {
      stepMillis *= 2;
    }
    return new Ticks(startMillis, stepMillis, (int) (spanMillis / stepMillis) + 1);
  }

  long millis(int tick) {
    return firstMillis + tick * stepMillis;
  }

  Ticks after(long millis) {
    int known = (int) IntStream.range(0, count).filter(tick -> millis(tick) <= millis).count();
    return new Ticks(millis(known), stepMillis, count - known);
  }

  void write(WireWriter out) {
    out.varint(firstMillis).varint(stepMillis).varint(count);
  }

  static Ticks read(WireReader in) {
    Ticks ticks = new Ticks(in.varint(), in.varint(), in.varint32());
    if (ticks.count > MOST) {
      throw new MalformedException("too many ticks");
    }
    return ticks;
  }
}
