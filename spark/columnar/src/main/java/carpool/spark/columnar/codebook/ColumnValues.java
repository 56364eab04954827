package carpool.spark.columnar.codebook;

import java.util.Arrays;

/** One column of some rows, in reusable arrays. Not thread-safe. */
public final class ColumnValues {
  /** The types that a codebook can hold. */
  public enum Kind {
    INTEGER,
    DOUBLE,
    STRING
  }

  /** Readers of strings may load a whole word at the end of the last one. */
  private static final int SLACK = Long.BYTES;

  long[] values = new long[0];
  byte[] nulls = new byte[0];
  byte[] text = new byte[SLACK];
  int textSize;
  int count;

  /** Makes room for so many rows, whose contents are undefined. */
  public void reset(int rows) {
    if (values.length < rows) {
      values = new long[Math.max(rows, 2 * values.length)];
      nulls = new byte[values.length + SLACK];
    }
    count = rows;
    textSize = 0;
  }

  public int count() {
    return count;
  }

  /** By row: an integer, a double's bits, or a string's offset in the text and then its length. */
  public long[] values() {
    return values;
  }

  /** By row: 1 if it is null, and otherwise 0. */
  public byte[] nulls() {
    return nulls;
  }

  public byte[] text() {
    return text;
  }

  /** Says that the strings lie in this buffer, which is only read. */
  public void borrowText(byte[] buffer) {
    text = buffer;
  }

  /** Sets a row to a copy of the string. */
  public void setString(int row, byte[] string) {
    values[row] = (long) textSize << 32 | string.length;
    System.arraycopy(string, 0, reserveText(string.length), textSize, string.length);
    textSize += string.length;
  }

  /** Makes room for so many more bytes after {@link #textSize}. */
  byte[] reserveText(int length) {
    int needed = Math.addExact(textSize, length + SLACK);
    if (text.length < needed) {
      text = Arrays.copyOf(text, Math.max(needed, 2 * text.length));
    }
    return text;
  }

  int start(int row) {
    return (int) (values[row] >>> 32);
  }

  int end(int row) {
    return start(row) + (int) values[row];
  }
}
