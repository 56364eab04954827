package carpool.spark.aggregate;

/**
 * Turns the bits of a floating-point number into a signed integer that is ordered as the number is.
 * Applied again, it gives the bits back.
 */
public final class OrderedFloats {
  private OrderedFloats() {}

  public static int ordered(int bits) {
    return bits ^ bits >> 31 >>> 1;
  }

  public static long ordered(long bits) {
    return bits ^ bits >> 63 >>> 1;
  }
}
