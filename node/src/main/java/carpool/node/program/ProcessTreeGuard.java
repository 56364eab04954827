package carpool.node.program;

import carpool.link.Threads;
import carpool.node.process.ProcessTag;
import carpool.node.process.TagGuard;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.time.Duration;
import java.util.List;

/**
 * Kills a program and every process that it has started, when this is closed or when the process
 * that made it ends, even by SIGKILL.
 *
 * <p>Neither parents nor groups identify those processes: a killed JVM's Python has a new parent,
 * and the program shares its node's process group. So they have a {@link ProcessTag}.
 */
final class ProcessTreeGuard implements AutoCloseable {
  /** {@code timeout} exits with 124 when the time is up. At the input's end, the others kill. */
  private static final String KILL_AFTER_SILENCE =
      """
      while beat=$(timeout "$1" head -c 1); status=$?; [ -n "$beat" ]; do :; done
      [ "$status" = 124 ] || exit 0
      (echo killing)
      """
          + ProcessTag.KILL;

  private final ProcessTag tag = ProcessTag.random();
  private final TagGuard guard = new TagGuard(tag);

  /** The watchdog prints a line before it kills. */
  private volatile InputStream verdicts = InputStream.nullInputStream();

  ProcessTreeGuard() throws IOException {}

  /** A command line that runs {@code command} as the guarded tree's root, with the same pid. */
  List<String> guarded(List<String> command) {
    return tag.onto(command);
  }

  /**
   * From now on they are also killed if this process does not run for that long. A paused program
   * cannot stop itself, and would write on when it woke, perhaps over its successor's files. The
   * watchdog has a session of its own, so that it is not paused with the node's process group.
   */
  void killIfWeStallFor(Duration limit) throws IOException {
    killAfterSilence(limit, limit.dividedBy(10));
  }

  /** Has the watchdog of {@link #killIfWeStallFor} killed them? */
  boolean killedForAStall() {
    try {
      return verdicts.available() > 0;
    } catch (IOException e) {
      return false;
    }
  }

  void killAfterSilence(Duration limit, Duration beat) throws IOException {
    String seconds = String.valueOf(limit.toSeconds());
    Process watchdog =
        new ProcessBuilder("setsid", "/bin/sh", "-c", KILL_AFTER_SILENCE, tag.value(), seconds)
            .redirectError(Redirect.DISCARD)
            .start();
    verdicts = watchdog.getInputStream();
    Threads.start("program-watchdog", () -> keepBeating(watchdog, beat));
  }

  private void keepBeating(Process watchdog, Duration beat) {
    try (OutputStream beats = watchdog.getOutputStream()) {
      while (!guard.awaitEnd(beat.toMillis())) {
        beats.write('.');
        beats.flush();
      }
    } catch (IOException | InterruptedException e) {
      // The watchdog has ended.
    }
  }

  /** Returns when each of them has been sent SIGKILL. From any thread, any number of times. */
  @Override
  public void close() {
    guard.close();
  }
}
