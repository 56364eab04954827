package carpool.cli.command.job;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Lookup;
import carpool.metadata.Pool;
import carpool.metadata.journal.JobLogs;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "logs",
    description = "Show a job's own log: its runs, stages and errors, and what its code printed.",
    footerHeading = "%nExample:%n",
    footer = "  carpool logs --follow note_terms")
public final class LogsCommand extends PoolCommand {
  private static final long PAUSE_MILLIS = 1000;

  @Parameters(index = "0", paramLabel = "JOB", description = "The job's name.")
  private String job;

  @Option(
      names = {"-f", "--follow"},
      description = "Go on showing new lines until the job ends.")
  private boolean follow;

  @Override
  public int run(LocalPool local) throws InterruptedException {
    try (Pool pool = connect(local)) {
      var lookup = new Lookup(pool.journal());
      boolean isOpen = !lookup.job(job).state().finished();
      long shown = show(pool, 0);
      while (follow && isOpen) {
        isOpen = !lookup.job(job).state().finished();
        Thread.sleep(PAUSE_MILLIS);
        shown = show(pool, shown);
      }
      return ExitCode.OK;
    }
  }

  private long show(Pool pool, long from) {
    JobLogs.Log log = pool.journal().logs().read(job);
    if (log.droppedChars() > from) {
      System.out.println("(earlier lines were not kept)");
    }
    System.out.print(log.from(from));
    return log.end();
  }
}
