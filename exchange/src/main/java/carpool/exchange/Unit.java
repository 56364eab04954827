package carpool.exchange;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** Bundles end to end, read from the map outputs on demand. Thread-safe once it is built. */
final class Unit {
  /** Either bytes in memory, or a place in a file. */
  private record Stretch(byte[] bytes, Path file, long offset, long length) {}

  private final TreeMap<Long, Stretch> stretches = new TreeMap<>();
  private long length;

  void append(byte[] bytes) {
    add(new Stretch(bytes, null, 0, bytes.length));
  }

  void append(Path file, long offset, long count) {
    add(new Stretch(null, file, offset, count));
  }

  private void add(Stretch stretch) {
    if (stretch.length > 0) {
      stretches.put(length, stretch);
      length += stretch.length;
    }
  }

  long length() {
    return length;
  }

  /** Fills the target from its start, or as much of it as the unit has, and returns how much. */
  int read(OpenFiles files, long position, byte[] target) throws IOException {
    int count = (int) Math.max(0, Math.min(target.length, length - position));
    for (int done = 0; done < count; ) {
      Map.Entry<Long, Stretch> entry = stretches.floorEntry(position + done);
      Stretch stretch = entry.getValue();
      long within = position + done - entry.getKey();
      int step = (int) Math.min(count - done, stretch.length - within);
      if (stretch.bytes != null) {
        System.arraycopy(stretch.bytes, (int) within, target, done, step);
      } else {
        files.read(stretch.file, stretch.offset + within, target, done, step);
      }
      done += step;
    }
    return count;
  }
}
