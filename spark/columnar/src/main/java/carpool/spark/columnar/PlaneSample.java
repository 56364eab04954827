package carpool.spark.columnar;

import java.util.Arrays;

/**
 * Guesses whether zstd would beat bit packing on a plane. A call to zstd costs microseconds however
 * short its input, and most planes are noise. The guess is in integers, so every machine agrees.
 */
final class PlaneSample {
  private static final int SAMPLES = 384;

  /** From this length on, asking zstd costs little a byte, and it also finds repeated sequences. */
  private static final int ALWAYS_BYTES = 8192;

  /** What a frame and its Huffman table take at least, and the gain that pays for the call. */
  private static final int OVERHEAD_BYTES = 48;

  private static final int FIXED_POINT = 256;

  /** n log2(n), in fixed point. */
  private static final int[] N_LOG_N = new int[SAMPLES + 1];

  static {
    for (int n = 1; n <= SAMPLES; n++) {
      N_LOG_N[n] = (int) (FIXED_POINT * n * StrictMath.log(n) / StrictMath.log(2));
    }
  }

  private final int[] counts = new int[256];

  /** Every byte of the plane must lie in {@code least..greatest}, as unsigned. */
  boolean isWorthCompressing(byte[] plane, int length, int least, int greatest, int packedBytes) {
    if (packedBytes <= OVERHEAD_BYTES) {
      return false;
    }
    if (length >= ALWAYS_BYTES) {
      return true;
    }
    int samples = Math.min(SAMPLES, length - 1);
    int stride = (length - 1) / samples;
    Arrays.fill(counts, least, greatest + 1, 0);
    int changes = count(plane, samples, stride);
    int entropy = N_LOG_N[samples];
    int symbols = 0;
    for (int symbol = least; symbol <= greatest; symbol++) {
      int count = counts[symbol];
      entropy -= N_LOG_N[count];
      symbols += -count >>> 31;
    }
    // A sample looks more orderly than its source, by about 0.72 bits for each symbol seen.
    long sampleBits = entropy / FIXED_POINT + symbols * 3L / 4;
    long asSymbols = sampleBits * length / samples / Byte.SIZE + symbols / 4;
    long asRuns = 3L * changes * length / samples;
    return Math.min(asSymbols, asRuns) + OVERHEAD_BYTES < packedBytes - packedBytes / 16;
  }

  /** Counts the sampled bytes, and returns how many of them differ from the next. */
  private int count(byte[] plane, int samples, int stride) {
    int[] counts = this.counts;
    int changes = 0;
    for (int i = 0, at = 0; i < samples; i++, at += stride) {
      int pair = Buffers.getInt(plane, at);
      counts[pair & 0xff]++;
      // Without a branch, which a plane of few symbols would make unpredictable.
      changes += -((pair ^ pair >>> Byte.SIZE) & 0xff) >>> 31;
    }
    return changes;
  }
}
