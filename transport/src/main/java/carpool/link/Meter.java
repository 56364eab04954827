package carpool.link;

import java.util.concurrent.atomic.AtomicLong;

/** Counts bytes on the link as the kernel would, headers included. Thread-safe. */
public final class Meter {
  private final AtomicLong bytes = new AtomicLong();
  private final AtomicLong frameHeaderBytes = new AtomicLong();
  private final AtomicLong extraCopyBytes = new AtomicLong();
  private final Meter[] wholes;

  /** All that it counts is also added to these. */
  public Meter(Meter... wholes) {
    this.wholes = wholes;
  }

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

  /** Of the bytes that are added, these went to copies of a frame after its first. */
  public void countAsExtraCopy(long wireBytes) {
    extraCopyBytes.addAndGet(wireBytes);
    for (Meter whole : wholes) {
      whole.countAsExtraCopy(wireBytes);
    }
  }

  /**
   * The part of {@link #bytes} that multicast would have saved. Where frames go by unicast, each
   * receiver gets a copy, and this counts all copies but the first, with their repairs and acks.
   * Subtracting it counts each frame once.
   */
  public long extraCopyBytes() {
    return extraCopyBytes.get();
  }

  public long frameHeaderBytes() {
    return frameHeaderBytes.get();
  }

  public long bytes() {
    return bytes.get();
  }
}
