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

  boolean isWorthCompressing(byte[] plane, int length, int packedBytes) {
    if (packedBytes <= OVERHEAD_BYTES) {
      return false;
    }
    if (length >= ALWAYS_BYTES) {
      return true;
    }
    int samples = Math.min(SAMPLES, length - 1);
    int stride = (length - 1) / samples;
    int changes = 0;
    Arrays.fill(counts, 0);
    for (int i = 0, at = 0; i < samples; i++, at += stride) {
      counts[plane[at] & 0xff]++;
      changes += plane[at] == plane[at + 1] ? 0 : 1;
    }
    int entropy = N_LOG_N[samples];
    int symbols = 0;
    for (int count : counts) {
      entropy -= N_LOG_N[count];
      symbols += -count >>> 31;
    }
    // A sample looks more orderly than its source, by about 0.72 bits for each symbol seen.
    long sampleBits = entropy / FIXED_POINT + symbols * 3L / 4;
    long asSymbols = sampleBits * length / samples / Byte.SIZE + symbols / 4;
    long asRuns = 3L * changes * length / samples;
    return Math.min(asSymbols, asRuns) + OVERHEAD_BYTES < packedBytes - packedBytes / 16;
  }
}
