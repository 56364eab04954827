package carpool.cli.setup;

import carpool.metadata.common.UserError;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a node's processes may use together. Disk is a ceiling, not a reservation.
 *
 * @param diskBytesPerSecond null if it is not known
 */
public record NodeSize(int cores, long memoryBytes, long diskBytes, Long diskBytesPerSecond) {
  static final long MIB = 1L << 20;
  static final long GIB = 1L << 30;

  /** Spark refuses a heap much smaller than this leaves it. */
  static final long MIN_MEMORY_BYTES = 700 * MIB;

  private static final Pattern BYTES = Pattern.compile("(\\d{1,7}(?:\\.\\d+)?) ?([kmgt])i?b?");

  public NodeSize {
    if (cores < 1 || memoryBytes < MIN_MEMORY_BYTES) {
      throw new UserError("a node needs at least 1 core and 700m of memory.");
    }
  }

  NodeSize(int cores, long memoryBytes, long diskBytes) {
    this(cores, memoryBytes, diskBytes, null);
  }

  static NodeSize standard(int cores) {
    return new NodeSize(cores, cores * 1536L * MIB, cores * 16L * GIB);
  }

  NodeSize withMemoryScaled(double factor) {
    long scaledBytes = (long) (memoryBytes * factor) / MIB * MIB;
    return new NodeSize(
        cores, Math.max(MIN_MEMORY_BYTES, scaledBytes), diskBytes, diskBytesPerSecond);
  }

  /**
   * Reads a number of bytes, or {@code 700m} or {@code 1.5g}, in powers of 1024 as the JVM and
   * Spark do.
   */
  public static long parseBytes(String text) {
    if (text.matches("\\d{1,18}")) {
      return Long.parseLong(text);
    }
    Matcher size = BYTES.matcher(text.toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new UserError(
          "'" + text + "' is not a size. Write it as \"700m\", \"1.5g\" or \"2t\".");
    }
    int power = "kmgt".indexOf(size.group(2)) + 1;
    return (long) (Double.parseDouble(size.group(1)) * Math.pow(1024, power));
  }
}
