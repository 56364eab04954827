package carpool.cli;

import carpool.cli.host.LocalPool;
import carpool.cli.job.Lookup;
import carpool.cli.job.Programs;
import carpool.cli.job.Shipping;
import carpool.cli.report.Explanation;
import carpool.exchange.Folders;
import carpool.pool.Forecast;
import carpool.pool.Job;
import carpool.pool.JobRecord;
import carpool.pool.Json;
import carpool.pool.Pool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "explain",
    description = {
      "Show each shuffle of a job, its code and predicted bytes, and why any is uncoded.",
      "It runs the job here, on a few chunks of each table, and submits nothing."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool explain night/jobs/27_cost_to_serve.sql",
      "  carpool explain --coding 4 note_terms"
    })
final class ExplainCommand extends PoolCommand {
  @Option(
      names = "--coding",
      paramLabel = "auto|1..4",
      defaultValue = "auto",
      description = "As for `run`. Default: auto.")
  private Coding coding;

  @Option(names = "--json", description = "For programs.")
  private boolean json;

  @Mixin private NightChoice choice;

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description = "What `run` takes, or the names of jobs that were submitted.")
  private List<Path> paths;

  @Override
  int run(LocalPool local) throws IOException, InterruptedException {
    try (Pool pool = connect(local);
        var shipping = new Shipping(pool)) {
      List<Job> jobs =
          paths.stream().allMatch(path -> isSubmitted(pool, path))
              ? paths.stream()
                  .map(Path::toString)
                  .map(new Lookup(pool.journal())::job)
                  .map(JobRecord::job)
                  .toList()
              : shipping.ship(choice.read(paths, Programs.PLAIN));
      Optional<Forecast.Answer> answer = ask(local, new Forecast.Request(jobs, coding.r()));
      if (answer.isEmpty()) {
        return ExitCode.SOFTWARE;
      }
      List<JobRecord> runs =
          pool.journal().jobs().stream().filter(run -> jobs.contains(run.job())).toList();
      var explanation = new Explanation(answer.get().jobs(), runs);
      System.out.print(json ? explanation.toJson() : explanation.toText());
      return explanation.isWhole() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** A folder of a job's name is more likely its output than a folder of jobs. */
  private static boolean isSubmitted(Pool pool, Path path) {
    return !Files.isRegularFile(path)
        && pool.journal().jobs().stream().anyMatch(run -> run.job().name().equals(path.toString()));
  }

  /** Empty if Spark's process failed, which has then said why. */
  private static Optional<Forecast.Answer> ask(LocalPool local, Forecast.Request request)
      throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("carpool-explain");
    try {
      Path asked = Files.write(folder.resolve("request"), Json.toBytes(request));
      Path answer = folder.resolve("answer");
      List<String> arguments = List.of(local.dir().toString(), asked.toString(), answer.toString());
      return Child.runSpark("carpool.spark.explain.ExplainMain", arguments) == ExitCode.OK
          ? Optional.of(Json.fromBytes(Files.readAllBytes(answer), Forecast.Answer.class))
          : Optional.empty();
    } finally {
      Folders.delete(folder);
    }
  }
}
