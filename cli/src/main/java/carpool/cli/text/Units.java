package carpool.cli.text;

import java.util.Locale;

/** Quantities as people read them. */
public final class Units {
  private static final String[] BYTE_UNITS = {"kB", "MB", "GB", "TB", "PB", "EB"};

  private Units() {}

  /** In powers of 1000, as link rates are. */
  public static String bytes(long bytes) {
    if (bytes < 1000) {
      return bytes + " B";
    }
    double value = bytes / 1000.0;
    int unit = 0;
    for (; value >= 999.95; unit++) {
      value /= 1000;
    }
    return String.format(Locale.ROOT, "%.1f %s", value, BYTE_UNITS[unit]);
  }

  public static String count(long count) {
    return String.format(Locale.ROOT, "%,d", count);
  }

  public static String seconds(double seconds) {
    return String.format(Locale.ROOT, "%.1f s", seconds);
  }

  /** In seconds, minutes or hours, whichever suits. */
  public static String duration(double seconds) {
    if (seconds < 200) {
      return seconds(seconds);
    }
    return seconds < 3600
        ? String.format(Locale.ROOT, "%.1f min", seconds / 60)
        : String.format(Locale.ROOT, "%,.1f h", seconds / 3600);
  }

  public static String percent(double share) {
    return String.format(Locale.ROOT, "%.0f%%", 100 * share);
  }

  /** How many times {@code after} goes into {@code before}, or a dash where that means nothing. */
  public static String gain(double before, double after) {
    return before > 0 && after > 0 ? String.format(Locale.ROOT, "%.2fx", before / after) : "-";
  }
}
