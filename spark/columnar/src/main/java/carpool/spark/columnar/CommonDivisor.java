package carpool.spark.columnar;

/**
 * Finds and removes the unit that values are counted in, such as the milliseconds in microsecond
 * timestamps. Hardware division is slow, so exact division is done by a multiplicative inverse
 * (Granlund and Montgomery, "Division by invariant integers using multiplication", section 9).
 */
final class CommonDivisor {
  /** With fewer values, a divisor is chance and costs as much as it saves. */
  private static final int MIN_VALUES = 4;

  private CommonDivisor() {}

  /** The greatest divisor of every {@code value - least}, or 1 if it is not worth having. */
  static long find(long[] values, int count, long least, long range) {
    if (count < MIN_VALUES || range < 0) {
      return 1;
    }
    long divisor = range;
    int next = 0;
    while (divisor > 1) {
      next = firstIndivisible(values, next, count, least, range, divisor);
      if (next == count) {
        break;
      }
      divisor = gcd(divisor, values[next] - least);
    }
    return divisor;
  }

  /** Replaces each value by {@code (value - least) / divisor}, which must be exact. */
  static void divide(long[] values, int count, long least, long divisor) {
    if (divisor == 1) {
      for (int i = 0; i < count; i++) {
        values[i] -= least;
      }
      return;
    }
    int twos = Long.numberOfTrailingZeros(divisor);
    long inverse = inverse(divisor >>> twos);
    for (int i = 0; i < count; i++) {
      values[i] = ((values[i] - least) >>> twos) * inverse;
    }
  }

  private static int firstIndivisible(
      long[] values, int from, int count, long least, long range, long divisor) {
    int twos = Long.numberOfTrailingZeros(divisor);
    long inverse = inverse(divisor >>> twos);
    long greatestQuotient = range / divisor;
    for (int i = from; i < count; i++) {
      long quotient = Long.rotateRight((values[i] - least) * inverse, twos);
      if (quotient < 0 || quotient > greatestQuotient) {
        return i;
      }
    }
    return count;
  }

  /** Modulo 2^64, by Newton's method: each round doubles the three bits that start out right. */
  private static long inverse(long odd) {
    long inverse = odd;
    for (int round = 0; round < 5; round++) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  /** Stein's algorithm, for positive numbers. */
  private static long gcd(long a, long b) {
    int twos = Long.numberOfTrailingZeros(a | b);
    a >>>= Long.numberOfTrailingZeros(a);
    while (b != 0) {
      b >>>= Long.numberOfTrailingZeros(b);
      long difference = Math.abs(a - b);
      a = Math.min(a, b);
      b = difference;
    }
    return a << twos;
  }
}
