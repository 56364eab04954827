package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.pool.Pool;
import carpool.pool.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(name = "drop", description = "Delete a table. The outputs of jobs that read it stay.")
final class DropCommand extends PoolCommand {
  @Parameters(paramLabel = "TABLE", description = "The table's name.")
  private String table;

  @Override
  int run(LocalPool local) {
    try (Pool pool = connect(local)) {
      if (!pool.catalog().drop(table)) {
        throw new UserError("there is no table " + table + ". `carpool tables` lists them.");
      }
      return ExitCode.OK;
    }
  }
}
