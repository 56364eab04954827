package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.job.OutputFolder;
import carpool.node.PackedText;
import carpool.pool.UserError;
import carpool.pool.jobs.RecordedPlan;
import carpool.pool.jobs.RecordedPlan.RecordedJob;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "reference",
    description = {
      "Run a submitted job again in one process, uncoded.",
      "Its files must equal those of `get`, byte for byte.",
      "With --plan it needs no pool: it reads the tables' source files."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool reference 01_hub_dwell expected && diff -r expected out/hub_dwell",
      "  carpool reference --plan hub_dwell.plan.json --moved /data=/archive 01_hub_dwell expected"
    })
final class ReferenceCommand extends PoolCommand {
  @Parameters(
      index = "0",
      paramLabel = "JOB",
      description = "The job's name: that of its file, without .sql, .py or .jar.")
  private String job;

  @Parameters(
      index = "1",
      paramLabel = "DIR",
      description =
          "Where to put the part files. They replace the output that was last fetched there.")
  private Path target;

  @Option(
      names = "--plan",
      paramLabel = "FILE",
      description = "The job's recorded plan, from `get-plan`.")
  private Path planFile;

  @Option(
      names = "--moved",
      paramLabel = "OLD=NEW",
      description = "With --plan: where a source file, or a folder above some, is now.")
  private List<String> moves = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (planFile != null) {
      return runWithoutPool();
    }
    if (!moves.isEmpty()) {
      throw new UserError("--moved goes with --plan. With a pool, no source file is read.");
    }
    return super.call();
  }

  /** Files that differ from the pool's are delivered all the same, so that they can be compared. */
  private int runWithoutPool() throws IOException, InterruptedException {
    RecordedJob recorded = RecordedPlan.read(planFile).job(job);
    try (var folder = new OutputFolder(target)) {
      var arguments = new ArrayList<>(List.of(planFile.toString(), job, folder.draft().toString()));
      arguments.addAll(moves);
      int status = Child.runWithHadoop("carpool.spark.reference.RecordedReferenceMain", arguments);
      if (status != ExitCode.OK) {
        return status;
      }
      SortedSet<String> differing = recorded.filesThatDifferIn(folder.draft());
      folder.publish();
      if (!differing.isEmpty()) {
        throw new UserError(
            "the reference is in %s, but %d of its files, such as %s, differ from those that the pool committed. See docs/guarantees.md for what can cause that."
                .formatted(target, differing.size(), PackedText.plainName(differing.first())));
      }
      System.err.println("The files are identical to those that the pool committed.");
      return ExitCode.OK;
    }
  }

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
