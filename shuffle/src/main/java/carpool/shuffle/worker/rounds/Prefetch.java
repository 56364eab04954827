package carpool.shuffle.worker.rounds;

import carpool.shuffle.worker.storage.FileReader;
import carpool.shuffle.worker.storage.PageBuffer;
import carpool.shuffle.worker.storage.Piece;
import carpool.shuffle.worker.storage.StageFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Pieces that have been read into memory ahead of their use, in the order in which they lie on
 * disk. Neighbours are read as one run, so a disk seeks once for each run and not for each piece.
 * Whatever did not fit, or could not be read, is read from its file when it is asked for.
 * Thread-safe.
 */
public final class Prefetch implements FileReader {
  private static final int READ_BYTES = 256 << 10;

  private record Run(long offset, long length, long bufferPosition) {}

  private final PageBuffer buffer;
  private final FileReader disk;

  /** By file and offset. */
  private final Map<Path, TreeMap<Long, Run>> runs = new HashMap<>();

  /** Blocks until the pieces, which lie in this folder, are read. */
  public Prefetch(
      StageFolder folder, Collection<Piece> pieces, PageBuffer buffer, FileReader disk) {
    this.buffer = buffer;
    this.disk = disk;
    List<Piece> sorted = new ArrayList<>(pieces);
    sorted.removeIf(piece -> piece.length() == 0);
    sorted.sort(Comparator.comparing(Piece::file).thenComparingLong(Piece::offset));
    byte[] scratch = new byte[READ_BYTES];
    for (int next = 0; next < sorted.size(); ) {
      Piece first = sorted.get(next);
      long end = first.offset();
      for (; next < sorted.size() && reaches(first.file(), end, sorted.get(next)); next++) {
        end = Math.max(end, sorted.get(next).offset() + sorted.get(next).length());
      }
      load(folder.resolve(first.file()), first.offset(), end - first.offset(), scratch);
    }
  }

  private static boolean reaches(String file, long end, Piece piece) {
    return piece.file().equals(file) && piece.offset() <= end;
  }

  private void load(Path file, long offset, long length, byte[] scratch) {
    OptionalLong position = buffer.allocate(length);
    if (position.isEmpty()) {
      return;
    }
    try {
      for (long done = 0; done < length; done += scratch.length) {
        int count = (int) Math.min(scratch.length, length - done);
        disk.read(file, offset + done, scratch, 0, count);
        buffer.write(position.getAsLong() + done, scratch, 0, count);
      }
      runs.computeIfAbsent(file, key -> new TreeMap<>())
          .put(offset, new Run(offset, length, position.getAsLong()));
    } catch (IOException e) {
      // Whoever needs these bytes will meet the same trouble, and knows what to do about it.
    }
  }

  @Override
  public void read(Path file, long position, byte[] target, int offset, int length)
      throws IOException {
    TreeMap<Long, Run> ofFile = buffer.isReleased() ? null : runs.get(file);
    Map.Entry<Long, Run> before = ofFile == null ? null : ofFile.floorEntry(position);
    Run run = before == null ? null : before.getValue();
    if (run != null && position + length <= run.offset + run.length) {
      buffer.read(run.bufferPosition + position - run.offset, target, offset, length);
    } else {
      disk.read(file, position, target, offset, length);
    }
  }
}
