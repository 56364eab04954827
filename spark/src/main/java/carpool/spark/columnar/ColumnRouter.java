package carpool.spark.columnar;

import java.util.Arrays;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.StringType;

/**
 * Chooses the partitions of a {@link PartitionedEncoder}'s buffered rows from their key columns, in
 * one loop for each key. Thread-safe. See journal/map-side-cpu.md.
 */
public abstract class ColumnRouter {
  /** For a shuffle that has one partition. */
  public static final ColumnRouter SINGLE =
      new ColumnRouter() {
        @Override
        void route(ColumnBuffer rows, int count, int[] partitions) {
          Arrays.fill(partitions, 0, count, 0);
        }
      };

  ColumnRouter() {}

  /**
   * Whether equal values of the type have equal bits, and are ordered as those are. Floats are not,
   * because of NaN and -0.0.
   */
  public static boolean canRouteBy(DataType type) {
    if (type instanceof StringType string) {
      return string.isUTF8BinaryCollation();
    }
    if (type instanceof DecimalType decimal) {
      return decimal.precision() <= Decimal.MAX_LONG_DIGITS();
    }
    return BatchRow.canCopy(type) && !(type instanceof FloatType || type instanceof DoubleType);
  }

  /** Sets the partition of each of the first {@code count} rows. */
  abstract void route(ColumnBuffer rows, int count, int[] partitions);
}
