package carpool.metadata.catalog;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Base64;

/**
 * The bytes that each column takes for one row in a shuffle, as the loader measured them on a
 * sample. Every daemon holds the catalog, so a column has one byte: its width's logarithm.
 */
public record ColumnBytes(@JsonValue String encoded) {
  /** A wider table is not measured, since each of its segments would repeat the list. */
  public static final int MAX_COLUMNS = 256;

  private static final double STEPS_PER_DOUBLING = 8;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public ColumnBytes {
    Base64.getDecoder().decode(encoded);
  }

  /** Each is kept to within 5%, between 1/65,536 and 60,000 bytes. */
  public static ColumnBytes of(double[] widths) {
    byte[] steps = new byte[widths.length];
    for (int i = 0; i < widths.length; i++) {
      long step = Math.round(STEPS_PER_DOUBLING * StrictMath.log(widths[i]) / StrictMath.log(2));
      steps[i] = (byte) Math.max(Byte.MIN_VALUE, Math.min(Byte.MAX_VALUE, step));
    }
    return new ColumnBytes(Base64.getEncoder().withoutPadding().encodeToString(steps));
  }

  public double[] widths() {
    byte[] steps = Base64.getDecoder().decode(encoded);
    double[] widths = new double[steps.length];
    for (int i = 0; i < widths.length; i++) {
      widths[i] = StrictMath.pow(2, steps[i] / STEPS_PER_DOUBLING);
    }
    return widths;
  }
}
