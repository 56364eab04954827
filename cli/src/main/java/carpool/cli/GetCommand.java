package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.job.Download;
import carpool.cli.job.Lookup;
import carpool.cli.job.OutputFolder;
import carpool.cli.text.Progress;
import carpool.node.StoreClient;
import carpool.pool.JobRecord;
import carpool.pool.Output;
import carpool.pool.Pool;
import carpool.pool.UserError;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "get",
    description = "Fetch a complete job's output.",
    footerHeading = "%nExample:%n",
    footer = "  carpool get 01_hub_dwell out/hub_dwell")
final class GetCommand extends PoolCommand {
  @Parameters(index = "0", paramLabel = "JOB", description = "The name of its file, without .sql.")
  private String job;

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description = "Where to put the part files. They replace any that are there.")
  private Path target;

  @Override
  int run(LocalPool local) throws IOException, InterruptedException {
    try (Pool pool = connect(local)) {
      Output output = output(pool);
      try (var folder = new OutputFolder(target);
          var calls = pool.newCalls(null);
          var progress = new Progress()) {
        new Download(pool.spec(), pool.membership().live(), new StoreClient(calls), progress)
            .into(folder.draft(), output.files());
        folder.publish();
      }
      return ExitCode.OK;
    }
  }

  private Output output(Pool pool) {
    JobRecord record = new Lookup(pool.journal()).job(job);
    return switch (record.state()) {
      case COMPLETE -> record.output();
      case FAILED ->
          throw new UserError(job + " has no output, because it failed: " + record.error());
      case QUEUED, RUNNING ->
          throw new UserError(job + " has not finished. `carpool run` waits for it.");
    };
  }
}
