package carpool.cli.host;

import java.time.Duration;

/** A moment on the monotonic clock. */
public record Deadline(long atNanos) {
  public static Deadline after(Duration patience) {
    return new Deadline(System.nanoTime() + patience.toNanos());
  }

  public boolean hasPassed() {
    return System.nanoTime() - atNanos > 0;
  }
}
