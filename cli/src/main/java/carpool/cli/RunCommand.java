package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.job.JobFiles;
import carpool.cli.job.NightWatch;
import carpool.cli.text.Progress;
import carpool.pool.Job;
import carpool.pool.Night;
import carpool.pool.Pool;
import carpool.pool.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = {
      "Run SQL jobs as one night, and wait for them.",
      "Running them again resumes what is unfinished. Interrupting this command does not stop them."
    },
    footerHeading = "%nExamples:%n",
    footer = {"  carpool run night/jobs", "  carpool run --again --coding 1 dwell.sql billing.sql"})
final class RunCommand extends PoolCommand {
  @Option(
      names = "--coding",
      paramLabel = "auto|1..4",
      defaultValue = "auto",
      description =
          "How many nodes map each chunk, in every stage that can be coded. Default: auto.")
  private Coding coding;

  @Option(names = "--no-share", description = "Keep jobs from sharing work.")
  private boolean noShare;

  @Option(names = "--again", description = "Reuse nothing from earlier runs.")
  private boolean again;

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description = "A .sql file, or a folder of them. A job is named after its file.")
  private List<Path> paths;

  @Override
  int run(LocalPool local) throws IOException, InterruptedException {
    List<Job> jobs = JobFiles.read(paths);
    int nodes = local.spec().nodes().size();
    if (coding.r() >= nodes) {
      throw new UserError(
          "--coding %d needs at least %d nodes, and this pool has %d. Use a lower --coding."
              .formatted(coding.r(), coding.r() + 1, nodes));
    }
    var night =
        new Night(
            UUID.randomUUID().toString(),
            jobs,
            coding.r(),
            !noShare,
            again,
            System.currentTimeMillis());
    try (Pool pool = connect(local);
        var progress = new Progress()) {
      pool.journal().submit(night);
      int failures = new NightWatch(local, pool, night, progress).await();
      if (failures > 0) {
        throw new UserError("%d of %d jobs failed.".formatted(failures, jobs.size()));
      }
      return ExitCode.OK;
    }
  }
}
