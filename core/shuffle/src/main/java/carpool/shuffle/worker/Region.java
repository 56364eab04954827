package carpool.shuffle.worker;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** A place in the inbox for one bundle, and which of its bytes have yet to arrive. */
final class Region {
  private final Inbox inbox;
  private final long offset;
  private final long length;
  private final TreeMap<Long, Long> gaps = new TreeMap<>();
  private boolean takesFrames = true;

  Region(Inbox inbox, long offset, long length) {
    this.inbox = inbox;
    this.offset = offset;
    this.length = length;
    forgetAll();
  }

  /** The senders are done, but frames may still be queued here. Waits while gaps are closing. */
  static CompletableFuture<Void> lastFrames(Collection<Region> offered, Executor shortlyAfter) {
    return lastFrames(offered, shortlyAfter, Long.MAX_VALUE);
  }

  private static CompletableFuture<Void> lastFrames(
      Collection<Region> offered, Executor shortlyAfter, long missingBefore) {
    long missing = offered.stream().mapToLong(Region::missingBytes).sum();
    if (missing == 0 || missing == missingBefore) {
      return CompletableFuture.completedFuture(null);
    }
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(ignored -> lastFrames(offered, shortlyAfter, missing), shortlyAfter);
  }

  Path file() {
    return inbox.file();
  }

  long offset() {
    return offset;
  }

  long length() {
    return length;
  }

  /** Each gap's start and end. */
  synchronized SortedMap<Long, Long> gaps() {
    return new TreeMap<>(gaps);
  }

  synchronized long missingBytes() {
    return gaps.entrySet().stream().mapToLong(gap -> gap.getValue() - gap.getKey()).sum();
  }

  synchronized void forgetAll() {
    gaps.clear();
    gaps.put(0L, length);
  }

  /** From now on only pulls write here, so no late frame can change bytes that were verified. */
  synchronized void refuseFrames() {
    takesFrames = false;
  }

  synchronized void writeDecoded(long position, byte[] bytes, int from, int count)
      throws IOException {
    if (takesFrames) {
      write(position, bytes, from, count);
    }
  }

  synchronized void write(long position, byte[] bytes, int from, int count) throws IOException {
    inbox.write(offset + position, bytes, from, count);
    long end = position + count;
    for (Map.Entry<Long, Long> gap = gaps.lowerEntry(end);
        gap != null && gap.getValue() > position;
        gap = gaps.lowerEntry(gap.getKey())) {
      gaps.remove(gap.getKey());
      if (gap.getValue() > end) {
        gaps.put(end, gap.getValue());
      }
      if (gap.getKey() < position) {
        gaps.put(gap.getKey(), position);
      }
    }
  }
}
