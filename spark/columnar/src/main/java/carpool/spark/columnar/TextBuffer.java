package carpool.spark.columnar;

import static carpool.spark.columnar.Spans.length;
import static carpool.spark.columnar.Spans.offset;
import static carpool.spark.columnar.Spans.span;
import static carpool.spark.columnar.StringInterner.MARK_BYTES;

/** Copies of values of variable length, end to end. Every source needs {@link Buffers#SLACK}. */
final class TextBuffer {
  /** The interned empty string. Its mark is the buffer's first bytes. */
  static final long EMPTY = span(MARK_BYTES, 0);

  private final StringInterner.SpanMap spanMap = new StringInterner.SpanMap();
  private byte[] bytes = new byte[256];
  private int size;

  byte[] bytes() {
    return bytes;
  }

  void clear() {
    Buffers.putWord(bytes, 0, 0);
    size = MARK_BYTES;
  }

  /** Scratch space that the buffer's interners share. */
  StringInterner.SpanMap emptySpanMap(int spans) {
    spanMap.reset(spans);
    return spanMap;
  }

  /** Copies a string for a {@link StringInterner}, after a mark of 0. */
  long addMarked(byte[] source, long span) {
    reserve(MARK_BYTES + length(span));
    Buffers.putWord(bytes, size, 0);
    size += MARK_BYTES;
    return copy(source, span);
  }

  /** Adds a number's last bytes. */
  long addBigEndian(long value, int length) {
    reserve(length);
    Buffers.putWord(bytes, size, Long.reverseBytes(value << (Long.SIZE - length * Byte.SIZE)));
    size += length;
    return span(size - length, length);
  }

  /** Replaces spans of the source by those of their copies. */
  void addEach(byte[] source, long[] spans, int from, int to) {
    reserve(totalLength(spans, from, to));
    for (int i = from; i < to; i++) {
      spans[i] = copy(source, spans[i]);
    }
  }

  /** The same with a single copy. It refuses if much of that would belong to none of the spans. */
  boolean addWhole(byte[] source, long[] spans, int from, int to) {
    int end = 0;
    for (int i = from; i < to; i++) {
      end = Math.max(end, Spans.end(spans[i]));
    }
    long total = totalLength(spans, from, to);
    if (end > total + total / 4) {
      return false;
    }
    long shift = span(size, 0);
    reserve(end);
    copy(source, span(0, end));
    for (int i = from; i < to; i++) {
      spans[i] += shift;
    }
    return true;
  }

  private static long totalLength(long[] spans, int from, int to) {
    long total = 0;
    for (int i = from; i < to; i++) {
      total += length(spans[i]);
    }
    return total;
  }

  private void reserve(long length) {
    bytes = Buffers.extended(bytes, size + length);
  }

  private long copy(byte[] source, long span) {
    int at = size;
    Buffers.copy(source, offset(span), bytes, at, length(span));
    size += length(span);
    return span(at, length(span));
  }
}
