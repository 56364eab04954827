package carpool.link;

import java.util.concurrent.atomic.AtomicLong;

/** Counts bytes on the link as the kernel would, headers included. Thread-safe. */
public final class Meter {
  private final AtomicLong bytes = new AtomicLong();

  public void add(long wireBytes) {
    bytes.addAndGet(wireBytes);
  }

  public long bytes() {
    return bytes.get();
  }
}
