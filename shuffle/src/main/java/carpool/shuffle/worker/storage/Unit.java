package carpool.shuffle.worker.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Bundles end to end, read from the map outputs on demand. It is made of stretches, one for each
 * piece, which are kept in arrays for the reason that {@link Pieces} gives. Thread-safe once it is
 * built.
 */
public final class Unit {
  /** Where each stretch ends in the unit. */
  private long[] ends = {};

  /** Each stretch's bytes, or the path of the file that has them. */
  private Object[] sources = {};

  private long[] sourceOffsets = {};
  private int stretches;

  void append(byte[] bytes) {
    add(bytes, 0, bytes.length);
  }

  void append(Path file, long offset, long count) {
    add(file, offset, count);
  }

  private void add(Object source, long offset, long count) {
    if (count == 0) {
      return;
    }
    if (stretches == ends.length) {
      int capacity = stretches + stretches / 2 + 4;
      ends = Arrays.copyOf(ends, capacity);
      sources = Arrays.copyOf(sources, capacity);
      sourceOffsets = Arrays.copyOf(sourceOffsets, capacity);
    }
    ends[stretches] = length() + count;
    sources[stretches] = source;
    sourceOffsets[stretches++] = offset;
  }

  long length() {
    return start(stretches);
  }

  private long start(int stretch) {
    return stretch == 0 ? 0 : ends[stretch - 1];
  }

  /** Fills the target from its start, or as much of it as the unit has, and returns how much. */
  public int read(FileReader files, long position, byte[] target) throws IOException {
    int count = (int) Math.max(0, Math.min(target.length, length() - position));
    // The first stretch that ends after the position, whether or not another ends exactly there.
    int stretch = Math.abs(Arrays.binarySearch(ends, 0, stretches, position) + 1);
    for (int done = 0; done < count; stretch++) {
      long from = sourceOffsets[stretch] + position + done - start(stretch);
      int step = (int) Math.min(count - done, ends[stretch] - position - done);
      if (sources[stretch] instanceof Path file) {
        files.read(file, from, target, done, step);
      } else {
        System.arraycopy(sources[stretch], (int) from, target, done, step);
      }
      done += step;
    }
    return count;
  }
}
