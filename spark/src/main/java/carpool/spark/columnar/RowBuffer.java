package carpool.spark.columnar;

import java.lang.ref.SoftReference;
import java.util.Arrays;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.unsafe.Platform;

/** Copies of unsafe rows, end to end in the order they came, each with its partition. */
final class RowBuffer {
  /** What {@link #rows}, {@link #sortedRows} and {@link #partitionOfRow} take for each row. */
  static final int BOOKKEEPING_BYTES = 20;

  /** Growing a buffer afresh was a third of a short task's encoding, so a thread keeps its last. */
  private static final ThreadLocal<SoftReference<RowBuffer>> SPARE = new ThreadLocal<>();

  private byte[] bytes = new byte[16 << 10];
  private int size;
  private long[] rows = new long[256];
  private long[] sortedRows = new long[0];
  private int[] partitionOfRow = new int[rows.length];
  private int[] sortedPartitions = new int[0];
  private int count;

  /** An empty buffer, which is the caller's alone until it is released. */
  static RowBuffer acquire() {
    SoftReference<RowBuffer> reference = SPARE.get();
    SPARE.remove();
    RowBuffer spare = reference == null ? null : reference.get();
    return spare == null ? new RowBuffer() : spare;
  }

  void release() {
    clear();
    SPARE.set(new SoftReference<>(this));
  }

  byte[] bytes() {
    return bytes;
  }

  int count() {
    return count;
  }

  /** The rows as spans of {@link #bytes}, as the last sort left them. */
  long[] sortedRows() {
    return sortedRows;
  }

  /** The partition of each of {@link #sortedRows}. Only {@link #sortByGroup} sets them. */
  int[] sortedPartitions() {
    return sortedPartitions;
  }

  void clear() {
    size = 0;
    count = 0;
  }

  void append(int partition, UnsafeRow row) {
    int length = row.getSizeInBytes();
    if (bytes.length - Buffers.SLACK - size < length) {
      bytes = Buffers.extended(bytes, (long) size + length);
    }
    if (count == rows.length) {
      rows = Arrays.copyOf(rows, 2 * count);
      partitionOfRow = Arrays.copyOf(partitionOfRow, 2 * count);
    }
    if (row.getBaseObject() instanceof byte[] source) {
      // Unlike the general copy, this is fast even before the JIT's last tier has been here.
      int offset = (int) (row.getBaseOffset() - Platform.BYTE_ARRAY_OFFSET);
      System.arraycopy(source, offset, bytes, size, length);
    } else {
      row.writeToMemory(bytes, (long) Platform.BYTE_ARRAY_OFFSET + size);
    }
    rows[count] = Spans.span(size, length);
    partitionOfRow[count++] = partition;
    size += length;
  }

  int[] countByPartition(int partitions) {
    int[] counts = new int[partitions];
    for (int i = 0; i < count; i++) {
      counts[partitionOfRow[i]]++;
    }
    return counts;
  }

  /** A stable counting sort. Returns where in {@link #sortedRows} each partition ends. */
  int[] sortByPartition(int partitions) {
    int[] next = toStarts(countByPartition(partitions));
    sortedRows = Buffers.atLeast(sortedRows, count);
    for (int i = 0; i < count; i++) {
      sortedRows[next[partitionOfRow[i]]++] = rows[i];
    }
    return next;
  }

  /**
   * The same, but rows whose partitions are in one group stay in the order in which they came.
   *
   * @param groups by partition, a number below the number of partitions
   */
  int[] sortByGroup(int[] groups) {
    int[] counts = new int[groups.length];
    for (int i = 0; i < count; i++) {
      counts[groups[partitionOfRow[i]]]++;
    }
    int[] next = toStarts(counts);
    sortedRows = Buffers.atLeast(sortedRows, count);
    sortedPartitions = Buffers.atLeast(sortedPartitions, count);
    for (int i = 0; i < count; i++) {
      int place = next[groups[partitionOfRow[i]]]++;
      sortedRows[place] = rows[i];
      sortedPartitions[place] = partitionOfRow[i];
    }
    return next;
  }

  private static int[] toStarts(int[] counts) {
    for (int i = 0, start = 0; i < counts.length; i++) {
      int rows = counts[i];
      counts[i] = start;
      start += rows;
    }
    return counts;
  }
}
