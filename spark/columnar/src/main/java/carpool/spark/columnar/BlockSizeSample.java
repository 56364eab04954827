package carpool.spark.columnar;

import java.io.Serializable;

/**
 * What some of a stage's rows took as they were written, and what the same rows take in one large
 * block. Small blocks encode worse, and a shuffle's gain must not be measured against them.
 */
public record BlockSizeSample(long writtenBytes, long largeBlockBytes) implements Serializable {
  public static final BlockSizeSample NONE = new BlockSizeSample(0, 0);

  public BlockSizeSample plus(BlockSizeSample other) {
    return new BlockSizeSample(
        writtenBytes + other.writtenBytes, largeBlockBytes + other.largeBlockBytes);
  }

  /** The part of the written bytes that large blocks would need. It is 1 if nothing is known. */
  public double ratio() {
    return writtenBytes == 0 ? 1 : Math.min(1, (double) largeBlockBytes / writtenBytes);
  }
}
