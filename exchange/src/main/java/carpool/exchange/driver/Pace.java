package carpool.exchange.driver;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/** How long a stage's tasks take, from those that have finished. */
final class Pace {
  private static final int FEWEST_SAMPLES = 4;
  private static final double TOLERANCE = 3;

  private final List<Double> millis = new ArrayList<>();
  private final List<Double> millisPerByte = new ArrayList<>();

  void record(long bytes, long elapsedMillis) {
    insert(millis, elapsedMillis);
    insert(millisPerByte, elapsedMillis / (bytes + 1.0));
  }

  long totalMillis() {
    return (long) millis.stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Several times the median task's time, and more for a task that is larger than most. */
  OptionalLong allowedMillis(long bytes) {
    if (millis.size() < FEWEST_SAMPLES) {
      return OptionalLong.empty();
    }
    double expected = Math.max(median(millis), median(millisPerByte) * bytes);
    return OptionalLong.of((long) (TOLERANCE * expected));
  }

  private static void insert(List<Double> sorted, double value) {
    int at = Collections.binarySearch(sorted, value);
    sorted.add(at < 0 ? -at - 1 : at, value);
  }

  private static double median(List<Double> sorted) {
    return sorted.get(sorted.size() / 2);
  }
}
