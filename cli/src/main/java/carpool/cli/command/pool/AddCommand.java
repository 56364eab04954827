package carpool.cli.command.pool;

import carpool.cli.change.Moved;
import carpool.cli.change.PoolChange;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description = {
      "Add a node to the running pool, and move its share of the tables to it where that pays.",
      "A node of a local pool is started. For a real machine, this says what to do there and waits."
          + " If it is interrupted, run it again."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool add mid7 --class mid",
      "  carpool add rack9-a --class large --address 192.0.2.91"
    })
public final class AddCommand extends ChangeCommand {
  @Parameters(paramLabel = "NAME", description = "The new node's name.")
  private String name;

  @Mixin private NewNodeOptions node;

  @Option(
      names = "--pod",
      paramLabel = "N",
      description = "Default: the one with the fewest cores.")
  private Integer pod;

  /**
   * Saves moving the new node's share, which in a pod of 2,10,3 is 20 to 22% of one copy of each
   * table at r=4. It is off because a node that holds nothing makes shuffles larger: for a table of
   * 200 GB, a load of 0.218 against 0.181. Turn it on if the tables are about to be loaded again
   * anyway. See "What moves" in journal/changing-pool.md.
   */
  @Option(names = "--no-move", description = "Move nothing: it holds only what is loaded later.")
  private boolean noMove;

  @Override
  Moved change(PoolChange pool) throws IOException, InterruptedException {
    return pool.add(node.named(name, pod), !noMove);
  }
}
