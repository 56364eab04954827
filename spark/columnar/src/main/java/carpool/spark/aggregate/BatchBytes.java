package carpool.spark.aggregate;

import java.util.Arrays;

/** The strings and nested values of one batch of rows. The next batch overwrites them. */
public final class BatchBytes extends ByteStore {
  /** A batch ends early once its values take so many words. */
  private static final int FULL_WORDS = 32 << 10;

  private long[] words = new long[256];
  private int size;

  /** Copies a value, and returns its handle. */
  public int add(Object base, long offset, int length) {
    int start = size;
    size = Math.addExact(size, wordsFor(length));
    if (size > words.length) {
      words = Arrays.copyOf(words, size + Math.min(size, FULL_WORDS));
    }
    copy(base, offset, length, words, start);
    return start;
  }

  boolean isFull() {
    return size >= FULL_WORDS;
  }

  void clear() {
    size = 0;
  }

  @Override
  long[] array(int handle) {
    return words;
  }

  @Override
  int start(int handle) {
    return handle;
  }
}
