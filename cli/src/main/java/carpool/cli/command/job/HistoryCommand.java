package carpool.cli.command.job;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.report.PastNights;
import carpool.metadata.Pool;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "history",
    description = "List past nights, newest first. `carpool report ID` shows one's jobs.",
    footerHeading = "%nExample:%n",
    footer = "  carpool history --last 7")
public final class HistoryCommand extends PoolCommand {
  @Option(
      names = "--last",
      paramLabel = "N",
      description = "How many. Default: 20. The pool keeps 100.")
  private int last = 20;

  @Option(names = "--json", description = "For programs.")
  private boolean json;

  @Override
  public int run(LocalPool local) {
    try (Pool pool = connect(local)) {
      PastNights nights = PastNights.of(pool.journal().history(), Math.max(0, last));
      System.out.print(json ? nights.toJson() : nights.toText());
      return ExitCode.OK;
    }
  }
}
