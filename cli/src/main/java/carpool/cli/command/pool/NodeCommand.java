package carpool.cli.command.pool;

import carpool.cli.command.Child;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.metadata.common.UserError;
import carpool.metadata.spec.NodeSpec;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = "Run one node in the foreground, as a service manager wants it.",
    footerHeading = "%nExample:%n",
    footer = "  carpool node --dir /srv/carpool rack1-a")
public final class NodeCommand extends PoolCommand {
  @Parameters(paramLabel = "NAME", description = "The node, as the pool's file names it.")
  private String name;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    if (local.spec().nodes().stream().noneMatch(known -> known.name().equals(name))) {
      if (local.spec().retired(name).isPresent()) {
        System.out.println(
            name + " has left the pool. `carpool add` it anew, and copy pool.json here.");
        return ExitCode.OK;
      }
      learnOfNewNodes(local);
    }
    NodeSpec node = local.spec().node(name);
    if (!local.isHere(node)) {
      throw new UserError(
          "this machine does not have the address "
              + node.address()
              + ". Run "
              + name
              + " on the one that has.");
    }
    local.requireOriginal();
    Process daemon;
    try (var lock = local.lock()) {
      if (local.group(node).id().isPresent()) {
        throw new UserError("node " + name + " is already running. `carpool down` stops it.");
      }
      daemon = local.start(node, Redirect.INHERIT);
    }
    return Child.await(daemon);
  }

  /** Connecting brings this machine's pool.json up to date. */
  private static void learnOfNewNodes(LocalPool local) {
    try {
      connect(local).close();
    } catch (UserError notRunning) {
      // Then the file is all there is to go by.
    }
  }
}
