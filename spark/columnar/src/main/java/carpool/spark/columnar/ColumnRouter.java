package carpool.spark.columnar;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DoubleType;
import org.apache.spark.sql.types.FloatType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.hash.Murmur3_x86_32;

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

  /** Gives the partitions of Spark's {@code pmod(hash(keys), partitions)}. */
  public static final class HashRouter extends ColumnRouter {
    private final int[] fields;
    private final int seed;
    private final int partitionCount;

    /**
     * @param fields the keys, whose types must pass {@link #canRouteBy}
     */
    public HashRouter(int[] fields, int seed, int partitionCount) {
      this.fields = fields;
      this.seed = seed;
      this.partitionCount = partitionCount;
    }

    @Override
    void route(ColumnBuffer rows, int count, int[] partitions) {
      int[] hashes = partitions;
      Arrays.fill(hashes, 0, count, seed);
      for (int field : fields) {
        byte[] nulls = rows.hasNulls(field) ? rows.nulls() : null;
        int start = rows.start(field);
        if (rows.shape(field).isSpan()) {
          hashStrings(rows.text(), rows.values(), nulls, start, hashes, count);
        } else if (isHashedAsLong(rows.shape(field).type())) {
          hashLongs(rows.values(), nulls, start, hashes, count);
        } else {
          hashInts(rows.values(), nulls, start, hashes, count);
        }
      }
      toPartitions(hashes, count);
    }

    private static boolean isHashedAsLong(DataType type) {
      return type instanceof DecimalType || CodeGenerator.javaType(type).equals("long");
    }

    // A null leaves the hash as it is.

    private static void hashInts(long[] values, byte[] nulls, int start, int[] hashes, int count) {
      for (int i = 0; i < count; i++) {
        if (nulls == null || nulls[start + i] == 0) {
          hashes[i] = Murmur3_x86_32.hashInt((int) values[start + i], hashes[i]);
        }
      }
    }

    private static void hashLongs(long[] values, byte[] nulls, int start, int[] hashes, int count) {
      for (int i = 0; i < count; i++) {
        if (nulls == null || nulls[start + i] == 0) {
          hashes[i] = Murmur3_x86_32.hashLong(values[start + i], hashes[i]);
        }
      }
    }

    private static void hashStrings(
        byte[] text, long[] spans, byte[] nulls, int start, int[] hashes, int count) {
      for (int i = 0; i < count; i++) {
        if (nulls == null || nulls[start + i] == 0) {
          long span = spans[start + i];
          long address = (long) Platform.BYTE_ARRAY_OFFSET + Spans.offset(span);
          hashes[i] = Murmur3_x86_32.hashUnsafeBytes(text, address, Spans.length(span), hashes[i]);
        }
      }
    }

    private void toPartitions(int[] hashes, int count) {
      int partitionCount = this.partitionCount;
      for (int i = 0; i < count; i++) {
        int remainder = hashes[i] % partitionCount;
        // Half of the hashes are negative, so a branch here would be unpredictable.
        hashes[i] = remainder + (remainder >> 31 & partitionCount);
      }
    }
  }

  /** Gives the partitions {@code pmod(key >> shift, partitions)}, and 0 for a null. */
  public static final class StripeRouter extends ColumnRouter {
    private final int field;
    private final int shift;
    private final int partitionCount;

    /**
     * @param field the key, which is an integer
     */
    public StripeRouter(int field, int shift, int partitionCount) {
      this.field = field;
      this.shift = shift;
      this.partitionCount = partitionCount;
    }

    @Override
    void route(ColumnBuffer rows, int count, int[] partitions) {
      long[] values = rows.values();
      int start = rows.start(field);
      for (int i = 0; i < count; i++) {
        int remainder = (int) ((values[start + i] >> shift) % partitionCount);
        partitions[i] = remainder + (remainder >> 31 & partitionCount);
      }
    }
  }

  /** Sends to partition p the keys above bound p - 1, up to and including bound p. */
  public static final class RangeRouter extends ColumnRouter {
    /** A field of the rows, whose type must pass {@link #canRouteBy}. */
    public record Key(int field, DataType type, boolean isAscending, boolean nullsFirst) {}

    private final Key[] keys;
    private final ColumnBuffer bounds = new ColumnBuffer();
    private final int boundCount;

    /** The bounds' {@link #prefix}es, padded with the greatest long to a power of two. */
    private final long[] prefixes;

    /**
     * @param sortedBounds each begins with the keys
     */
    public RangeRouter(List<Key> keys, List<UnsafeRow> sortedBounds) {
      this.keys = keys.toArray(Key[]::new);
      boundCount = sortedBounds.size();
      bounds.reset(keys.stream().map(key -> Shape.of(key.type)).toList(), boundCount);
      RowTile tile = new RowTile(bounds, IntStream.range(0, keys.size()).toArray());
      for (int bound = 0; bound < boundCount; bound++) {
        tile.add(bound, sortedBounds.get(bound));
      }
      tile.drain();
      prefixes = new long[Integer.highestOneBit(2 * boundCount + 1)];
      boolean isSpan = bounds.shape(0).isSpan();
      Arrays.setAll(prefixes, i -> i < boundCount ? prefix(bounds, 0, isSpan, i) : Long.MAX_VALUE);
    }

    @Override
    void route(ColumnBuffer rows, int count, int[] partitions) {
      int field = keys[0].field;
      boolean isSpan = rows.shape(field).isSpan();
      for (int row = 0; row < count; row++) {
        long prefix = prefix(rows, field, isSpan, row);
        int low = boundsBelow(prefix);
        partitions[row] = prefixes[low] == prefix ? search(rows, row, low) : low;
      }
    }

    /** A number from the first key. Of two rows, the one with the lesser number sorts first. */
    private long prefix(ColumnBuffer rows, int field, boolean isSpan, int row) {
      Key key = keys[0];
      if (isNull(rows, field, row)) {
        return key.nullsFirst ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
      long value = rows.values()[rows.start(field) + row];
      long ascending = isSpan ? Spans.sortKey(rows.text(), value, 0, 0) : value;
      return key.isAscending ? ascending : ~ascending;
    }

    /** A binary search without branches, which scattered keys would make unpredictable. */
    private int boundsBelow(long prefix) {
      int low = 0;
      for (int step = prefixes.length >>> 1; step > 0; step >>>= 1) {
        long bound = prefixes[low + step - 1];
        long difference = bound - prefix;
        // The sign of the difference, corrected for overflow.
        long isLess = difference ^ (bound ^ prefix) & (difference ^ bound);
        low += step & (int) (isLess >> 63);
      }
      return low;
    }

    /** The first bound from {@code low} on that the row does not exceed, by all its keys. */
    private int search(ColumnBuffer rows, int row, int low) {
      int high = boundCount;
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compare(rows, row, middle) > 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }

    private int compare(ColumnBuffer rows, int row, int bound) {
      for (int k = 0; k < keys.length; k++) {
        Key key = keys[k];
        boolean isNull = isNull(rows, key.field, row);
        if (isNull != isNull(bounds, k, bound)) {
          return isNull == key.nullsFirst ? -1 : 1;
        }
        if (!isNull) {
          long value = rows.values()[rows.start(key.field) + row];
          long limit = bounds.values()[bounds.start(k) + bound];
          int order =
              bounds.shape(k).isSpan()
                  ? compareStrings(rows.text(), value, limit)
                  : Long.compare(value, limit);
          if (order != 0) {
            return key.isAscending ? order : -order;
          }
        }
      }
      return 0;
    }

    private int compareStrings(byte[] text, long span, long bound) {
      return Arrays.compareUnsigned(
          text,
          Spans.offset(span),
          Spans.end(span),
          bounds.text(),
          Spans.offset(bound),
          Spans.end(bound));
    }

    private static boolean isNull(ColumnBuffer rows, int field, int row) {
      return rows.hasNulls(field) && rows.nulls()[rows.start(field) + row] != 0;
    }
  }
}
