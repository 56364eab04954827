package carpool.cli;

import carpool.cli.host.LocalPool;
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
    footer = {
      "  carpool run night/jobs",
      "  carpool run --again --coding 1 dwell.sql billing.sql",
      "  carpool run night.toml --set date=2027-01-03"
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:Every job is complete.",
      "1:A job failed or was cancelled, or the request is wrong.",
      "2:The command line is wrong.",
      "3:The pool is down or silent. It is safe to try again.",
      "4:Every job is complete, but after the deadline."
    })
final class RunCommand extends PoolCommand {
  @Mixin private NightChoice choice;
  @Mixin private Submitting submitting;

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description =
          "A .sql file, or a folder of them. A job is named after its file. Or one night file, .toml.")
  private List<Path> paths;

  @Override
  int run(LocalPool local) throws IOException, InterruptedException {
    return submitting.run(local, choice.read(paths));
  }
}
