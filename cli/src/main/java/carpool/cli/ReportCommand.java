package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.report.NightReport;
import carpool.cli.report.NightSizes;
import carpool.dashboard.Camera;
import carpool.dashboard.Page;
import carpool.pool.Journal;
import carpool.pool.Night;
import carpool.pool.Pool;
import carpool.pool.UserError;
import java.nio.charset.StandardCharsets;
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

  @Option(
      names = "--html",
      description = "The dashboard's view of it, as one file: carpool report --html > night.html")
  private boolean html;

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
      } else if (html) {
        try (var camera = new Camera(pool, null)) {
          System.out.writeBytes(
              Page.saved(camera.take(night, report.jobs())).getBytes(StandardCharsets.UTF_8));
        }
      } else {
        System.out.print(json ? report.toJson() : report.toText(stages));
      }
      return ExitCode.OK;
    }
  }
}
