package carpool.node.process;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.TimeUnit;

/**
 * Kills every process that has a {@link ProcessTag}, when this is closed or when the process that
 * made it ends, even by SIGKILL.
 */
public final class TagGuard implements AutoCloseable {
  private static final String KILL_AT_END_OF_INPUT = "read _\n" + ProcessTag.KILL;

  /**
   * Runs that script twice. One copy is our child, which {@link #close} can wait for. The other has
   * no parent and a session of its own, so it survives a kill of our descendants or of our group.
   */
  private static final String START =
      """
      exec 3<&0
      (setsid /bin/sh -c "$0" "$1" <&3 &)
      exec /bin/sh -c "$0" "$1"
      """;

  private final Process guard;

  public TagGuard(ProcessTag tag) throws IOException {
    guard =
        new ProcessBuilder("/bin/sh", "-c", START, KILL_AT_END_OF_INPUT, tag.value())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
  }

  /** Whether it has killed them, after waiting so long for that. */
  public boolean awaitEnd(long limitMillis) throws InterruptedException {
    return guard.waitFor(limitMillis, TimeUnit.MILLISECONDS);
  }

  /** Returns when each of them has been sent SIGKILL. From any thread, any number of times. */
  @Override
  public void close() {
    try {
      guard.getOutputStream().close();
      guard.waitFor();
    } catch (IOException e) {
      // Its input is closed all the same.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
