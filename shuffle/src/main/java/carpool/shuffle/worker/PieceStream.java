package carpool.shuffle.worker;

import carpool.link.Digest;
import carpool.shuffle.worker.rounds.Prefetch;
import carpool.shuffle.worker.storage.FileReader;
import carpool.shuffle.worker.storage.OpenFiles;
import carpool.shuffle.worker.storage.PageBuffer;
import carpool.shuffle.worker.storage.Piece;
import carpool.shuffle.worker.storage.StageFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;

/**
 * Reads pieces end to end, a window at a time. Every window is checked in memory, after its last
 * read from disk. A piece larger than a window is first read through once, which verifies it and
 * gives each window's digest.
 *
 * <p>A large partition has too many pieces to seek each of them. The inbox has them in a few runs,
 * each in input order, so the next pieces are prefetched together, with one seek for each run.
 */
public final class PieceStream extends InputStream {
  private static final int WINDOW_BYTES = 4 << 20;

  /** A partition that fills fewer buffers than this is likely to be in the page cache. */
  private static final int MIN_PREFETCHES = 4;

  private record Window(long offset, int length, Digest digest) {}

  private final StageFolder folder;
  private final Queue<Piece> pieces;
  private final Function<Piece, IOException> onDamage;
  private final OpenFiles files = new OpenFiles();
  private final byte[] buffer;
  private final long totalBytes;
  private final long prefetchBytes;
  private PageBuffer prefetchBuffer;
  private FileReader reader = files;

  /** How many of the next pieces the last prefetch covered. */
  private int prefetched;

  private Piece piece;
  private Iterator<Window> windows = List.<Window>of().iterator();
  private int position;
  private int limit;

  PieceStream(
      StageFolder folder,
      List<Piece> pieces,
      long bufferBytes,
      Function<Piece, IOException> onDamage) {
    this.folder = folder;
    this.pieces = new ArrayDeque<>(pieces);
    this.onDamage = onDamage;
    this.totalBytes = pieces.stream().mapToLong(Piece::length).sum();
    this.prefetchBytes = totalBytes > MIN_PREFETCHES * bufferBytes ? bufferBytes : 0;
    long longest = pieces.stream().mapToLong(Piece::length).max().orElse(0);
    this.buffer = new byte[(int) Math.min(longest, WINDOW_BYTES)];
  }

  /**
   * A whole file, of any size but zero. Throws if it does not have this digest, and so does reading
   * if it changes later.
   */
  public static InputStream of(Path file, long bytes, Digest digest) throws IOException {
    Piece whole = new Piece(0, digest, file.getFileName().toString(), 0, bytes, digest);
    PieceStream in =
        new PieceStream(
            StageFolder.of(file.getParent()),
            List.of(whole),
            0,
            any -> new IOException(file + " is damaged"));
    try {
      in.fill();
      return in;
    } catch (IOException e) {
      in.close();
      throw e;
    }
  }

  /** From its start to its end. */
  public long totalBytes() {
    return totalBytes;
  }

  @Override
  public int read() throws IOException {
    return fill() ? buffer[position++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    } else if (!fill()) {
      return -1;
    }
    int count = Math.min(length, limit - position);
    System.arraycopy(buffer, position, target, offset, count);
    position += count;
    return count;
  }

  /** Passes over whole pieces unread, so that a partition can be fetched a stretch at a time. */
  @Override
  public long skip(long count) throws IOException {
    boolean isBetweenPieces = position == limit && !windows.hasNext();
    return isBetweenPieces && !pieces.isEmpty() && pieces.peek().length() <= count
        ? pieces.remove().length()
        : super.skip(Math.min(count, Math.max(1, limit - position)));
  }

  private boolean fill() throws IOException {
    if (position < limit) {
      return true;
    } else if (!windows.hasNext() && pieces.isEmpty()) {
      return false;
    }
    try {
      if (!windows.hasNext()) {
        prefetch();
        piece = pieces.remove();
        windows = windows().iterator();
      }
      Window window = windows.next();
      requireEqual(load(window.offset, window.length), window.digest);
      position = 0;
      limit = window.length;
      return true;
    } catch (IOException e) {
      IOException damaged = onDamage.apply(piece);
      damaged.initCause(e);
      throw damaged;
    }
  }

  /** Call it before each piece. */
  private void prefetch() {
    if (prefetchBytes > 0 && --prefetched <= 0) {
      List<Piece> next = new ArrayList<>();
      long bytes = 0;
      for (Piece each : pieces) {
        bytes += each.length();
        if (bytes > prefetchBytes) {
          break;
        }
        next.add(each);
      }
      prefetchBuffer =
          prefetchBuffer == null
              ? new PageBuffer(prefetchBytes)
              : new PageBuffer(prefetchBytes, prefetchBuffer.release());
      reader = new Prefetch(folder, next, prefetchBuffer, files);
      prefetched = next.size();
    }
  }

  private List<Window> windows() throws IOException {
    if (piece.length() <= buffer.length) {
      return List.of(new Window(piece.offset(), (int) piece.length(), piece.digest()));
    }
    List<Window> all = new ArrayList<>();
    Digest.Hasher whole = Digest.hasher();
    for (long done = 0; done < piece.length(); done += buffer.length) {
      int length = (int) Math.min(buffer.length, piece.length() - done);
      all.add(new Window(piece.offset() + done, length, load(piece.offset() + done, length)));
      whole.put(buffer, 0, length);
    }
    requireEqual(whole.finish(), piece.digest());
    return all;
  }

  private Digest load(long offset, int length) throws IOException {
    reader.read(folder.resolve(piece.file()), offset, buffer, 0, length);
    return Digest.of(buffer, 0, length);
  }

  private static void requireEqual(Digest found, Digest expected) throws IOException {
    if (!found.equals(expected)) {
      throw new IOException("the bytes on disk do not match their digest");
    }
  }

  @Override
  public void close() {
    files.close();
  }
}
