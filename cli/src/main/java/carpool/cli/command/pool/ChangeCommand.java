package carpool.cli.command.pool;

import carpool.cli.change.Moved;
import carpool.cli.change.PoolChange;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.metadata.Pool;
import carpool.metadata.common.Json;
import java.io.IOException;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** A command that changes the nodes of a running pool, and tells what it moved. */
abstract class ChangeCommand extends PoolCommand {
  @Option(names = "--json", description = "For programs.")
  private boolean json;

  abstract Moved change(PoolChange pool) throws IOException, InterruptedException;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    Moved moved;
    Pool connected = connect(local);
    try (var pool = new PoolChange(local, connected)) {
      moved = change(pool);
      connected.witnesses().confirm();
    }
    System.out.println(json ? Json.pretty(moved) : moved.toText());
    return ExitCode.OK;
  }
}
