package carpool.shuffle.worker.storage;

import carpool.link.Digest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * A bounded stretch of memory, which may be larger than an array can be. Its pages are handed on to
 * the next buffer, because gigabytes of garbage would cause long collections. Thread-safe.
 */
public final class PageBuffer implements ByteSource {
  private static final int MAX_PAGE_BYTES = 256 << 10;

  private interface PageAction {
    void run(byte[] page, int from, int done, int count);
  }

  private final long capacity;
  private final int pageBytes;

  /** Null once it is released. */
  private List<byte[]> pages;

  private long end;

  public PageBuffer(long capacity) {
    this(capacity, new ArrayList<>());
  }

  /**
   * @param pages what a buffer of the same capacity has released
   */
  public PageBuffer(long capacity, List<byte[]> pages) {
    this.capacity = capacity;
    this.pageBytes = (int) Math.min(MAX_PAGE_BYTES, capacity / 16 + 1);
    this.pages = pages;
  }

  /** The position of this many unused bytes, if there is room for them. They hold anything. */
  public synchronized OptionalLong allocate(long length) {
    if (pages == null || length > capacity - end) {
      return OptionalLong.empty();
    }
    end += length;
    while ((long) pages.size() * pageBytes < end) {
      pages.add(new byte[pageBytes]);
    }
    return OptionalLong.of(end - length);
  }

  public void write(long position, byte[] bytes, int offset, int length) throws IOException {
    visit(
        position,
        length,
        (page, from, done, count) -> System.arraycopy(bytes, offset + done, page, from, count));
  }

  @Override
  public void read(long position, byte[] target, int offset, int length) throws IOException {
    visit(
        position,
        length,
        (page, from, done, count) -> System.arraycopy(page, from, target, offset + done, count));
  }

  @Override
  public Digest digest(long position, long length) throws IOException {
    Digest.Hasher hasher = Digest.hasher();
    for (long at = 0; at < length; at += MAX_PAGE_BYTES) {
      int step = (int) Math.min(MAX_PAGE_BYTES, length - at);
      visit(position + at, step, (page, from, done, count) -> hasher.put(page, from, count));
    }
    return hasher.finish();
  }

  private synchronized void visit(long position, int length, PageAction action) throws IOException {
    if (pages == null) {
      throw new IOException("the buffer has been released");
    }
    for (int done = 0; done < length; ) {
      int from = (int) ((position + done) % pageBytes);
      int count = Math.min(length - done, pageBytes - from);
      action.run(pages.get((int) ((position + done) / pageBytes)), from, done, count);
      done += count;
    }
  }

  public synchronized boolean isReleased() {
    return pages == null;
  }

  /** Gives up the pages. From now on every read and write fails. Call it only once. */
  public synchronized List<byte[]> release() {
    List<byte[]> released = pages;
    pages = null;
    return released;
  }
}
