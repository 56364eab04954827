package carpool.spark.output;

import carpool.shuffle.worker.AlignedOutput;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** A buffered stream that knows how much it has been given. */
final class PositionedOutput extends FilterOutputStream {
  private long position;

  PositionedOutput(OutputStream out) {
    super(new AlignedOutput(out, Long.MAX_VALUE));
  }

  long position() {
    return position;
  }

  @Override
  public void write(int value) throws IOException {
    out.write(value);
    position++;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    out.write(bytes, offset, length);
    position += length;
  }
}
