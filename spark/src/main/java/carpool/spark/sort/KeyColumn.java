package carpool.spark.sort;

import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;

/** One sort key of every buffered row, as words that compare the way Spark compares the key. */
final class KeyColumn {
  private static final boolean LITTLE_ENDIAN = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;

  /** A string's words hold its first bytes, padded with zeros, and then one byte of length. */
  private static final int STRING_WORDS = 4;

  private static final int MAX_EXACT_STRING_BYTES = STRING_WORDS * Long.BYTES - 1;

  private final SortKey key;

  /** The null flag, and then the value. */
  private final KeyWord[] words;

  private boolean exact = true;

  KeyColumn(SortKey key) {
    this.key = key;
    words = new KeyWord[1 + (key.kind() == SortKey.Kind.BYTES ? STRING_WORDS : 1)];
    Arrays.setAll(words, i -> new KeyWord(i == 0 ? key.nullsFirst() : key.ascending()));
  }

  void set(int row, UnsafeRow keyRow) {
    int ordinal = key.ordinal();
    if (keyRow.isNullAt(ordinal)) {
      words[0].set(row, 0);
      return;
    }
    words[0].set(row, 1);
    switch (key.kind()) {
      case BYTE -> words[1].set(row, keyRow.getByte(ordinal));
      case SHORT -> words[1].set(row, keyRow.getShort(ordinal));
      case INT -> words[1].set(row, keyRow.getInt(ordinal));
      case LONG -> words[1].set(row, keyRow.getLong(ordinal));
      case FLOAT -> words[1].set(row, ordered(keyRow.getFloat(ordinal)));
      case DOUBLE -> words[1].set(row, ordered(keyRow.getDouble(ordinal)));
      case BYTES -> setBytes(row, keyRow);
    }
  }

  /** As in Spark, the two zeros tie, and so do all NaNs, above infinity. */
  private static long ordered(double value) {
    long bits = Double.doubleToLongBits(value);
    return bits >= 0 ? bits : -(bits & Long.MAX_VALUE);
  }

  private void setBytes(int row, UnsafeRow keyRow) {
    long offsetAndLength = keyRow.getLong(key.ordinal());
    long start = keyRow.getBaseOffset() + (offsetAndLength >> 32);
    int length = (int) offsetAndLength;
    exact &= length <= MAX_EXACT_STRING_BYTES;
    for (int i = 0; i < STRING_WORDS; i++) {
      int skipped = i * Long.BYTES;
      long word = leadingBytes(keyRow.getBaseObject(), start + skipped, length - skipped);
      if (i == STRING_WORDS - 1) {
        word = word & ~0xFFL | Math.min(length, MAX_EXACT_STRING_BYTES + 1);
      }
      words[1 + i].set(row, word ^ Long.MIN_VALUE);
    }
  }

  /** Reading a whole word is safe, because a row pads its strings to whole words. */
  private static long leadingBytes(Object base, long offset, int count) {
    if (count <= 0) {
      return 0;
    }
    long word = Platform.getLong(base, offset);
    long bigEndian = LITTLE_ENDIAN ? Long.reverseBytes(word) : word;
    return count >= Long.BYTES ? bigEndian : bigEndian & ~(-1L >>> count * Byte.SIZE);
  }

  /** Most significant first. */
  List<KeyWord> words() {
    return List.of(words);
  }

  /** Whether rows whose words tie have equal keys. */
  boolean isExact() {
    return exact;
  }

  long bytes() {
    long bytes = 0;
    for (KeyWord word : words) {
      bytes += word.bytes();
    }
    return bytes;
  }
}
