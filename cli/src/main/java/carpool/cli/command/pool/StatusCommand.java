package carpool.cli.command.pool;

import carpool.cli.command.Exit;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.report.KeptRunSpace;
import carpool.cli.report.PoolStatus;
import carpool.metadata.common.Json;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show each node, which of them run a driver and ZooKeeper, and lost outputs.",
    footerHeading = "%nExamples:%n",
    footer = {"  carpool status", "  carpool status --json | jq .nodes"},
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:ZooKeeper has a quorum. Some nodes may still be down.",
      "3:The pool is down, or ZooKeeper has no quorum. The nodes are shown all the same."
    })
public final class StatusCommand extends PoolCommand {
  @Option(names = "--json", description = "For programs.")
  private boolean json;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    PoolStatus status = PoolStatus.of(local);
    System.out.print(
        json
            ? Json.pretty(status) + "\n"
            : status.toText() + KeptRunSpace.describe(local.dir(), status));
    return status.quorum() ? ExitCode.OK : Exit.UNAVAILABLE;
  }
}
