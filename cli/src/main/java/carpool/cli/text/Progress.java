package carpool.cli.text;

import java.io.PrintStream;
import java.util.concurrent.TimeUnit;

/**
 * What a long command is doing, on standard error. A terminal gets one line that is rewritten; a
 * log gets a plain line now and then. Thread-safe.
 */
public final class Progress implements AutoCloseable {
  private static final String ERASE_LINE = "\r\033[K";
  private static final int TERMINAL_COLUMNS = 79;
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final PrintStream out = System.err;
  private final boolean terminal;
  private long loggedAtNanos = System.nanoTime();
  private final boolean keepsLines;

  public Progress() {
    this(true, System.console() != null);
  }

  private Progress(boolean keepsLines, boolean terminal) {
    this.terminal = terminal;
    this.keepsLines = keepsLines;
  }

  /** For a command whose result says all. It leaves nothing in a log or on a terminal. */
  public static Progress transientOnly() {
    return new Progress(false, System.console() != null);
  }

  /** For a command whose terminal belongs to a program. */
  public static Progress silent() {
    return new Progress(false, false);
  }

  /** Replaces the current state of affairs. */
  public synchronized void update(String status) {
    if (terminal) {
      out.print(ERASE_LINE + status.substring(0, Math.min(status.length(), TERMINAL_COLUMNS)));
      out.flush();
    } else if (System.nanoTime() - loggedAtNanos > LOG_INTERVAL_NANOS) {
      print(status);
    }
  }

  /** Prints a line that stays. */
  public synchronized void print(String line) {
    if (keepsLines) {
      out.println(terminal ? ERASE_LINE + line : line);
    }
    loggedAtNanos = System.nanoTime();
  }

  @Override
  public synchronized void close() {
    if (terminal) {
      update("");
    }
  }
}
