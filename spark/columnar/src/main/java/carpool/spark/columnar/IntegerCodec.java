package carpool.spark.columnar;

import static carpool.spark.columnar.Buffers.putWord;
import static carpool.spark.columnar.Buffers.word;

import java.util.Arrays;
import java.util.Objects;
import org.apache.spark.unsafe.Platform;

/**
 * Longs, and all that is stored as longs. Values are reduced to small unsigned residuals, which are
 * cut into byte planes so that noisy low bytes do not hide the order in the high ones.
 *
 * <pre>
 * integers = CONSTANT base | tag base [divisor] [first] bits:u8 residuals
 * </pre>
 *
 * A value is {@code base + divisor * q}. The q are the residuals themselves, or else, starting from
 * {@code first}, their running sum. Arithmetic wraps, so any longs round-trip.
 */
final class IntegerCodec {
  private static final int CONSTANT = 0;
  private static final int OFFSETS = 1;
  private static final int RISING_STEPS = 2;
  private static final int SIGNED_STEPS = 3;
  private static final int HAS_DIVISOR = 4;

  /** Fewer residuals than this are bit-packed whole: planes would not pay for their tags. */
  private static final int MIN_FOR_PLANES = 128;

  /** The widest residual that one unaligned word always holds. */
  private static final int MAX_PACKED_BITS = 56;

  private static final int SAMPLES = 128;

  private final ByteCodec runs;
  private final BytePlanes planes = new BytePlanes();

  IntegerCodec(ByteCodec runs) {
    this.runs = runs;
  }

  /** Writes at least one value, and leaves the array's contents undefined. */
  void write(long[] values, int count, Output out) {
    long least = values[0];
    long greatest = least;
    for (int i = 1; i < count; i++) {
      least = Math.min(least, values[i]);
      greatest = Math.max(greatest, values[i]);
    }
    long range = greatest - least;
    if (range == 0) {
      out.u8(CONSTANT);
      out.varint(zigzag(least));
      return;
    }
    long divisor = CommonDivisor.find(values, count, least, range);
    CommonDivisor.divide(values, count, least, divisor);
    long residualBits = divisor == 1 ? range : range / divisor;

    int mode = chooseMode(values, count, residualBits);
    out.u8(mode | (divisor == 1 ? 0 : HAS_DIVISOR));
    out.varint(zigzag(least));
    if (divisor != 1) {
      out.varint(divisor);
    }
    if (mode != OFFSETS) {
      out.varint(values[0]);
      residualBits = mode == RISING_STEPS ? toRisingSteps(values, count) : toSteps(values, count);
    }
    int bits = Buffers.bits(residualBits);
    out.u8(bits);
    if (isPackedWhole(count, bits)) {
      pack(values, count, bits, out);
    } else {
      writePlanes(values, count, bits, out);
    }
  }

  void read(Input in, long[] values, int count) {
    int tag = in.u8();
    Input.require(tag < 2 * HAS_DIVISOR && tag != HAS_DIVISOR, "an unknown kind of integers");
    long base = unzigzag(in.varint());
    if (tag == CONSTANT) {
      Arrays.fill(values, 0, count, base);
      return;
    }
    int mode = tag & ~HAS_DIVISOR;
    long divisor = (tag & HAS_DIVISOR) == 0 ? 1 : in.varint();
    if (mode != OFFSETS) {
      base += divisor * in.varint();
    }
    int bits = in.u8();
    Input.require(bits >= 1 && bits <= Long.SIZE, "integers of an impossible width");
    if (isPackedWhole(count, bits)) {
      unpack(in, values, count, bits);
    } else {
      readPlanes(in, values, count, bits);
    }
    switch (mode) {
      case OFFSETS -> fromOffsets(values, count, base, divisor);
      case RISING_STEPS -> fromRisingSteps(values, count, base, divisor);
      default -> fromSteps(values, count, base, divisor);
    }
  }

  /** Steps win when, on a sample, they are clearly shorter than the offsets. */
  private static int chooseMode(long[] values, int count, long greatest) {
    int stride = Math.max(1, count / SAMPLES);
    int samples = 0;
    int offsetBits = 0;
    int stepBits = 0;
    long anyStep = 0;
    for (int i = 1; i < count; i += stride) {
      long step = zigzag(values[i] - values[i - 1]);
      samples++;
      offsetBits += Buffers.bits(values[i]);
      stepBits += Buffers.bits(step);
      anyStep |= step;
    }
    boolean stepsWin;
    if (count < MIN_FOR_PLANES) {
      // Packed whole, every residual is as wide as the widest, and the first value is extra.
      stepsWin = Buffers.bits(anyStep) * count + 16 < Buffers.bits(greatest) * (count - 1);
    } else {
      stepsWin = stepBits + samples / 2 < offsetBits;
    }
    if (!stepsWin) {
      return OFFSETS;
    }
    return isRising(values, count) ? RISING_STEPS : SIGNED_STEPS;
  }

  private static boolean isRising(long[] values, int count) {
    for (int i = 1; i < count; i++) {
      if (values[i] < values[i - 1]) {
        return false;
      }
    }
    return true;
  }

  // Each loop is a method of its own, so that the JIT compiles it early and only once.

  /** Returns the OR of the steps. */
  private static long toRisingSteps(long[] values, int count) {
    long any = 0;
    long previous = values[0];
    for (int i = 0; i < count; i++) {
      long step = values[i] - previous;
      previous = values[i];
      values[i] = step;
      any |= step;
    }
    return any;
  }

  private static long toSteps(long[] values, int count) {
    long any = 0;
    long previous = values[0];
    for (int i = 0; i < count; i++) {
      long step = zigzag(values[i] - previous);
      previous = values[i];
      values[i] = step;
      any |= step;
    }
    return any;
  }

  private static void fromOffsets(long[] values, int count, long base, long divisor) {
    for (int i = 0; i < count; i++) {
      values[i] = base + values[i] * divisor;
    }
  }

  private static void fromRisingSteps(long[] values, int count, long value, long divisor) {
    for (int i = 0; i < count; i++) {
      value += values[i] * divisor;
      values[i] = value;
    }
  }

  private static void fromSteps(long[] values, int count, long value, long divisor) {
    for (int i = 0; i < count; i++) {
      value += unzigzag(values[i]) * divisor;
      values[i] = value;
    }
  }

  private static boolean isPackedWhole(int count, int bits) {
    return count < MIN_FOR_PLANES && bits <= MAX_PACKED_BITS;
  }

  private static void pack(long[] values, int count, int bits, Output out) {
    int size = (count * bits + 7) >>> 3;
    byte[] target = out.reserve(size);
    int at = out.size();
    long pending = 0;
    int filled = 0;
    for (int i = 0; i < count; i++) {
      pending |= values[i] << filled;
      filled += bits;
      Buffers.putWord(target, at, pending);
      at += filled >>> 3;
      pending >>>= filled & ~7;
      filled &= 7;
    }
    out.advance(size);
  }

  private static void unpack(Input in, long[] values, int count, int bits) {
    byte[] source = in.bytes();
    int start = in.take((count * bits + 7) >>> 3);
    long mask = (1L << bits) - 1;
    for (int i = 0, bit = 0; i < count; i++, bit += bits) {
      values[i] = Buffers.word(source, start + (bit >>> 3)) >>> (bit & 7) & mask;
    }
  }

  private void writePlanes(long[] values, int count, int bits, Output out) {
    for (int shift = 0; shift < bits; shift += Integer.SIZE) {
      int any = planes.split(values, count, shift);
      for (int i = 0; i < planesFor(bits - shift); i++) {
        runs.writePlane(planes.plane(i), count, 0, any >>> i * Byte.SIZE & 0xff, out);
      }
    }
  }

  private void readPlanes(Input in, long[] values, int count, int bits) {
    planes.reserve(count);
    for (int shift = 0; shift < bits; shift += Integer.SIZE) {
      int used = planesFor(bits - shift);
      for (int i = 0; i < used; i++) {
        runs.read(in, planes.plane(i), count);
      }
      if (bits <= Byte.SIZE) {
        widen(planes.plane(0), values, count);
      } else {
        planes.merge(used, values, count, shift);
      }
    }
  }

  private static int planesFor(int bitsLeft) {
    return Math.min(BytePlanes.COUNT, (bitsLeft + 7) >>> 3);
  }

  private static void widen(byte[] plane, long[] values, int count) {
    for (int i = 0; i < count; i++) {
      values[i] = plane[i] & 0xffL;
    }
  }

  private static long zigzag(long value) {
    return value << 1 ^ value >> 63;
  }

  private static long unzigzag(long value) {
    return value >>> 1 ^ -(value & 1);
  }

  /**
   * Four planes, which hold one half of each of some longs. Eight values are transposed at a time,
   * by swapping pairs of bytes and then single bytes between four words. The JIT does not vectorise
   * a loop that narrows longs to bytes.
   */
  private static final class BytePlanes {
    static final int COUNT = Integer.BYTES;

    private static final long HALF = 0xffffffffL;
    private static final long PAIRS = 0x0000ffff0000ffffL;
    private static final long BYTES = 0x00ff00ff00ff00ffL;

    private final byte[][] planes = new byte[COUNT][0];

    /** Makes room for so many values. The contents are undefined. */
    void reserve(int count) {
      for (int i = 0; i < COUNT; i++) {
        planes[i] = Buffers.atLeast(planes[i], count);
      }
    }

    byte[] plane(int index) {
      return planes[index];
    }

    /** Fills the planes with the 32 bits from {@code shift} on, and returns the OR of those. */
    int split(long[] values, int count, int shift) {
      reserve(count);
      int whole = count & -Long.BYTES;
      int any = splitEights(values, whole, shift);
      for (int i = whole; i < count; i++) {
        int half = (int) (values[i] >>> shift);
        any |= half;
        for (int plane = 0; plane < COUNT; plane++) {
          planes[plane][i] = (byte) (half >>> plane * Byte.SIZE);
        }
      }
      return any;
    }

    private int splitEights(long[] values, int count, int shift) {
      byte[] p0 = planes[0], p1 = planes[1], p2 = planes[2], p3 = planes[3];
      long any = 0;
      for (int i = 0; i < count; i += Long.BYTES) {
        long a = values[i] >>> shift & HALF | values[i + 4] >>> shift << 32;
        long b = values[i + 1] >>> shift & HALF | values[i + 5] >>> shift << 32;
        long c = values[i + 2] >>> shift & HALF | values[i + 6] >>> shift << 32;
        long d = values[i + 3] >>> shift & HALF | values[i + 7] >>> shift << 32;
        any |= a | b | c | d;
        long ac = (a >>> 16 ^ c) & PAIRS;
        long bd = (b >>> 16 ^ d) & PAIRS;
        a ^= ac << 16;
        b ^= bd << 16;
        c ^= ac;
        d ^= bd;
        long ab = (a >>> 8 ^ b) & BYTES;
        long cd = (c >>> 8 ^ d) & BYTES;
        putWord(p0, i, a ^ ab << 8);
        putWord(p1, i, b ^ ab);
        putWord(p2, i, c ^ cd << 8);
        putWord(p3, i, d ^ cd);
      }
      return (int) (any | any >>> 32);
    }

    /**
     * The reverse, from the first {@code used} planes. A shift of 0 replaces the values, and one of
     * 32 adds their high halves.
     */
    void merge(int used, long[] values, int count, int shift) {
      for (int plane = used; plane < COUNT; plane++) {
        Arrays.fill(planes[plane], 0, count, (byte) 0);
      }
      long kept = shift == 0 ? 0 : HALF;
      int whole = Objects.checkIndex(count, values.length + 1) & -Long.BYTES;
      mergeEights(values, whole, shift > 0);
      for (int i = whole; i < count; i++) {
        values[i] &= kept;
        for (int plane = 0; plane < used; plane++) {
          values[i] |= (planes[plane][i] & 0xffL) << shift + plane * Byte.SIZE;
        }
      }
    }

    private void mergeEights(long[] values, int count, boolean isHigh) {
      byte[] p0 = planes[0], p1 = planes[1], p2 = planes[2], p3 = planes[3];
      for (int i = 0; i < count; i += Long.BYTES) {
        long a = word(p0, i);
        long b = word(p1, i);
        long c = word(p2, i);
        long d = word(p3, i);
        long ab = (a >>> 8 ^ b) & BYTES;
        long cd = (c >>> 8 ^ d) & BYTES;
        a ^= ab << 8;
        b ^= ab;
        c ^= cd << 8;
        d ^= cd;
        long ac = (a >>> 16 ^ c) & PAIRS;
        long bd = (b >>> 16 ^ d) & PAIRS;
        putHalves(values, i, a ^ ac << 16, isHigh);
        putHalves(values, i + 1, b ^ bd << 16, isHigh);
        putHalves(values, i + 2, c ^ ac, isHigh);
        putHalves(values, i + 3, d ^ bd, isHigh);
      }
    }

    /** Not bounds-checked. */
    private static void putHalves(long[] values, int index, long halves, boolean isHigh) {
      long at = Platform.LONG_ARRAY_OFFSET + (long) index * Long.BYTES;
      long later = at + 4 * Long.BYTES;
      if (isHigh) {
        Platform.putInt(values, at + Integer.BYTES, (int) halves);
        Platform.putInt(values, later + Integer.BYTES, (int) (halves >>> 32));
      } else {
        Platform.putLong(values, at, halves & HALF);
        Platform.putLong(values, later, halves >>> 32);
      }
    }
  }
}
