package carpool.spark.columnar;

/** What the encoder and the decoder agree on. Tables are durable: a change needs a new version. */
public final class BlockFormat {
  /** No block may start with 2 or 3, which chunks that are stored by column use. */
  static final int VERSION = 1;

  /** Starts a block of a share that has several partitions. Only shuffles have such blocks. */
  static final int SHARED_VERSION = 0x81;

  /** Starts a block that is written with its stage's codebook. Only shuffles have such blocks. */
  static final int CODEBOOK_VERSION = 0x82;

  /** Enough rows to pay for dictionaries, and few enough that a decoded batch stays in cache. */
  static final int MAX_ROWS = 16_384;

  /** A block of at most this many rows saves its columns' lengths by having a single section. */
  public static final int SMALL_ROWS = 64;

  static final int ALL_NULL = 0xff;
  static final int SOME_NULL = 0xfe;

  /** The tag of values that are nothing but their fields. */
  static final int STRUCT = 0;

  /** The tags of a wide decimal, which say whether all its unscaled values fit a long. */
  static final int DECIMAL_LONGS = 0;

  static final int DECIMAL_BYTES = 1;

  private static final long FREE_BYTES = 1 << 20;
  private static final long MAX_EXPANSION = 1024;

  private BlockFormat() {}

  /** Those of the columns, and the one that says which partition each row is in, if it has one. */
  static int sectionsOfSharedBlock(int fields, int rows, int present) {
    return (rows > SMALL_ROWS ? fields : Math.min(1, fields))
        + (Integer.bitCount(present) > 1 ? 1 : 0);
  }

  /** A bit for each slot that any of the first {@code count} rows has. */
  static int presentSlots(long[] slots, int count) {
    int present = 0;
    for (int i = 0; i < count; i++) {
      present |= 1 << slots[i];
    }
    return present;
  }

  /** A slot's place among those that a shared block has, which are the bits of {@code present}. */
  static int rankOfSlot(int present, int slot) {
    return Integer.bitCount(present & (1 << slot) - 1);
  }

  /**
   * How long a section must be if it is to decode into a buffer of the given size. The encoder pads
   * a section that compressed better than this, so the decoder can refuse any larger claim.
   */
  static long leastSectionBytes(long bufferBytes) {
    return Math.max(0, bufferBytes - FREE_BYTES) / MAX_EXPANSION;
  }
}
