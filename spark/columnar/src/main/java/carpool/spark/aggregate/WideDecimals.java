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
  private WideDecimals() {}

  /** The value must have the scale of its type. */
  public static void store(Decimal value, long[] records, int at) {
    long unscaled = CompactDecimals.unscaled(value, value.scale());
    if (unscaled != CompactDecimals.TOO_LARGE) {
      records[at] = unscaled >> 63;
      records[at + 1] = unscaled ^ Long.MIN_VALUE;
    } else {
      BigInteger large = value.toJavaBigDecimal().unscaledValue();
      records[at] = large.shiftRight(Long.SIZE).longValue();
      records[at + 1] = large.longValue() ^ Long.MIN_VALUE;
    }
  }

  /** As a {@code BigDecimal}, which is how Spark reads it from a row. */
  public static Decimal load(long[] records, int at, int precision, int scale) {
    long high = records[at];
    long low = records[at + 1] ^ Long.MIN_VALUE;
    if (high == low >> 63) {
      return Decimal.apply(BigDecimal.valueOf(low, scale), precision, scale);
    }
    byte[] bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array();
    return Decimal.apply(new BigDecimal(new BigInteger(bytes), scale), precision, scale);
  }

  /** As a long if it is small enough, for {@link CompactDecimals}. */
  public static Decimal loadCompact(long[] records, int at, int precision, int scale) {
    long low = records[at + 1] ^ Long.MIN_VALUE;
    boolean isSmall =
        records[at] == low >> 63 && CompactDecimals.checked(low) != CompactDecimals.TOO_LARGE;
    return isSmall && scale >= 0 && scale <= Decimal.MAX_LONG_DIGITS()
        ? Decimal.createUnsafe(low, precision, scale)
        : load(records, at, precision, scale);
  }
}
