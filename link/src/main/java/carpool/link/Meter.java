package carpool.link;

import java.util.concurrent.atomic.AtomicLong;

/** Counts bytes on the link as the kernel would, headers included. Thread-safe. */
public final class Meter {
  private final AtomicLong bytes = new AtomicLong();
  private final Meter[] wholes;

  /** All that it counts is also added to these. */
  public Meter(Meter... wholes) {
    this.wholes = wholes;
  }

  private final AtomicLong frameHeaderBytes = new AtomicLong();

  public void add(long wireBytes) {
    bytes.addAndGet(wireBytes);
    for (Meter whole : wholes) {
      whole.add(wireBytes);
    }
  }

  /** Of the bytes that are added, these are headers of frames and not what the frames carry. */
  public void countAsFrameHeader(long wireBytes) {
    frameHeaderBytes.addAndGet(wireBytes);
  }

  public long frameHeaderBytes() {
    return frameHeaderBytes.get();
  }

  public long bytes() {
    return bytes.get();
  }
}
