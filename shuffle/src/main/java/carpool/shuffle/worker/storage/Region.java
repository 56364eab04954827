package carpool.shuffle.worker.storage;

import carpool.shuffle.protocol.Messages;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A place for one unit or bundle, in the inbox or in a buffer, and which of its bytes are missing.
 * Thread-safe.
 */
public final class Region {
  /** A range of a region that is small enough to fetch in one call. */
  public record Gap(Region region, long offset, int length) {}

  /** One of these two is null. */
  private final Inbox inbox;

  private final PageBuffer buffer;
  private final long offset;
  private final long length;

  /** The start and end of each missing range. */
  private final TreeMap<Long, Long> gaps = new TreeMap<>();

  private boolean takesFrames = true;

  Region(Inbox inbox, long offset, long length) {
    this(inbox, null, offset, length);
  }

  public Region(PageBuffer buffer, long offset, long length) {
    this(null, buffer, offset, length);
  }

  private Region(Inbox inbox, PageBuffer buffer, long offset, long length) {
    this.buffer = buffer;
    this.inbox = inbox;
    this.offset = offset;
    this.length = length;
    forgetAll();
  }

  /** Empty if it lies in the inbox's file. */
  public Optional<PageBuffer> buffer() {
    return Optional.ofNullable(buffer);
  }

  /** What its offset is an offset in. */
  public ByteSource source(FileReader files) {
    return buffer != null ? buffer : inbox.source(files);
  }

  public long offset() {
    return offset;
  }

  public long length() {
    return length;
  }

  public synchronized List<Gap> gaps() {
    List<Gap> all = new ArrayList<>();
    gaps.forEach(
        (start, end) -> {
          for (long at = start; at < end; at += Messages.MAX_FETCH_BYTES) {
            all.add(new Gap(this, at, (int) Math.min(Messages.MAX_FETCH_BYTES, end - at)));
          }
        });
    return all;
  }

  public synchronized boolean isComplete() {
    return gaps.isEmpty();
  }

  /** How many bytes are there before the first gap. */
  public synchronized long completeBytes() {
    return gaps.isEmpty() ? length : gaps.firstKey();
  }

  public synchronized void forgetAll() {
    gaps.clear();
    gaps.put(0L, length);
  }

  /** From now on only fetches write here, so no late frame can change bytes that were hashed. */
  public synchronized void refuseFrames() {
    takesFrames = false;
  }

  /** As {@link #write}, unless frames are refused. */
  public synchronized long writeDecoded(long position, byte[] bytes, int count) throws IOException {
    return takesFrames ? write(position, bytes, count) : 0;
  }

  /** Returns how many of the bytes had been missing. */
  public synchronized long write(long position, byte[] bytes, int count) throws IOException {
    if (buffer != null) {
      buffer.write(offset + position, bytes, 0, count);
    } else {
      inbox.write(offset + position, bytes, 0, count);
    }
    long end = position + count;
    long filled = 0;
    for (Map.Entry<Long, Long> gap = gaps.lowerEntry(end);
        gap != null && gap.getValue() > position;
        gap = gaps.lowerEntry(gap.getKey())) {
      gaps.remove(gap.getKey());
      filled += Math.min(end, gap.getValue()) - Math.max(position, gap.getKey());
      if (gap.getValue() > end) {
        gaps.put(end, gap.getValue());
      }
      if (gap.getKey() < position) {
        gaps.put(gap.getKey(), position);
      }
    }
    return filled;
  }
}
