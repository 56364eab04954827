package carpool.spark.columnar;

/**
 * Doubles, given and returned as their bits. Most doubles in logs are short decimals, and are far
 * smaller as scaled integers. That form is used only if every value comes back bit for bit, which
 * rules out NaN and -0.0.
 *
 * <pre>
 * doubles = (places:u8 | BITS) integers
 * </pre>
 */
final class DoubleCodec {
  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12
  };
  private static final int BITS = POWERS_OF_TEN.length;

  private final IntegerCodec integers;
  private long[] scaled = new long[0];

  DoubleCodec(IntegerCodec integers) {
    this.integers = integers;
  }

  /** Writes at least one value, and leaves the array's contents undefined. */
  void write(long[] values, int count, Output out) {
    scaled = Buffers.atLeast(scaled, count);
    int places = 0;
    while (places < BITS) {
      int misfit = scale(values, count, POWERS_OF_TEN[places], scaled);
      if (misfit == count) {
        break;
      }
      do {
        places++;
      } while (places < BITS && !fits(values[misfit], POWERS_OF_TEN[places]));
    }
    out.u8(places);
    integers.write(places == BITS ? values : scaled, count, out);
  }

  void read(Input in, long[] values, int count) {
    int places = in.u8();
    Input.require(places <= BITS, "an unknown kind of doubles");
    integers.read(in, values, count);
    if (places < BITS) {
      double power = POWERS_OF_TEN[places];
      for (int i = 0; i < count; i++) {
        values[i] = unscale(values[i], power);
      }
    }
  }

  /** Returns the index of the first value that does not fit, or the count. */
  private static int scale(long[] values, int count, double power, long[] scaled) {
    for (int i = 0; i < count; i++) {
      scaled[i] = scale(values[i], power);
      if (unscale(scaled[i], power) != values[i]) {
        return i;
      }
    }
    return count;
  }

  private static boolean fits(long bits, double power) {
    return unscale(scale(bits, power), power) == bits;
  }

  private static long scale(long bits, double power) {
    return (long) Math.rint(Double.longBitsToDouble(bits) * power);
  }

  private static long unscale(long scaled, double power) {
    return Double.doubleToRawLongBits(scaled / power);
  }
}
