package carpool.shuffle.worker;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.link.WireWriter;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** Feeds mutations of valid inputs to a parser. {@code -Dcarpool.fuzz.inputs} says how many. */
final class Fuzzer {
  private static final int INPUTS = Integer.getInteger("carpool.fuzz.inputs", 10_000);
  private static final long MAX_ALLOCATED_BYTES = 8 << 20;

  interface Target {
    /** Throws only if the input did harm. Returns whether it was taken for valid. */
    boolean accepts(byte[] input) throws IOException;
  }

  private Fuzzer() {}

  static void fuzz(List<byte[]> seeds, Target target) throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (byte[] seed : seeds) {
      assertThat(target.accepts(seed)).as("the seed %s", hex(seed)).isTrue();
    }
    Random random = new Random(3);
    int accepted = 0;
    for (int i = 0; i < INPUTS; i++) {
      byte[] input = mutate(seeds.get(random.nextInt(seeds.size())), random);
      long before = threads.getCurrentThreadAllocatedBytes();
      try {
        accepted += target.accepts(input) ? 1 : 0;
        assertThat(threads.getCurrentThreadAllocatedBytes() - before)
            .isLessThan(MAX_ALLOCATED_BYTES);
      } catch (IOException | RuntimeException | Error e) {
        throw new AssertionError("input %d, %s: %s".formatted(i, hex(input), e), e);
      }
    }
    assertThat(accepted).isStrictlyBetween(0, INPUTS);
  }

  private static String hex(byte[] bytes) {
    return HexFormat.of().formatHex(bytes);
  }

  private static byte[] mutate(byte[] seed, Random random) {
    byte[] input = seed.clone();
    for (int changes = random.nextInt(4); changes > 0 && input.length > 0; changes--) {
      int at = random.nextInt(input.length);
      switch (random.nextInt(6)) {
        case 0 -> input[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> input[at] = (byte) random.nextInt();
        case 2 -> input[at] = (byte) random.nextInt(3);
        case 3 -> input = Arrays.copyOf(input, random.nextInt(input.length + 8));
        case 4 -> input = withVarint(input, at, Long.MAX_VALUE >>> 32 * random.nextInt(2));
        default -> input = withVarint(input, at, random.nextLong() >>> 1 + random.nextInt(63));
      }
    }
    return input;
  }

  private static byte[] withVarint(byte[] input, int at, long value) {
    return new WireWriter()
        .raw(input, 0, at)
        .varint(value)
        .raw(input, at + 1, input.length - at - 1)
        .toBytes();
  }
}
