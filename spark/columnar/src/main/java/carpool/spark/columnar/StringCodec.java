package carpool.spark.columnar;

import static carpool.spark.columnar.Spans.length;
import static carpool.spark.columnar.Spans.offset;
import static carpool.spark.columnar.Spans.span;

import java.util.Arrays;

/**
 * Strings and other byte sequences, given and returned as spans of one buffer.
 *
 * <pre>
 * strings  = DICTIONARY size:varint distinct codes:integers | distinct
 * distinct = TEXT lengths:integers run
 *          | (SAME_LENGTH + length) run           a few short strings of one length
 *          | (PLANES + length) run*               many: identifiers, mostly, with fixed parts
 * </pre>
 */
final class StringCodec {
  private static final int TEXT = 0;
  private static final int DICTIONARY = 1;
  private static final int MAX_TAGGED_LENGTH = 63;
  private static final int SAME_LENGTH = 64;
  private static final int PLANES = 128;

  private static final int MIN_FOR_DICTIONARY = 3;
  private static final int MIN_FOR_PLANES = 8;

  /** Longer strings are likelier to be prose, whose repeats planes would hide from zstd. */
  private static final int MAX_PLANES = 40;

  private final ByteCodec runs;
  private final IntegerCodec integers;
  private final StringDictionary dictionary = new StringDictionary();
  private byte[] scratch = new byte[0];
  private byte[] plane = new byte[0];
  private long[] numbers = new long[0];

  StringCodec(ByteCodec runs, IntegerCodec integers) {
    this.runs = runs;
    this.integers = integers;
  }

  /**
   * Writes at least one string.
   *
   * @param isInterned whether they all came from one {@link StringInterner}. It changes no byte.
   */
  void write(byte[] bytes, long[] spans, int count, boolean isInterned, Output out) {
    if (count >= MIN_FOR_DICTIONARY && dictionary.build(bytes, spans, count, isInterned)) {
      out.u8(DICTIONARY);
      out.varint(dictionary.size());
      writeDistinct(bytes, dictionary.entries(), dictionary.size(), out);
      if (dictionary.size() > 1) {
        integers.write(dictionary.codes(), count, out);
      }
    } else {
      writeDistinct(bytes, spans, count, out);
    }
  }

  /** Fills the spans and returns the buffer that they point into: the one given, if it fits. */
  byte[] read(Input in, byte[] buffer, long[] spans, int count) {
    if (!in.skipIf(DICTIONARY)) {
      return readDistinct(in, buffer, spans, count);
    }
    long size = in.varint();
    Input.require(size >= 1 && size <= count, "a dictionary of an impossible size");
    numbers = Buffers.atLeast(numbers, (int) size);
    byte[] bytes = readDistinct(in, buffer, numbers, (int) size);
    if (size == 1) {
      Arrays.fill(spans, 0, count, numbers[0]);
    } else {
      integers.read(in, spans, count);
      lookUp(spans, count, numbers, (int) size);
    }
    return bytes;
  }

  private void writeDistinct(byte[] bytes, long[] spans, int count, Output out) {
    long[] lengths = numbers = Buffers.atLeast(numbers, count);
    int first = length(spans[0]);
    int differences = 0;
    int total = 0;
    for (int i = 0; i < count; i++) {
      int length = length(spans[i]);
      lengths[i] = length;
      differences |= length ^ first;
      total += length;
    }
    out.claim(total);
    if (differences != 0 || first > MAX_TAGGED_LENGTH) {
      out.u8(TEXT);
      integers.write(lengths, count, out);
      runs.writeText(concatenate(bytes, spans, count, total), total, out);
    } else if (count < MIN_FOR_PLANES || first > MAX_PLANES) {
      out.u8(SAME_LENGTH + first);
      runs.writeText(concatenate(bytes, spans, count, total), total, out);
    } else {
      out.u8(PLANES + first);
      byte[] text = concatenate(bytes, spans, count, total);
      for (int position = 0; position < first; position++) {
        writePlane(text, position, first, count, out);
      }
    }
  }

  private byte[] concatenate(byte[] bytes, long[] spans, int count, int total) {
    byte[] text = scratch = Buffers.atLeast(scratch, total);
    for (int i = 0, at = 0; i < count; i++) {
      int length = length(spans[i]);
      Buffers.copy(bytes, offset(spans[i]), text, at, length);
      at += length;
    }
    return text;
  }

  private void writePlane(byte[] text, int at, int stride, int count, Output out) {
    byte[] plane = this.plane = Buffers.atLeast(this.plane, count);
    int least = 0xff;
    int greatest = 0;
    for (int i = 0; i < count; i++, at += stride) {
      int value = text[at] & 0xff;
      plane[i] = (byte) value;
      least = Math.min(least, value);
      greatest = Math.max(greatest, value);
    }
    runs.writePlane(plane, count, least, greatest, out);
  }

  private byte[] readDistinct(Input in, byte[] buffer, long[] spans, int count) {
    int tag = in.u8();
    int sameLength = tag & MAX_TAGGED_LENGTH;
    int kind = tag - sameLength;
    if (tag == TEXT) {
      integers.read(in, spans, count);
    } else {
      Input.require(kind == SAME_LENGTH || kind == PLANES, "an unknown kind of strings");
      Arrays.fill(spans, 0, count, sameLength);
    }
    int total = lengthsToSpans(spans, count);
    in.claim(total);
    byte[] bytes = Buffers.atLeast(buffer, total);
    if (kind == PLANES) {
      scratch = Buffers.atLeast(scratch, count);
      for (int position = 0; position < sameLength; position++) {
        runs.read(in, scratch, count);
        scatter(scratch, count, bytes, position, sameLength);
      }
    } else {
      runs.read(in, bytes, total);
    }
    return bytes;
  }

  /** Lays untrusted lengths end to end, and returns their total. */
  static int lengthsToSpans(long[] values, int count) {
    long total = 0;
    long any = 0;
    for (int i = 0; i < count; i++) {
      long length = values[i];
      values[i] = span((int) total, (int) length);
      total += length;
      any |= length;
    }
    Input.require(any >>> 31 == 0 && total <= Integer.MAX_VALUE, "impossible lengths");
    return (int) total;
  }

  private static void scatter(byte[] plane, int count, byte[] bytes, int at, int stride) {
    for (int i = 0; i < count; i++, at += stride) {
      bytes[at] = plane[i];
    }
  }

  private static void lookUp(long[] codes, int count, long[] entries, int size) {
    int seen = 0;
    for (int i = 0; i < count; i++) {
      long code = codes[i];
      // Without a branch, which first uses would make unpredictable: 1 for NEW, else 0.
      int isNew = (int) ((code - 1) >>> 63);
      seen += isNew;
      long entry = code - 1 + (seen & -isNew);
      Input.require(entry >= 0 && entry < size, "a code outside its dictionary");
      codes[i] = entries[(int) entry];
    }
  }
}
