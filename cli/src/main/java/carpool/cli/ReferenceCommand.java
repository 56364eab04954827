package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.job.OutputFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "reference",
    description = {
      "Run a submitted job again in one process, uncoded.",
      "Its files must equal those of `get`, byte for byte."
    },
    footerHeading = "%nExample:%n",
    footer = "  carpool reference 01_hub_dwell expected && diff -r expected out/hub_dwell")
final class ReferenceCommand extends PoolCommand {
  @Parameters(
      index = "0",
      paramLabel = "JOB",
      description = "The job's name: that of its file, without .sql, .py or .jar.")
  private String job;

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description = "Where to put the part files. They replace any that are there.")
  private Path target;

  @Override
  int run(LocalPool local) throws IOException, InterruptedException {
    requireRunning(local);
    try (var folder = new OutputFolder(target)) {
      int status =
          Child.runSpark(
              "carpool.spark.ReferenceMain",
              List.of(local.dir().toString(), job, folder.draft().toString()));
      if (status == ExitCode.OK) {
        folder.publish();
      }
      return status;
    }
  }
}
