package carpool.spark.columnar.codebook;

import static carpool.spark.columnar.codebook.RangeEncoder.FULL_RANGE;
import static carpool.spark.columnar.codebook.RangeEncoder.MAX_BITS;
import static carpool.spark.columnar.codebook.RangeEncoder.MIN_RANGE;
import static carpool.spark.columnar.codebook.RangeEncoder.WINDOW_BYTES;

import carpool.link.MalformedException;

/** Reads what a {@link RangeEncoder} wrote. The bytes are not trusted. Not thread-safe. */
final class RangeDecoder {
  private byte[] bytes;
  private int position;
  private int end;
  private long code;
  private long range;
  private long step;

  static void require(boolean condition, String problem) {
    if (!condition) {
      throw new MalformedException("damaged block: " + problem);
    }
  }

  void start(byte[] source, int offset, int length) {
    bytes = source;
    position = offset;
    end = offset + length;
    range = FULL_RANGE;
    code = 0;
    for (int i = 0; i < WINDOW_BYTES; i++) {
      code = code << Byte.SIZE | next();
    }
  }

  /** Which of the {@code 2^bits} parts the next symbol covers. {@link #take} must follow. */
  int peek(int bits) {
    step = range >>> bits;
    long part = code / step;
    require(part >>> bits == 0, "a code that no symbol has");
    return (int) part;
  }

  void take(int start, int width) {
    code -= step * start;
    range = step * width;
    if (range < MIN_RANGE) {
      code = code << MAX_BITS | next() << 16 | next() << 8 | next();
      range <<= MAX_BITS;
    }
  }

  long bits(int bits) {
    long value = 0;
    for (int done = 0; done < bits; done += MAX_BITS) {
      int part = peek(Math.min(MAX_BITS, bits - done));
      take(part, 1);
      value |= (long) part << done;
    }
    return value;
  }

  private int next() {
    if (position < end) {
      return bytes[position++] & 0xff;
    }
    require(position++ - end < WINDOW_BYTES, "a section ends early");
    return 0;
  }
}
