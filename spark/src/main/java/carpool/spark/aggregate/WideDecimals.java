package carpool.spark.aggregate;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.apache.spark.sql.types.Decimal;

/**
 * Decimals of over 18 digits as two longs: the high and the low half of the unscaled value. The low
 * half has its top bit flipped, so that both are ordered as signed numbers.
 */
public final class WideDecimals {
  private static final long SMALLEST_OF_19_DIGITS = 1_000_000_000_000_000_000L;

  private WideDecimals() {}

  /** The value must have the scale of its type. */
  public static void store(Decimal value, long[] records, int at) {
    BigDecimal exact = value.toJavaBigDecimal();
    if (exact.precision() <= Decimal.MAX_LONG_DIGITS()) {
      long unscaled = exact.scaleByPowerOfTen(exact.scale()).longValue();
      records[at] = unscaled >> 63;
      records[at + 1] = unscaled ^ Long.MIN_VALUE;
    } else {
      BigInteger unscaled = exact.unscaledValue();
      records[at] = unscaled.shiftRight(Long.SIZE).longValue();
      records[at + 1] = unscaled.longValue() ^ Long.MIN_VALUE;
    }
  }

  public static Decimal load(long[] records, int at, int precision, int scale) {
    long high = records[at];
    long low = records[at + 1] ^ Long.MIN_VALUE;
    boolean isSmall =
        high == low >> 63 && low > -SMALLEST_OF_19_DIGITS && low < SMALLEST_OF_19_DIGITS;
    // Spark does arithmetic on a decimal that fits a long without BigDecimal.
    if (isSmall && scale <= Decimal.MAX_LONG_DIGITS()) {
      return Decimal.createUnsafe(low, precision, scale);
    }
    byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
    return Decimal.apply(new BigDecimal(new BigInteger(bytes), scale), precision, scale);
  }
}
