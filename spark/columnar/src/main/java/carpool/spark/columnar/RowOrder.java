package carpool.spark.columnar;

import java.util.Arrays;

/** The partition of each buffered row, and the order that brings each block's rows together. */
final class RowOrder {
  private int[] partitionOfRow = new int[256];
  private int[] places = new int[0];
  private int[] sortedPartitions = new int[0];
  private int count;

  int count() {
    return count;
  }

  /** By row, its place after the last sort. */
  int[] places() {
    return places;
  }

  /** By place, the partition of the row that the last sort put there. */
  int[] sortedPartitions() {
    return sortedPartitions;
  }

  void clear() {
    count = 0;
  }

  void append(int partition) {
    if (count == partitionOfRow.length) {
      partitionOfRow = Arrays.copyOf(partitionOfRow, 2 * count);
    }
    partitionOfRow[count++] = partition;
  }

  /** Counts rows whose partitions {@link #route} will choose. */
  void appendUnrouted(int rows) {
    count += rows;
  }

  void route(ColumnRouter router, ColumnBuffer rows) {
    partitionOfRow = Buffers.atLeast(partitionOfRow, count);
    router.route(rows, count, partitionOfRow);
  }

  int[] countByPartition(int partitions) {
    int[] counts = new int[partitions];
    for (int i = 0; i < count; i++) {
      counts[partitionOfRow[i]]++;
    }
    return counts;
  }

  /**
   * A stable counting sort: rows whose partitions are in one group stay in the order in which they
   * came. Returns the place at which each group ends.
   *
   * @param groups by partition, a number below the number of partitions
   * @param counts by partition, its rows
   * @param notesPartitions whether {@link #sortedPartitions} will be asked for
   */
  int[] sortByGroup(int[] groups, int[] counts, boolean notesPartitions) {
    int[] next = new int[groups.length];
    for (int partition = 0; partition < groups.length; partition++) {
      next[groups[partition]] += counts[partition];
    }
    for (int group = 0, start = 0; group < next.length; group++) {
      int rows = next[group];
      next[group] = start;
      start += rows;
    }
    places = Buffers.atLeast(places, count);
    assignPlaces(groups, next);
    if (notesPartitions) {
      notePartitions();
    }
    return next;
  }

  private void assignPlaces(int[] groups, int[] next) {
    for (int i = 0; i < count; i++) {
      places[i] = next[groups[partitionOfRow[i]]]++;
    }
  }

  private void notePartitions() {
    sortedPartitions = Buffers.atLeast(sortedPartitions, count);
    for (int i = 0; i < count; i++) {
      sortedPartitions[places[i]] = partitionOfRow[i];
    }
  }
}
