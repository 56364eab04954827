package carpool.cli.submit;

import carpool.cli.job.Printed;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.journal.Consoles.Console;
import carpool.metadata.journal.Consoles.Tail;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Shows a program's two streams on this command's own, while it runs. If its standard output comes
 * faster than the console carries it, the rest waits for the end, so that none is lost.
 *
 * <p>The standard output may be a result, such as a script's rows, and what has been shown cannot
 * be taken back. So that of a job which the pool may start again waits for the end too. Any other
 * later try's is shown only if it begins with the same bytes. Thread-safe.
 */
public final class ConsoleRelay {
  private final PrintStream out;
  private final PrintStream err;
  private final boolean mayStartAgain;
  private Console latest = new Console("", "", Tail.EMPTY, Tail.EMPTY, 0);
  private long shownOutBytes;
  private long shownErrBytes;
  private final CRC32C shownOut = new CRC32C();

  /** Whether the latest try is known to have printed all that has been shown. */
  private boolean continuesShown = true;

  public ConsoleRelay(PrintStream out, PrintStream err, boolean mayStartAgain) {
    this.mayStartAgain = mayStartAgain;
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
                          .filter(it -> it.state().finished() || isRunning(console, it))
                          .isPresent())
          .ifPresent(this::show);
    } catch (UnavailableException e) {
      // The next look catches up.
    }
  }

  /** A retry finds the console of the attempt that has failed, until its own try has printed. */
  private static boolean isRunning(Console console, JobRecord job) {
    return job.program().runningAt() != null && console.tryId().equals(job.program().tryId());
  }

  synchronized void show(Console console) {
    if (!console.tryId().equals(latest.tryId())) {
      if (!latest.tryId().isEmpty()) {
        err.println("carpool: the program has been started again.");
      }
      continuesShown = shownOutBytes == 0;
      shownErrBytes = 0;
    }
    latest = console;
    Tail tail = console.out();
    if (!continuesShown && tail.start() == 0 && tail.end() >= shownOutBytes) {
      var start = new CRC32C();
      start.update(tail.bytes(), 0, (int) shownOutBytes);
      continuesShown = start.getValue() == shownOut.getValue();
    }
    if (!mayStartAgain
        && continuesShown
        && tail.start() <= shownOutBytes
        && tail.end() > shownOutBytes) {
      int from = (int) (shownOutBytes - tail.start());
      shownOut.update(tail.bytes(), from, tail.bytes().length - from);
      shownOutBytes = copy(tail, shownOutBytes, out);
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

  /**
   * For a complete job, whose whole standard output the pool has.
   *
   * @throws UserError if that does not begin with what has been shown
   */
  public void showRest(Pool pool, Night night) throws IOException {
    Job job = night.jobs().get(0);
    Printed.read(pool, job, whole -> showRest(whole, job.name()));
  }

  synchronized void showRest(InputStream whole, String job) throws IOException {
    var start = new CRC32C();
    byte[] buffer = new byte[8192];
    long left = shownOutBytes;
    for (int read = 1; left > 0 && read > 0; left -= read) {
      read = whole.readNBytes(buffer, 0, (int) Math.min(buffer.length, left));
      start.update(buffer, 0, read);
    }
    if (left > 0 || start.getValue() != shownOut.getValue()) {
      throw new UserError(
          ("%s is complete, but it was started again and then printed something else. Discard this"
                  + " command's standard output: `carpool get %1$s FOLDER` has the whole of it, in %s.")
              .formatted(job, ApplicationSpec.PRINTED));
    }
    whole.transferTo(out);
    out.flush();
  }

  /**
   * For a job that has failed or was cancelled.
   *
   * @return its error, without the program's last words if those have been shown
   */
  public synchronized String showEnd(String error) {
    if (continuesShown) {
      shownOutBytes = copy(latest.out(), shownOutBytes, out);
    }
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
