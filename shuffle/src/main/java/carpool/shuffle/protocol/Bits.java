package carpool.shuffle.protocol;

/** Numbers of under 64 bits, packed into words from their lowest bit up. */
final class Bits {
  private Bits() {}

  static long[] words(long bits) {
    return new long[(int) (bits / Long.SIZE) + 1];
  }

  /** Those bits must still be clear, and the value must fit them. */
  static void put(long[] words, long at, int width, long value) {
    int word = (int) (at / Long.SIZE);
    int shift = (int) (at % Long.SIZE);
    words[word] |= value << shift;
    if (shift + width > Long.SIZE) {
      words[word + 1] |= value >>> (Long.SIZE - shift);
    }
  }

  /** Bits beyond the last word are clear. */
  static long get(long[] words, long at, int width) {
    int word = (int) (at / Long.SIZE);
    int shift = (int) (at % Long.SIZE);
    long value = word < words.length ? words[word] >>> shift : 0;
    if (shift + width > Long.SIZE && word + 1 < words.length) {
      value |= words[word + 1] << (Long.SIZE - shift);
    }
    return value & (1L << width) - 1;
  }
}
