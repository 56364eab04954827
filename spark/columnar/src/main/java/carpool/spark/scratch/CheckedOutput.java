package carpool.spark.scratch;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes a stream as {@link CheckedRecords}, for {@link CheckedInput}. Closing it adds an empty
 * record, without which a file that was cut between two records would look complete.
 */
public final class CheckedOutput extends OutputStream {
  static final int MAX_RECORD_BYTES = 32 << 10;

  private final OutputStream out;
  private final byte[] buffer = new byte[MAX_RECORD_BYTES];
  private int bufferedBytes;
  private long records;
  private boolean isClosed;

  public CheckedOutput(OutputStream out) {
    this.out = out;
  }

  @Override
  public void write(int value) throws IOException {
    buffer[bufferedBytes] = (byte) value;
    advance(1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int count = Math.min(length - done, buffer.length - bufferedBytes);
      System.arraycopy(bytes, offset + done, buffer, bufferedBytes, count);
      advance(count);
      done += count;
    }
  }

  @Override
  public void flush() throws IOException {
    if (bufferedBytes > 0) {
      writeRecord();
    }
    out.flush();
  }

  @Override
  public void close() throws IOException {
    if (!isClosed) {
      isClosed = true;
      try (out) {
        if (bufferedBytes > 0) {
          writeRecord();
        }
        writeRecord();
      }
    }
  }

  private void advance(int count) throws IOException {
    bufferedBytes += count;
    if (bufferedBytes == buffer.length) {
      writeRecord();
    }
  }

  private void writeRecord() throws IOException {
    byte[] record = CheckedRecords.frame(records++, buffer, 0, bufferedBytes);
    bufferedBytes = 0;
    out.write(record);
  }
}
