package carpool.spark.columnar.codebook;

import carpool.link.WireReader;
import carpool.link.WireWriter;
import java.util.Arrays;

/**
 * Turns numbers into symbols. A number is divided, or a double multiplied, to give a
 * <em>whole</em>, and a prediction is taken off that. The <em>residual</em> is one of the common
 * ones, which have a symbol each, or falls in a <em>bucket</em>: its sign, its length and its first
 * five bits. The rest of its bits follow as they are. A number that has no whole follows in full.
 * Immutable.
 */
final class NumberSymbols {
  static final int NULL = 0;
  static final int NOT_WHOLE = 1;

  /** Every symbol but those of the common residuals has at most so many bits. */
  static final int BUCKET_BITS = 11;

  static final long NO_WHOLE = Long.MIN_VALUE;

  private static final int FIRST_BUCKET = 2;
  private static final int FIRST_COMMON = FIRST_BUCKET + 2 * 16 * 58;

  /** Wholes are less than this in size, so that the difference of two has a bucket. */
  private static final long WHOLE_LIMIT = 1L << 59;

  /** What is taken off a whole. */
  enum Prediction {
    /** The least whole of the sample. */
    ORIGIN,
    /** The whole of the row before. */
    PREVIOUS,
    /** The largest whole so far, which suits a rising column with some late rows. */
    LARGEST
  }

  final Prediction prediction;
  final long origin;
  private final boolean isDouble;
  private final long factor;
  private final long[] common;

  /** A hash table of the common residuals' symbols. */
  private final char[] commonSymbols;

  NumberSymbols(boolean isDouble, long factor, Prediction prediction, long origin, long[] common) {
    this.isDouble = isDouble;
    this.factor = factor;
    this.prediction = prediction;
    this.origin = origin;
    this.common = common;
    commonSymbols = new char[Integer.highestOneBit(6 * common.length + 1)];
    for (int i = 0; i < common.length; i++) {
      commonSymbols[slotOf(common[i])] = (char) (FIRST_COMMON + i);
    }
  }

  static NumberSymbols read(WireReader in) {
    boolean isDouble = in.bool();
    long factor = in.varint();
    Prediction prediction = Prediction.values()[in.u8()];
    long origin = in.int64();
    long[] common = new long[in.varint32()];
    Arrays.setAll(common, i -> i == 0 ? in.int64() : common[i - 1] + in.varint());
    return new NumberSymbols(isDouble, factor, prediction, origin, common);
  }

  void write(WireWriter out) {
    out.bool(isDouble).varint(factor).u8(prediction.ordinal()).int64(origin).varint(common.length);
    for (int i = 0; i < common.length; i++) {
      if (i == 0) {
        out.int64(common[0]);
      } else {
        out.varint(common[i] - common[i - 1]);
      }
    }
  }

  /** The same scale with another prediction. The common residuals are in ascending order. */
  NumberSymbols with(Prediction prediction, long origin, long[] common) {
    return new NumberSymbols(isDouble, factor, prediction, origin, common);
  }

  int alphabet() {
    return FIRST_COMMON + common.length;
  }

  /**
   * How many rows of a section have no earlier row to be predicted from. Their residuals are unlike
   * the others, so they always take a bucket, which is written without the table.
   */
  int unpredictedRows() {
    return prediction == Prediction.ORIGIN ? 0 : 1;
  }

  long toWhole(long value) {
    long whole;
    if (isDouble) {
      whole = (long) Math.rint(Double.longBitsToDouble(value) * factor);
    } else {
      whole = factor == 1 ? value : value / factor;
    }
    boolean fits = whole > -WHOLE_LIMIT && whole < WHOLE_LIMIT;
    return fits && fromWhole(whole) == value ? whole : NO_WHOLE;
  }

  long fromWhole(long whole) {
    return isDouble ? Double.doubleToRawLongBits((double) whole / factor) : whole * factor;
  }

  /** The prediction for the row after one that has this whole. */
  long predict(long predicted, long whole) {
    if (prediction == Prediction.ORIGIN) {
      return predicted;
    }
    return prediction == Prediction.PREVIOUS ? whole : Math.max(predicted, whole);
  }

  int symbolOf(long residual) {
    int symbol = commonSymbols[slotOf(residual)];
    return symbol != 0 ? symbol : bucketOf(residual);
  }

  static int bucketOf(long residual) {
    long size = size(residual);
    int plainBits = Math.max(0, 59 - Long.numberOfLeadingZeros(size));
    return FIRST_BUCKET
        + 2 * (16 * plainBits + (int) (size >>> plainBits))
        + (int) (residual >>> 63);
  }

  /** A residual without its sign, whose last bits follow its bucket. */
  static long size(long residual) {
    return residual ^ residual >> 63;
  }

  /** How many bits follow a symbol. */
  static int plainBits(int symbol) {
    if (symbol < FIRST_BUCKET) {
      return symbol == NULL ? 0 : Long.SIZE;
    }
    return symbol >= FIRST_COMMON ? 0 : Math.max(0, (symbol - FIRST_BUCKET >> 5) - 1);
  }

  /** Reads the bits that follow a residual's symbol. */
  long readResidual(int symbol, RangeDecoder in) {
    if (symbol >= FIRST_COMMON) {
      RangeDecoder.require(symbol < alphabet(), "an unknown symbol");
      return common[symbol - FIRST_COMMON];
    }
    int plainBits = plainBits(symbol);
    long firstBits = (symbol - FIRST_BUCKET >> 1) - 16 * plainBits;
    return (firstBits << plainBits | in.bits(plainBits)) ^ -(symbol & 1);
  }

  private int slotOf(long residual) {
    int mask = commonSymbols.length - 1;
    int slot = (int) (residual * 0x9e3779b97f4a7c15L >>> 40) & mask;
    while (commonSymbols[slot] != 0 && common[commonSymbols[slot] - FIRST_COMMON] != residual) {
      slot = slot + 1 & mask;
    }
    return slot;
  }
}
