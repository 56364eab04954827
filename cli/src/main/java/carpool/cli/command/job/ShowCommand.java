package carpool.cli.command.job;

import carpool.cli.command.Child;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Lookup;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.node.process.Jvm;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "show",
    description = "Print the first rows of a complete job's output. `get` fetches all of it.",
    footerHeading = "%nExample:%n",
    footer = "  carpool show --rows 5 37_daily_volume")
public final class ShowCommand extends PoolCommand {
  private static final int MAX_ROWS = 100_000;

  @Parameters(index = "0", paramLabel = "JOB", description = "The job's name.")
  private String job;

  @Option(names = "--rows", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int rows = 20;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    if (rows < 1 || rows > MAX_ROWS) {
      throw new UserError("--rows is from 1 to " + MAX_ROWS + ". For more, use `carpool get`.");
    }
    // A mistaken name should not have to wait for Spark.
    try (Pool pool = connect(local)) {
      new Lookup(pool.journal()).job(job).completeOutput();
    }
    return Child.runSpark(
        Jvm.SHOW_MAIN, List.of(local.dir().toString(), job, String.valueOf(rows)));
  }
}
