package carpool.spark.output;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** A buffered stream that knows how much it has been given. */
final class PositionedOutput extends BufferedOutputStream {
  /** Most pages are far smaller, and each write to a file has a fixed cost. */
  private static final int BUFFER_BYTES = 256 << 10;

  private long position;

  PositionedOutput(OutputStream out) {
    super(out, BUFFER_BYTES);
  }

  long position() {
    return position;
  }

  @Override
  public void write(int value) throws IOException {
    super.write(value);
    position++;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    super.write(bytes, offset, length);
    position += length;
  }
}
