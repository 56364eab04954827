package carpool.cli.command.job;

import carpool.cli.command.Child;
import carpool.cli.command.Coding;
import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.Shipping;
import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.cli.night.Programs;
import carpool.cli.report.Explanation;
import carpool.metadata.Pool;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.CodeInSql;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.journal.Forecast;
import carpool.metadata.journal.PastRun;
import carpool.metadata.spec.StoredFile;
import carpool.shuffle.worker.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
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
      "It runs an SQL job here, on a few chunks of each table, and submits nothing.",
      "It runs no mapper unless you allow that, and never a program: their last run is shown."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool explain benchmarks/night/jobs/27_cost_to_serve.sql",
      "  carpool explain --run-code --coding 4 note_terms"
    })
public final class ExplainCommand extends PoolCommand {
  @Option(
      names = "--coding",
      paramLabel = "auto|1..4",
      defaultValue = "auto",
      description = "As for `run`. Default: auto.")
  private Coding coding;

  @Option(names = "--json", description = "For programs.")
  private boolean json;

  /**
   * Gives estimates for jobs that have code of their own, by running it on a sample. It is off
   * because explaining someone else's night would run their commands as you. Turn it on for jobs
   * that you trust. The gain was not measured. See journal/safe-by-default.md.
   */
  @Option(
      names = "--run-code",
      description =
          "Run the jobs' mappers and reducers, and their SQL's reflect or TRANSFORM, on this machine"
              + " and as you. Only for jobs that you trust.")
  private boolean runCode;

  @Mixin private NightChoice choice;
  @Mixin private SettingsOption settings;

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description = "What `run` takes, or the names of jobs that were submitted.")
  private List<Path> paths;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    try (Pool pool = connect(local);
        var shipping = new Shipping(pool)) {
      List<Path> files = paths.stream().filter(path -> submitted(pool, path).isEmpty()).toList();
      NightOrder night = choice.read(files, Programs.PLAIN, settings.metastore(main.pool()));
      List<Job> jobs = jobs(pool, night, shipping);
      List<Job> planned =
          jobs.stream()
              .filter(this::isRunHere)
              // What its submitter allowed a job in the pool does not count on this machine.
              .map(job -> CodeInSql.allow(job, runCode))
              .toList();
      Optional<Forecast.Answer> answer =
          planned.isEmpty()
              ? Optional.of(new Forecast.Answer(List.of()))
              : ask(local, new Forecast.Request(planned, coding.r(), night.deadlineMillis()));
      if (answer.isEmpty()) {
        return ExitCode.SOFTWARE;
      }
      List<String> names = jobs.stream().map(Job::name).toList();
      var explanation =
          Explanation.of(
              jobs, answer.get().jobs(), pool.journal().history().lastRuns(names, PastRun::ran));
      System.out.print(json ? explanation.toJson() : explanation.toText());
      return explanation.isWhole() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private boolean isRunHere(Job job) {
    return job.kind().equals(Job.SQL) || runCode && !job.isProgram();
  }

  private List<Job> jobs(Pool pool, NightOrder night, Shipping shipping) throws IOException {
    List<JobOrder> orders = new ArrayList<>();
    for (Path path : paths) {
      submitted(pool, path).ifPresent(job -> orders.add(new JobOrder(job, List.of())));
    }
    for (JobOrder order : night.jobs()) {
      // A night file may name any file of its reviewer's, which must not reach the pool's nodes.
      List<StoredFile> stored =
          isRunHere(order.job()) ? shipping.ship(order.files()) : Shipping.describe(order.files());
      orders.add(new JobOrder(order.job().withFiles(stored), List.of()));
    }
    return settings.applyTo(orders).stream().map(JobOrder::job).toList();
  }

  /** A folder of a job's name is more likely its output than a folder of jobs. */
  private static Optional<Job> submitted(Pool pool, Path path) {
    return Files.isRegularFile(path)
        ? Optional.empty()
        : pool.journal().jobs().stream()
            .map(JobRecord::job)
            .filter(job -> job.name().equals(path.toString()))
            .findAny();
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
