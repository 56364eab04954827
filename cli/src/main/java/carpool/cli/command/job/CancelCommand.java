package carpool.cli.command.job;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Lookup;
import carpool.metadata.Pool;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.journal.Journal;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cancel",
    description = {
      "Stop unfinished jobs. The jobs that need their output fail.",
      "A job that has already ended is left as it is."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  carpool cancel 24_tracking_archive", "  carpool cancel --night 3fa85f64"})
public final class CancelCommand extends PoolCommand {
  @Parameters(paramLabel = "JOB", description = "The jobs' names.")
  private List<String> names = List.of();

  @Option(
      names = "--night",
      paramLabel = "ID",
      description = "All jobs of a night or a run id: see `history`.")
  private String night;

  @Option(names = "--all", description = "Every unfinished job in the pool.")
  private boolean all;

  @Override
  public int run(LocalPool local) {
    if (names.isEmpty() && night == null && !all) {
      throw new UserError("say what to cancel: some jobs, --night or --all.");
    }
    try (Pool pool = connect(local)) {
      Journal journal = pool.journal();
      var lookup = new Lookup(journal);
      List<JobRecord> jobs = new ArrayList<>(names.stream().map(lookup::job).toList());
      if (all) {
        jobs.addAll(journal.jobs());
      } else if (night != null) {
        lookup.nights(night).forEach(each -> jobs.addAll(journal.history().currentRunsOf(each)));
      }
      describe(journal.cancel(jobs.stream().map(job -> job.job().name()).distinct().toList()));
      return ExitCode.OK;
    }
  }

  private static void describe(List<JobRecord> stopped) {
    List<String> cancelled = new ArrayList<>();
    for (JobRecord record : stopped) {
      if (record.state() == JobRecord.State.CANCELLED) {
        cancelled.add(record.job().name());
      } else {
        System.out.println(
            "stopped making the lost output of "
                + record.job().name()
                + " again; it stays complete");
      }
    }
    if (!cancelled.isEmpty()) {
      System.out.println("cancelled " + String.join(", ", cancelled));
    } else if (stopped.isEmpty()) {
      System.out.println("nothing was unfinished");
    }
  }
}
