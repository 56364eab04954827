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
    long address = addresses[row];
    byte[] holder = pages[(int) (address >>> 32)];
    long offset = Platform.BYTE_ARRAY_OFFSET + (long) (int) address;
    target.pointTo(holder, offset + HEADER_BYTES, Platform.getInt(holder, offset));
  }

  /** The rows with these numbers, in this order. */
  Run inOrder(long[] rows) {
    return new Run() {
      private int position;

      @Override
      public boolean next(UnsafeRow row) {
        if (position == rows.length) {
          return false;
        }
        point(row, (int) rows[position++]);
        return true;
      }
    };
  }
}
