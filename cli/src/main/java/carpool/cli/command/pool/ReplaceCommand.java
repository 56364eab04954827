package carpool.cli.command.pool;

import carpool.cli.change.Moved;
import carpool.cli.change.PoolChange;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "replace",
    description = {
      "Add a node, and drain another into it, whether that is up or lost.",
      "The new node takes the old one's very place, so every table keeps its code. If it is"
          + " interrupted, run it again."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool replace mid3 mid7",
      "  carpool replace rack1-a rack9-a --address 192.0.2.91"
    })
public final class ReplaceCommand extends ChangeCommand {
  @Parameters(index = "0", paramLabel = "OLD", description = "The node that leaves.")
  private String oldName;

  @Parameters(index = "1", paramLabel = "NEW", description = "The new node's name.")
  private String newName;

  @Mixin private NewNodeOptions node;

  @Override
  Moved change(PoolChange pool) throws IOException, InterruptedException {
    return pool.replace(oldName, node.named(newName, null));
  }
}
