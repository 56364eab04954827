package carpool.shuffle.protocol;

import carpool.link.Digest;

/**
 * A checksum of a set, made by adding a hash of each element. The coordinator can therefore build
 * it in whatever order map outputs are accepted, without keeping them. Two sums are equal only if
 * they have the same elements, each the same number of times. Not thread-safe.
 */
public final class ChecksumSum {
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private long high;
  private long low;

  /** What stands for a map output in a sum. */
  public static Digest outputKey(int input, Digest checksum) {
    return Digest.hasher().putLong(input).putDigest(checksum).finish();
  }

  public void addOutput(Digest outputKey) {
    high += outputKey.high();
    low += outputKey.low();
  }

  public void removeOutput(Digest outputKey) {
    high -= outputKey.high();
    low -= outputKey.low();
  }

  /** Adds one piece of a map output. A piece without rows is never sent, and counts for nothing. */
  public void addPiece(Digest outputKey, int partition, long bytes) {
    if (bytes > 0) {
      long piece = mix(bytes * GOLDEN_RATIO + partition);
      high += mix(outputKey.high() ^ piece);
      low += mix(outputKey.low() + piece);
    }
  }

  public Digest value() {
    return new Digest(high, low);
  }

  /** The finalizer of SplitMix64. A large stage has a billion pieces, so it must be cheap. */
  private static long mix(long value) {
    value = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    value = (value ^ value >>> 27) * 0x94D049BB133111EBL;
    return value ^ value >>> 31;
  }
}
