package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.job.JobFiles;
import carpool.cli.night.NightOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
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
  @Mixin private Submitting submitting;

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description = "A .sql file, or a folder of them. A job is named after its file.")
  private List<Path> paths;

  @Override
  int run(LocalPool local) throws IOException, InterruptedException {
    return submitting.run(local, NightOrder.of(JobFiles.read(paths)));
  }
}
