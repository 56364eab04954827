package carpool.cli.command.job;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Lookup;
import carpool.cli.job.PlanRecorder;
import carpool.metadata.Pool;
import carpool.metadata.common.DurableFiles;
import carpool.metadata.common.Json;
import carpool.metadata.common.UserError;
import carpool.metadata.journal.RecordedPlan;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "get-plan",
    description = {
      "Fetch a complete job's recorded plan, for `reference --plan`.",
      "With it and the tables' source files, the output can be made again without any pool."
    },
    footerHeading = "%nExample:%n",
    footer = "  carpool get-plan 01_hub_dwell hub_dwell.plan.json")
public final class GetPlanCommand extends PoolCommand {
  @Parameters(index = "0", paramLabel = "JOB", description = "An SQL or streaming job's name.")
  private String job;

  @Parameters(index = "1", paramLabel = "FILE", description = "Where to write the plan, as JSON.")
  private Path target;

  @Override
  public int run(LocalPool local) throws IOException {
    if (Files.exists(target) && !Files.isRegularFile(target)) {
      throw new UserError(target + " is not a plain file. Name a file for the plan.");
    }
    try (Pool pool = connect(local)) {
      RecordedPlan plan = PlanRecorder.planOf(new Lookup(pool.journal()).job(job), pool);
      Path file = target.toAbsolutePath();
      DurableFiles.createFolder(file.getParent());
      // A plan has its jobs' settings and variables, and so their passwords.
      DurableFiles.replacePrivately(
          file, (Json.pretty(plan) + "\n").getBytes(StandardCharsets.UTF_8));
      return ExitCode.OK;
    }
  }
}
