package carpool.spark.scratch;

import java.io.IOException;
import java.io.InputStream;

/**
 * Reads what one {@link CheckedOutput} wrote. It verifies each record before it gives any of its
 * bytes, so a reader may stop early. Otherwise it throws {@link DamagedFileException}.
 */
public final class CheckedInput extends InputStream {
  private final InputStream in;
  private byte[] record = new byte[0];
  private int position;
  private long records;
  private boolean hasEnded;

  public CheckedInput(InputStream in) {
    this.in = in;
  }

  @Override
  public int read() throws IOException {
    return fill() ? record[position++] & 0xff : -1;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    } else if (!fill()) {
      return -1;
    }
    int count = Math.min(length, available());
    System.arraycopy(record, position, target, offset, count);
    position += count;
    return count;
  }

  @Override
  public int available() {
    return record.length - position;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  /** Returns false at the end. */
  private boolean fill() throws IOException {
    if (position == record.length && !hasEnded) {
      byte[] next = CheckedRecords.read(in, records, CheckedOutput.MAX_RECORD_BYTES);
      if (next.length == 0 && in.read() >= 0) {
        throw new DamagedFileException("it goes on after its last record");
      }
      record = next;
      records++;
      position = 0;
      hasEnded = next.length == 0;
    }
    return !hasEnded;
  }
}
