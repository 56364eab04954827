package carpool.node.process;

import carpool.link.Threads;
import carpool.shuffle.worker.storage.Folders;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A driver or an executor, as its daemon sees it. It stays in the daemon's process group, and its
 * stdin is a pipe that closes when the daemon ends, however that happens. It prints {@code alive}
 * every second; all else that it prints goes to its log.
 */
public final class Child {
  public static final long SILENCE_LIMIT_MILLIS = 20_000;

  /** The variable that tells the child its {@link ProcessTag}. */
  public static final String MARK = "SUPERVISED_PROCESS_ID";

  /** Before its first line: a JVM on a crowded host is slow to start. */
  static final long START_LIMIT_MILLIS = 180_000;

  private static final byte[] ALIVE = "alive\n".getBytes(StandardCharsets.US_ASCII);
  private static final int MAX_LINE_BYTES = 8192;

  /** Starts a child. */
  public interface Launcher {
    Child launch() throws IOException;
  }

  private final ProcessTag tag = ProcessTag.random();
  private final Process process;
  private final AtomicLong patienceMillis = new AtomicLong(START_LIMIT_MILLIS);
  private long ageMillis;

  /**
   * @param temp is emptied, and becomes the child's working folder
   */
  public Child(List<String> command, Path temp, LogFile log) throws IOException {
    Folders.empty(temp);
    ProcessBuilder builder = new ProcessBuilder(tag.onto(command)).directory(temp.toFile());
    builder.environment().put(MARK, tag.value());
    process = builder.start();
    Threads.start("child-stdout", () -> pump(process.getInputStream(), log));
    Threads.start("child-stderr", () -> pump(process.getErrorStream(), log));
  }

  /** Time is counted by the caller, so that a pause of the whole node is not held against it. */
  public void age(long elapsedMillis) {
    ageMillis += elapsedMillis;
    patienceMillis.addAndGet(-elapsedMillis);
  }

  public long pid() {
    return process.pid();
  }

  public ProcessTag tag() {
    return tag;
  }

  /** SIGTERM. Its standard input stays open, for it would halt at the end of that. */
  public void terminate() {
    process.toHandle().destroy();
  }

  public long ageMillis() {
    return ageMillis;
  }

  public boolean isHung() {
    return patienceMillis.get() < 0;
  }

  public boolean hasExited() {
    return !process.isAlive();
  }

  public int exitStatus() {
    return process.exitValue();
  }

  /** SIGKILL, which also ends a paused process. Waits, so that its ports and memory are free. */
  public void kill() {
    Descendants.killWith(process);
    try {
      process.waitFor(5, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void pump(InputStream output, LogFile log) {
    byte[] line = new byte[MAX_LINE_BYTES];
    int length = 0;
    try (InputStream in = new BufferedInputStream(output)) {
      for (int next = in.read(); next >= 0; next = in.read()) {
        line[length++] = (byte) next;
        if (next == '\n' || length == line.length) {
          if (Arrays.equals(line, 0, length, ALIVE, 0, ALIVE.length)) {
            patienceMillis.set(SILENCE_LIMIT_MILLIS);
          } else {
            log.write(line, 0, length);
          }
          length = 0;
        }
      }
    } catch (IOException e) {
      // The child has ended, which its supervisor sees for itself.
    }
    log.write(line, 0, length);
  }
}
