package carpool.shuffle.protocol;

import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * A map output's piece sizes, by partition. The driver has one for every input of a stage, so each
 * size takes only the bits by which the sizes differ. Immutable.
 */
public final class PieceSizes {
  private final int count;

  /** One less than the smallest size but zero, so that no other size is stored as zero. */
  private final long base;

  private final int width;
  private final int filled;
  private final long[] words;

  /** None of the sizes is negative. */
  public PieceSizes(long[] sizes) {
    count = sizes.length;
    base = Arrays.stream(sizes).filter(size -> size > 0).min().orElse(1) - 1;
    width = Long.SIZE - Long.numberOfLeadingZeros(Arrays.stream(sizes).max().orElse(0) - base);
    filled = (int) Arrays.stream(sizes).filter(size -> size > 0).count();
    words = Bits.words((long) count * width);
    for (int partition = 0; partition < count; partition++) {
      if (sizes[partition] > 0) {
        Bits.put(words, (long) partition * width, width, sizes[partition] - base);
      }
    }
  }

  public int count() {
    return count;
  }

  public long get(int partition) {
    long stored = Bits.get(words, (long) Objects.checkIndex(partition, count) * width, width);
    return stored == 0 ? 0 : base + stored;
  }

  /** About how many bytes {@link PackedSizes} makes of them. */
  long packedBytes() {
    return (count + (long) filled * width) / Byte.SIZE;
  }

  public long[] toArray() {
    return IntStream.range(0, count).mapToLong(this::get).toArray();
  }
}
