package carpool.cli.submit;

import carpool.cli.job.Printed;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Consoles.Console;
import carpool.metadata.journal.Consoles.Tail;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Shows a program's two streams on this command's own, while it runs. If its standard output comes
 * faster than the console carries it, the rest waits for the end, so that none is lost.
 * Thread-safe.
 */
public final class ConsoleRelay {
  private final PrintStream out;
  private final PrintStream err;
  private Console latest = new Console("", "", Tail.EMPTY, Tail.EMPTY, 0);
  private long shownOutBytes;
  private long shownErrBytes;

  public ConsoleRelay(PrintStream out, PrintStream err) {
    this.out = out;
    this.err = err;
  }

  /** Shows what is new of the night's one job. Another run may have had its name before. */
  public synchronized void look(Pool pool, Night night) {
    String job = night.jobs().get(0).name();
    try {
      pool.journal()
          .consoles()
          .read(job)
          .filter(
              console ->
                  console.night().equals(night.id())
                      || pool.journal()
                          .job(job)
                          .filter(it -> it.night().equals(night.id()) && !it.program().refused())
                          .filter(it -> console.night().equals(it.firstNight()))
                          .isPresent())
          .ifPresent(this::show);
    } catch (UnavailableException e) {
      // The next look catches up.
    }
  }

  synchronized void show(Console console) {
    if (!console.tryId().equals(latest.tryId())) {
      if (!latest.tryId().isEmpty()) {
        err.println("carpool: the program has been started again.");
      }
      shownOutBytes = 0;
      shownErrBytes = 0;
    }
    latest = console;
    if (console.out().start() <= shownOutBytes) {
      shownOutBytes = copy(console.out(), shownOutBytes, out);
    }
    shownErrBytes = copy(console.err(), shownErrBytes, err);
  }

  private long copy(Tail tail, long shownBytes, PrintStream to) {
    if (tail.start() > shownBytes) {
      err.printf("%n(carpool: %d bytes are left out here)%n", tail.start() - shownBytes);
    }
    int from = (int) Math.min(tail.bytes().length, Math.max(0, shownBytes - tail.start()));
    to.write(tail.bytes(), from, tail.bytes().length - from);
    to.flush();
    return Math.max(shownBytes, tail.end());
  }

  /** For a complete job, whose whole standard output the pool has. */
  public synchronized void showRest(Pool pool, Night night) throws IOException {
    Printed.showFrom(shownOutBytes, pool, night.jobs().get(0));
  }

  /**
   * For a job that has failed or was cancelled.
   *
   * @return its error, without the program's last words if those have been shown
   */
  public synchronized String showEnd(String error) {
    shownOutBytes = copy(latest.out(), shownOutBytes, out);
    Set<String> shown =
        new HashSet<>(new String(latest.err().bytes(), StandardCharsets.UTF_8).lines().toList());
    List<String> lines = error.lines().filter(line -> !shown.contains(line)).toList();
    return lines.isEmpty() ? error : String.join("\n", lines);
  }

  /** The program's own, if it has failed with one. */
  public synchronized int statusOr(int otherwise) {
    return latest.status() == 0 ? otherwise : latest.status();
  }
}
