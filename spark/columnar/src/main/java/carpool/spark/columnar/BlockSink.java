package carpool.spark.columnar;

/** Where a {@link PartitionedEncoder} puts its blocks. */
@FunctionalInterface
public interface BlockSink {
  /** Takes one whole block. The array is the encoder's, and is reused once this returns. */
  void write(int share, byte[] bytes, int offset, int length);
}
