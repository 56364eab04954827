package carpool.shuffle.health;

import java.util.ArrayDeque;
import java.util.Deque;

/** How fast a count of bytes has grown in the last two seconds. */
final class RecentRate {
  private static final long WINDOW_MILLIS = 2_000;

  private record Sample(long atMillis, long totalBytes) {}

  private final Deque<Sample> inWindow = new ArrayDeque<>();

  /** The newest sample before the window. A busy node's samples may be further apart than that. */
  private Sample start;

  void record(long nowMillis, long totalBytes) {
    Sample sample = new Sample(nowMillis, totalBytes);
    inWindow.add(sample);
    start = start == null ? sample : start;
    while (inWindow.element().atMillis <= nowMillis - WINDOW_MILLIS) {
      start = inWindow.remove();
    }
  }

  /** It is 0 before the second sample, and just after the count has started again. */
  double bytesPerSecond() {
    Sample last = inWindow.peekLast();
    return last == null || last.atMillis == start.atMillis
        ? 0
        : Math.max(0, last.totalBytes - start.totalBytes)
            * 1000.0
            / (last.atMillis - start.atMillis);
  }
}
