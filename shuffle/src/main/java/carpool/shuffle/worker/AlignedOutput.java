package carpool.shuffle.worker;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Buffers a new file, and writes it in whole, aligned pieces. Linux can then cache it in large
 * pages, which halves the cost of writing and deleting it. The writes of a {@code
 * BufferedOutputStream} end wherever its caller's did. See journal/map-side-cpu.md.
 */
public final class AlignedOutput extends OutputStream {
  private static final int PIECE_BYTES = 256 << 10;

  private final OutputStream file;
  private final byte[] buffer;
  private int size;

  /**
   * @param expectedBytes only spares a small file the whole buffer
   */
  public AlignedOutput(OutputStream file, long expectedBytes) {
    this.file = file;
    buffer = new byte[(int) Math.max(1, Math.min(PIECE_BYTES, expectedBytes))];
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, buffer.length - size);
      System.arraycopy(bytes, offset + done, buffer, size, count);
      size += count;
      done += count;
      if (size == buffer.length) {
        flush();
      }
    }
  }

  @Override
  public void flush() throws IOException {
    int count = size;
    size = 0;
    file.write(buffer, 0, count);
  }

  @Override
  public void close() throws IOException {
    try (file) {
      flush();
    }
  }
}
