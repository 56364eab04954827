package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.report.NightReport;
import carpool.cli.report.NightSizes;
import carpool.pool.Journal;
import carpool.pool.Night;
import carpool.pool.Pool;
import carpool.pool.UserError;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(name = "report", description = "Show what the last run cost, job by job.")
final class ReportCommand extends PoolCommand {
  @Option(names = "--json", description = "For programs, with every figure.")
  private boolean json;

  @Option(names = "--stages", description = "Show each stage too, and why any ran uncoded.")
  private boolean stages;

  @Option(names = "--sizes", description = "The tables' and jobs' sizes, for `carpool plan`.")
  private boolean sizes;

  @Override
  int run(LocalPool local) {
    try (Pool pool = connect(local)) {
      Journal journal = pool.journal();
      Night night =
          journal
              .lastNight()
              .orElseThrow(
                  () ->
                      new UserError("nothing has run on this pool yet. Start with `carpool run`."));
      var report =
          new NightReport(
              night.jobs().stream().flatMap(job -> journal.job(job.name()).stream()).toList());
      if (sizes) {
        System.out.print(new NightSizes(pool.catalog().tables(), report.jobs()).toToml());
      } else {
        System.out.print(json ? report.toJson() : report.toText(stages));
      }
      return ExitCode.OK;
    }
  }
}
