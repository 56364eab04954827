package carpool.spark.output;

import static carpool.spark.columnar.Spans.length;
import static carpool.spark.columnar.Spans.offset;
import static carpool.spark.columnar.Spans.span;

import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Parquet's encodings (parquet-format, Encodings.md), appended to a page. Where the format leaves a
 * choice, it is made for the sake of the zstd that follows.
 */
final class PageEncoder {
  private static final int DELTA_BLOCK = 128;
  private static final int MINIBLOCKS = 4;
  private static final int MINIBLOCK = DELTA_BLOCK / MINIBLOCKS;

  /** Shorter runs stay bit-packed: zstd shrinks them, and their headers would only be noise. */
  private static final int MIN_RUN = 64;

  private final PageBuffer page;
  private final long[] deltas = new long[DELTA_BLOCK];
  private long[] numbers = new long[0];

  PageEncoder(PageBuffer page) {
    this.page = page;
  }

  /** Repetition or definition levels, which are left out where they can only be zero. */
  void levels(byte[] levels, int from, int to, int maxLevel) {
    if (maxLevel == 0) {
      return;
    }
    int start = page.size();
    page.fixed(0, Integer.BYTES);
    if (to - from >= MIN_RUN && Arrays.equals(levels, from, to - 1, levels, from + 1, to)) {
      run(levels[from], to - from, bits(maxLevel));
    } else {
      long[] wide = numbers(to - from);
      for (int i = from; i < to; i++) {
        wide[i - from] = levels[i];
      }
      hybrid(wide, to - from, bits(maxLevel));
    }
    page.patchInt(start, page.size() - start - Integer.BYTES);
  }

  void ids(Dictionary dictionary, Values values) {
    long[] wide = numbers(values.count());
    int[] ids = dictionary.ids();
    for (int i = 0, from = values.from(); i < values.count(); i++) {
      wide[i] = ids[from + i];
    }
    page.fixed(dictionary.idBits(), 1);
    hybrid(wide, values.count(), dictionary.idBits());
  }

  void values(Encoding encoding, Values values) {
    switch (encoding) {
      case PLAIN -> plain(values);
      case DELTA_BINARY_PACKED ->
          delta(
              values.array(),
              values.from(),
              values.to(),
              values.typeName() == PrimitiveTypeName.INT32);
      case DELTA_LENGTH_BYTE_ARRAY ->
          lengthsThenBytes(values.bytes(), values.array(), values.from(), values.to());
      case DELTA_BYTE_ARRAY -> prefixesThenSuffixes(values);
      default -> throw new IllegalArgumentException(encoding.toString());
    }
  }

  private void plain(Values values) {
    long[] array = values.array();
    switch (values.typeName()) {
      case BOOLEAN -> page.packed(array, values.from(), values.to(), slots(values.count()), 1);
      case INT32, FLOAT -> plainNumbers(values, Integer.BYTES);
      case INT64, DOUBLE -> plainNumbers(values, Long.BYTES);
      default -> {
        int lengthBytes = values.typeName() == PrimitiveTypeName.BINARY ? Integer.BYTES : 0;
        for (int i = values.from(); i < values.to(); i++) {
          page.fixed(length(array[i]), lengthBytes);
          page.span(values.bytes(), array[i]);
        }
      }
    }
  }

  private void plainNumbers(Values values, int width) {
    long[] array = values.array();
    for (int i = values.from(); i < values.to(); i++) {
      page.fixed(array[i], width);
    }
  }

  /** Runs of one value, and between them groups of eight bit-packed values. */
  private void hybrid(long[] values, int count, int bits) {
    int unwritten = 0;
    for (int start = 0; start < count; ) {
      int end = start + 1;
      while (end < count && values[end] == values[start]) {
        end++;
      }
      if (end - start >= MIN_RUN) {
        packedGroups(values, unwritten, start, bits);
        run(values[start], end - start, bits);
        unwritten = end;
        start = end;
      } else {
        // Only the page's last group may be short, so a run can start only after a whole one.
        start = unwritten + slots(end - unwritten);
      }
    }
    packedGroups(values, unwritten, count, bits);
  }

  private void run(long value, int length, int bits) {
    page.varint((long) length << 1);
    page.fixed(value, (bits + 7) / Byte.SIZE);
  }

  private void packedGroups(long[] values, int from, int to, int bits) {
    if (from < to) {
      int slots = slots(to - from);
      page.varint((long) slots / 8 << 1 | 1);
      page.packed(values, from, to, slots, bits);
    }
  }

  private void delta(long[] values, int from, int to, boolean wrapsAsInt) {
    page.varint(DELTA_BLOCK);
    page.varint(MINIBLOCKS);
    page.varint(to - from);
    page.zigzag(from < to ? values[from] : 0);
    for (int start = from + 1; start < to; start += DELTA_BLOCK) {
      deltaBlock(values, start, Math.min(DELTA_BLOCK, to - start), wrapsAsInt ? Integer.SIZE : 0);
    }
  }

  private void deltaBlock(long[] values, int start, int count, int unusedBits) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < count; i++) {
      deltas[i] = (values[start + i] - values[start + i - 1]) << unusedBits >> unusedBits;
      least = Math.min(least, deltas[i]);
    }
    page.zigzag(least);
    int widths = 0;
    for (int first = 0; first < count; first += MINIBLOCK) {
      long any = 0;
      for (int i = first; i < Math.min(first + MINIBLOCK, count); i++) {
        deltas[i] -= least;
        any |= deltas[i];
      }
      widths |= bits(any) << first / MINIBLOCK * Byte.SIZE;
    }
    page.fixed(widths, MINIBLOCKS);
    for (int first = 0; first < count; first += MINIBLOCK, widths >>>= Byte.SIZE) {
      page.packed(deltas, first, Math.min(first + MINIBLOCK, count), MINIBLOCK, widths & 0xff);
    }
  }

  private void lengthsThenBytes(byte[] bytes, long[] spans, int from, int to) {
    long[] lengths = numbers(to - from);
    for (int i = from; i < to; i++) {
      lengths[i - from] = length(spans[i]);
    }
    delta(lengths, 0, to - from, true);
    for (int i = from; i < to; i++) {
      page.span(bytes, spans[i]);
    }
  }

  private void prefixesThenSuffixes(Values values) {
    byte[] bytes = values.bytes();
    long[] prefixes = numbers(values.count());
    long[] suffixes = new long[values.count()];
    long previous = span(0, 0);
    for (int i = 0; i < suffixes.length; i++) {
      long value = values.array()[values.from() + i];
      int a = offset(previous);
      int b = offset(value);
      int mismatch = Arrays.mismatch(bytes, a, a + length(previous), bytes, b, b + length(value));
      int shared = mismatch < 0 ? length(value) : mismatch;
      prefixes[i] = shared;
      suffixes[i] = span(b + shared, length(value) - shared);
      previous = value;
    }
    delta(prefixes, 0, suffixes.length, true);
    lengthsThenBytes(bytes, suffixes, 0, suffixes.length);
  }

  private long[] numbers(int count) {
    if (numbers.length < count) {
      numbers = new long[Math.max(count, 2 * numbers.length)];
    }
    return numbers;
  }

  private static int slots(int count) {
    return (count + 7) & ~7;
  }

  private static int bits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }
}
