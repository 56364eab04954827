package carpool.cli.command.job;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.night.NightFile;
import carpool.cli.night.NightOrder;
import carpool.cli.night.Programs;
import carpool.cli.night.SparkConfFolder;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ClockChoice;
import carpool.metadata.jobs.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = {
      "Run SQL queries, PySpark scripts and Spark jars as one night, and wait for them.",
      "Running them again with the same --run-id resumes what is unfinished. Interrupting this command does not stop them.",
      "If an earlier night is still at work on other jobs of the same names, this one waits its turn, unless it is given a --name."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  carpool run benchmarks/night/jobs",
      "  carpool run --again --coding 1 dwell.sql billing.sql",
      "  carpool run --conf spark.sql.session.timeZone=Europe/Oslo daily_volume.sql",
      "  carpool run --py-files rules.py billing.py -- 2027-01-04",
      "  carpool run --class com.larkspur.Routes routes.jar",
      "  carpool run night.toml --set date=2027-01-03",
      "  carpool run --queue finance --priority 5 --name billing-01-04 billing.py -- 2027-01-04"
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:Every job is complete.",
      "1:A job failed or was cancelled, or the request is wrong.",
      "2:The command line is wrong.",
      "3:The pool is down or silent. Try again with the same --run-id, and a program that has completed meanwhile is not run twice.",
      "4:Every job is complete, but after the deadline."
    })
public final class RunCommand extends PoolCommand {
  @Mixin private NightChoice choice;
  @Mixin private Submitting submitting;
  @Mixin private ProgramOptions options;
  @Mixin private SettingsOption settings;
  @Mixin private KeytabOptions login;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "The job's name, in place of its file's. A night file's become NAME.JOB. Runs with"
              + " different names do not wait for each other, and each has its own output.")
  private String name;

  @Option(
      names = "--class",
      paramLabel = "CLASS",
      description = "A jar's main class. Default: the one in its manifest.")
  private String mainClass;

  /**
   * Lets a program outlive the loss of its node or its driver. It is off because the program starts
   * again from its first line, so an append would add its rows twice, and Carpool cannot see every
   * write. Turn it on for programs whose writes are all safe to repeat. The gain was not measured.
   * See journal/restarting-programs.md.
   */
  @Option(
      names = "--restartable",
      description =
          "The programs are safe to start again from their first line, whatever they have written."
              + " The pool then does so if their node fails, and this command does so wherever"
              + " it cannot keep an earlier run, unless that could undo the later writes of others.")
  private boolean restartable;

  @Option(
      names = "--redo",
      split = ",",
      paramLabel = "JOB[:N]",
      description =
          "Run this program again from its beginning, or this script from its interrupted"
              + " statement N, because you have undone those writes or they may be repeated. It"
              + " counts once in a run, and restarts no running job.")
  private List<String> redo = List.of();

  @Option(
      names = "--done",
      split = ",",
      paramLabel = "JOB[:N]",
      description =
          "Keep this complete program although it or its input has changed, or resume this script"
              + " after its interrupted statement N, which you have found to have taken effect.")
  private List<String> done = List.of();

  @Option(
      names = "--forget-writes",
      description = "As --redo for each job that was refused, but it counts every time.")
  private boolean forgetWrites;

  @Option(
      names = "--keep",
      split = ",",
      paramLabel = "JOB",
      description = "The earlier spelling of --done JOB.")
  private List<String> keep = List.of();

  @Option(
      names = "--repeat",
      paramLabel = "JOB=N",
      description = "The earlier spelling of --redo JOB:N.")
  private Map<String, String> repeat = new HashMap<>();

  @Option(
      names = "--skip",
      paramLabel = "JOB=N",
      description = "The earlier spelling of --done JOB:N.")
  private Map<String, String> skip = new HashMap<>();

  /**
   * {@code run} lets a late retry compute the first attempt's day. It is not the default for
   * programs, because only Spark's clock can be set back, and they may read others. Give it if
   * Spark is their only source of the time. See journal/retry-clock.md.
   */
  @Option(
      names = "--clock",
      paramLabel = "run|real",
      description =
          "The time that a retry's jobs see: the first attempt's, or the real one. Default: the"
              + " real time in jobs that `needs` connect to a program which has yet to run.")
  private ClockChoice clock;

  @Option(
      names = "--cache",
      split = ",",
      paramLabel = "TABLE",
      description =
          "The lake's tables that the pool keeps copies of, so that their shuffles are coded:"
              + " [CATALOG.]DB.TABLE, DB.* or a path. It copies others only where that pays.")
  private List<String> cache = List.of();

  @Parameters(
      arity = "1..*",
      paramLabel = "JOB",
      description =
          "A .sql file or a folder of them, a .py script or a jar. A job is named after its file. Or one night file, .toml. What follows -- is passed to the scripts and jars.")
  private List<String> words;

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    List<String> line = originalArguments();
    int dashes = line.indexOf("--");
    List<String> arguments = dashes < 0 ? List.of() : line.subList(dashes + 1, line.size());
    List<Path> paths = words.stream().limit(words.size() - arguments.size()).map(Path::of).toList();
    if (paths.isEmpty()) {
      throw new UserError("name the job before --, and its arguments after.");
    }
    settings.cache(cache);
    var programs = options.programs(mainClass, arguments);
    var now = submitting.began();
    NightOrder order = read(local, paths, programs, now.toLocalDate());
    SparkConfFolder.requireCatalogChosenBy(order.jobs(), System.getenv());
    String runId = submitting.runId();
    if (runId == null || !NightFile.isOne(paths.get(0))) {
      return submitting.run(local, pool -> order, login.keytab());
    }
    return submitting.run(
        local,
        pool -> {
          List<String> jobs = order.jobs().stream().map(it -> it.job().name()).toList();
          LocalDate today = pool.journal().runDates().settle(runId, jobs, now);
          if (today.equals(now.toLocalDate())) {
            return order;
          }
          System.err.printf(
              "This retries a run that began on %s, so that date stands for today.%n", today);
          return read(local, paths, programs, today);
        },
        login.keytab());
  }

  private NightOrder read(LocalPool local, List<Path> paths, Programs programs, LocalDate today)
      throws IOException {
    NightOrder order =
        settings.applyTo(choice.read(paths, programs, settings.metastore(local), today));
    return (name == null ? order : order.named(name, NightFile.isOne(paths.get(0))))
        .withRestarts(restartable, forgetWrites, verdicts(), clock);
  }

  private List<Map.Entry<String, Verdict>> verdicts() {
    List<Map.Entry<String, Verdict>> all = new ArrayList<>();
    redo.forEach(text -> all.add(Verdict.parse(text, false)));
    done.forEach(text -> all.add(Verdict.parse(text, true)));
    keep.forEach(job -> all.add(Verdict.parse(job, true)));
    repeat.forEach((job, statement) -> all.add(Verdict.parse(job + ":" + statement, false)));
    skip.forEach((job, statement) -> all.add(Verdict.parse(job + ":" + statement, true)));
    return all;
  }
}
