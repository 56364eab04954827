package carpool.node.process;

import carpool.metadata.common.UserError;
import carpool.metadata.common.Variable;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** The operator's shell command that switches a node's machine off. */
public record FenceCommand(String text) {
  private static final long MAX_SECONDS = 60;

  public static Optional<FenceCommand> ofThisPool() {
    return Variable.CARPOOL_FENCE_COMMAND.value().map(FenceCommand::new);
  }

  /**
   * Blocks until the machine is off. What the command prints goes to this process's log.
   *
   * @throws UserError if the command does not say that it is
   */
  public void switchOff(NodeSpec node) throws IOException, InterruptedException {
    var shell = new ProcessBuilder("/bin/sh", "-c", "exec >&2 </dev/null; eval \"$FENCE\"");
    // Other users can read a shell's arguments, and the command may hold a password.
    shell.environment().put("FENCE", text);
    shell.environment().put("NODE", node.name());
    shell.environment().put("ADDRESS", node.address());
    Process process = shell.redirectError(Redirect.INHERIT).start();
    try {
      if (!process.waitFor(MAX_SECONDS, TimeUnit.SECONDS)) {
        throw failure(node, "took over " + MAX_SECONDS + " s");
      } else if (process.exitValue() != 0) {
        throw failure(node, "ended with status " + process.exitValue());
      }
    } finally {
      Descendants.killWith(process);
    }
  }

  private static UserError failure(NodeSpec node, String how) {
    return new UserError(
        "%s may only be frozen, and the fencing command for it %s. Switch that machine off, and run the job again"
            .formatted(node.name(), how));
  }
}
