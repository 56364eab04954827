package carpool.cli.command.pool;

import carpool.cli.change.Moved;
import carpool.cli.change.PoolChange;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = {
      "Take a node out of the running pool for good, whether it is up or lost.",
      "Returns when all that it held is synced on other nodes, and the jobs that were running have"
          + " ended. If it is interrupted, run it again."
    },
    footerHeading = "%nExample:%n",
    footer = "  carpool drain mid3")
public final class DrainCommand extends ChangeCommand {
  @Parameters(paramLabel = "NAME", description = "The node.")
  private String name;

  @Option(names = "--cancel", description = "Keep a node whose drain has not finished.")
  private boolean cancel;

  @Option(
      names = "--give-up-rack",
      description = "Go ahead although all copies will then be in one rack.")
  private boolean giveUpRack;

  @Override
  Moved change(PoolChange pool) throws IOException, InterruptedException {
    return cancel ? pool.cancelDrain(name) : pool.drain(name, giveUpRack);
  }
}
