package carpool.spark.sort;

import java.util.Arrays;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;

/**
 * Copies of rows, by arrival number. The pages are ordinary arrays that are never reused, so a row
 * that someone still points at outlives a spill.
 */
final class RowPages {
  private static final int MIN_PAGE_BYTES = 16 << 10;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Each row follows its length, which takes a word to keep the row aligned. */
  private static final int HEADER_BYTES = Long.BYTES;

  private byte[][] pages = new byte[8][];
  private int pageCount;
  private byte[] page = new byte[0];
  private int pageUsed;
  private long pageBytes;

  /** Page number and offset. */
  private long[] addresses = new long[256];

  private int size;

  void add(UnsafeRow row) {
    int length = row.getSizeInBytes();
    if (HEADER_BYTES + length > page.length - pageUsed) {
      addPage(HEADER_BYTES + length);
    }
    if (size == addresses.length) {
      addresses = Arrays.copyOf(addresses, 2 * size);
    }
    addresses[size++] = (long) (pageCount - 1) << 32 | pageUsed;
    long offset = Platform.BYTE_ARRAY_OFFSET + (long) pageUsed;
    Platform.putInt(page, offset, length);
    row.writeToMemory(page, offset + HEADER_BYTES);
    pageUsed += HEADER_BYTES + length;
  }

  private void addPage(int neededBytes) {
    int usualBytes = (int) Math.min(MAX_PAGE_BYTES, Math.max(MIN_PAGE_BYTES, pageBytes));
    page = new byte[Math.max(neededBytes, usualBytes)];
    pageUsed = 0;
    pageBytes += page.length;
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount++] = page;
  }

  int size() {
    return size;
  }

  long bytes() {
    return pageBytes + (long) addresses.length * Long.BYTES;
  }

  void point(UnsafeRow target, int row) {
    pointAt(target, addresses[row]);
  }

  private void pointAt(UnsafeRow target, long address) {
    target.pointTo(pageAt(address), offsetAt(address) + HEADER_BYTES, lengthAt(address));
  }

  private byte[] pageAt(long address) {
    return pages[(int) (address >>> 32)];
  }

  private static long offsetAt(long address) {
    return Platform.BYTE_ARRAY_OFFSET + (long) (int) address;
  }

  private int lengthAt(long address) {
    return Platform.getInt(pageAt(address), offsetAt(address));
  }

  /** The rows with these numbers, in this order. It takes over the array. */
  Run inOrder(long[] rows) {
    for (int i = 0; i < rows.length; i++) {
      rows[i] = addresses[(int) rows[i]];
    }
    return new Gather(rows);
  }

  /**
   * Every row is a cache miss, and waiting for them one by one costs more than the sort. So rows
   * are touched ahead in tight loops, where the processor waits for many at once.
   */
  private final class Gather implements Run {
    private static final int BATCH_ROWS = 128;
    private static final int CACHE_LINE_BYTES = 64;

    private final long[] ordered;

    /** Stored so that the compiler keeps the loads. */
    private final int[] touched = new int[BATCH_ROWS];

    private int position;

    Gather(long[] ordered) {
      this.ordered = ordered;
    }

    @Override
    public boolean next(UnsafeRow row) {
      if (position == ordered.length) {
        return false;
      }
      if (position % BATCH_ROWS == 0) {
        touch(Math.min(BATCH_ROWS, ordered.length - position));
      }
      pointAt(row, ordered[position++]);
      return true;
    }

    private void touch(int count) {
      for (int i = 0; i < count; i++) {
        touched[i] = lengthAt(ordered[position + i]);
      }
      for (int i = 0; i < count; i++) {
        long address = ordered[position + i];
        byte[] bytes = pageAt(address);
        int last = (int) address + HEADER_BYTES + touched[i] - 1;
        // The last line, and the second: rows of up to three lines are then all in the cache.
        touched[i] = bytes[last] + bytes[Math.min(last, (int) address + CACHE_LINE_BYTES)];
      }
    }
  }
}
