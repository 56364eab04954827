package carpool.spark.columnar;

import java.util.Arrays;
import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.hash.Murmur3_x86_32;

/** Gives the partitions of Spark's {@code pmod(hash(keys), partitions)}. */
public final class HashRouter extends ColumnRouter {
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
