package carpool.cli.submit;

import carpool.link.Threads;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.jobs.Night;
import carpool.metadata.login.ShellVariables;
import java.security.GeneralSecurityException;
import java.util.Map;

/** Gives this shell's variables to each try of the night's one program, until it is closed. */
public final class VariableHandover implements AutoCloseable {
  /** The first try usually asks at once, and waits for the answer before it does anything. */
  private static final int QUICK_LOOKS = 200;

  private static final long QUICK_LOOK_MILLIS = 50;
  private static final long LOOK_MILLIS = 1000;

  private volatile boolean isClosed;

  public VariableHandover(Pool pool, Night night, Map<String, String> variables) {
    var shell = new ShellVariables(pool.documents());
    Threads.start("variables", () -> serve(shell, night, variables));
  }

  private void serve(ShellVariables shell, Night night, Map<String, String> variables) {
    try {
      for (int quickLooks = QUICK_LOOKS; !isClosed; quickLooks = Math.max(0, quickLooks - 1)) {
        try {
          if (shell.answer(night.jobs().get(0).name(), night.runId(), variables)) {
            quickLooks = 0;
          }
        } catch (UnavailableException | IllegalStateException e) {
          // The pool is away, and the next look catches up. Or this command is ending.
        }
        Thread.sleep(quickLooks > 0 ? QUICK_LOOK_MILLIS : LOOK_MILLIS);
      }
    } catch (GeneralSecurityException e) {
      System.err.println("carpool: cannot hand this shell's variables to the program: " + e);
      System.exit(1); // Which cancels the job.
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }
}
