package carpool.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Feeds a parser seeded mutations of valid inputs: as many as -Dcarpool.fuzz.inputs says. */
public final class Fuzzer {
  private static final int INPUTS = Integer.getInteger("carpool.fuzz.inputs", 10_000);
  private static final byte[] EDGES = {0, 1, 0x7F, (byte) 0x80, (byte) 0xFF};
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private Fuzzer() {}

  /** The parser may throw only {@link MalformedException}, and allocate only so much an input. */
  public static void fuzz(List<byte[]> valid, long maxAllocatedBytes, Consumer<byte[]> parser) {
    valid.forEach(parser);
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < INPUTS; i++) {
      byte[] input = valid.get(random.nextInt(valid.size()));
      for (int changes = 1 + random.nextInt(4); changes > 0 && input.length > 0; changes--) {
        input = mutate(input, random);
      }
      long before = THREADS.getCurrentThreadAllocatedBytes();
      try {
        parser.accept(input);
      } catch (MalformedException e) {
        refused++;
      } catch (RuntimeException e) {
        throw new AssertionError("crashed on " + HexFormat.of().formatHex(input), e);
      }
      assertThat(THREADS.getCurrentThreadAllocatedBytes() - before).isLessThan(maxAllocatedBytes);
    }
    assertThat(refused).isPositive();
  }

  private static byte[] mutate(byte[] input, Random random) {
    byte[] output = input.clone();
    // Structure is mostly at the start.
    int at = random.nextInt(random.nextBoolean() ? input.length : Math.min(input.length, 32));
    int end = Math.min(input.length, at + 1 + random.nextInt(10));
    switch (random.nextInt(6)) {
      case 0 -> output[at] ^= (byte) (1 << random.nextInt(8));
      case 1 -> output[at] = (byte) random.nextInt();
      case 2 -> Arrays.fill(output, at, end, EDGES[random.nextInt(EDGES.length)]);
      case 3 -> output = Arrays.copyOf(input, at);
      case 4 -> output = splice(input, at, end);
      default -> output = splice(input, end, at);
    }
    return output;
  }

  /** Drops or repeats a stretch. */
  private static byte[] splice(byte[] input, int headEnd, int tailStart) {
    return new WireWriter()
        .raw(input, 0, headEnd)
        .raw(input, tailStart, input.length - tailStart)
        .toBytes();
  }
}
