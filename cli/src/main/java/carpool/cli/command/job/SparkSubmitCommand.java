package carpool.cli.command.job;

import carpool.cli.command.PoolCommand;
import carpool.cli.host.LocalPool;
import carpool.cli.job.NightWatch;
import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.cli.night.SparkHomes;
import carpool.cli.submit.ConsoleRelay;
import carpool.cli.submit.SparkArguments;
import carpool.cli.submit.StagedFiles;
import carpool.cli.submit.SubmittedProgram;
import carpool.cli.submit.Translation;
import carpool.cli.submit.VariableHandover;
import carpool.cli.text.Progress;
import carpool.link.PoolSecret;
import carpool.metadata.Pool;
import carpool.metadata.common.UnavailableException;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ClockChoice;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.Night;
import carpool.metadata.jobs.SparkSettings;
import carpool.metadata.journal.AlreadyComplete;
import carpool.metadata.spec.PoolSpec;
import carpool.node.process.ParentCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "spark-submit",
    description = {
      "Run a program from Spark's own command line. bin/spark-submit and bin/spark-sql call this.",
      "It takes Spark's options and spark-defaults.conf. What only sizes or tunes a cluster is ignored, with a warning, and the rest is honoured or refused. See docs/from-yarn.md.",
      "Each command is new work, unless --conf spark.carpool.runId=ID repeats an earlier id. In client mode, killing it cancels the job."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  bin/spark-submit --master yarn --py-files rules.zip billing.py 2027-01-04",
      "  bin/spark-sql --hivevar ds=2027-01-04 -f daily.sql",
      "  carpool spark-submit -- --class com.larkspur.Routes hdfs:///apps/routes.jar"
    },
    exitCodeListHeading = "%nExit status:%n",
    exitCodeList = {
      "0:The program has completed.",
      "1:It was refused, cancelled or lost, or it has failed in cluster mode.",
      "Other:The program's own, in client mode."
    })
public final class SparkSubmitCommand extends PoolCommand {
  /** Spark's statuses for no arguments, for a missing script and for a missing class. */
  private static final int NO_ARGUMENTS = 255;

  private static final int NO_SCRIPT = 2;
  private static final int NO_CLASS = 101;

  @Option(names = "--sql", description = "Take the options of spark-sql.")
  private boolean isSql;

  @Option(names = "--script", hidden = true, description = "The process that this one ends with.")
  private Long scriptPid;

  @Parameters(paramLabel = "ARGUMENT", description = "Spark's arguments, after --.")
  private List<String> words = List.of();

  private Translation request;

  /** The night to cancel if this process ends now. */
  private volatile Night unfinished;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (scriptPid != null) {
      ParentCommand.whenScriptIsGone(scriptPid, () -> System.exit(ExitCode.SOFTWARE));
    }
    var given = new SparkArguments(words, isSql, System.getenv());
    if (words.isEmpty() || given.option("--help").isPresent()) {
      new CommandLine(new SparkSubmitCommand()).setUsageHelpWidth(100).usage(System.err);
      return words.isEmpty() ? NO_ARGUMENTS : ExitCode.OK;
    }
    if (given.option("--version").isPresent()) {
      System.err.println("Carpool, with Spark version " + SparkHomes.version());
      return ExitCode.OK;
    }
    try {
      request = new Translation(given, ZoneId.systemDefault());
      Optional<Path> missing = request.missingProgram();
      if (missing.isPresent()) {
        System.err.println("carpool: " + missing.get() + " does not exist.");
        return missing.get().toString().endsWith(".py") ? NO_SCRIPT : NO_CLASS;
      }
      requireRunning(main.pool());
      if (main.pool().link().isElsewhere()) {
        // No repository can be reached from the pool's link.
        try (StagedFiles staged = staging()) {
          new SubmittedProgram(request, staged).fetchPackages();
        }
      }
      return super.call();
    } catch (AlreadyComplete done) {
      System.err.println("carpool: " + done.getMessage());
      return ExitCode.OK;
    } catch (UserError e) {
      // Any other status than 1 would pass for the program's own.
      System.err.println("carpool: " + inSparksWords(e.getMessage()));
      return ExitCode.SOFTWARE;
    }
  }

  @Override
  public int run(LocalPool local) throws IOException, InterruptedException {
    request.warning().ifPresent(System.err::println);
    var submitting = Submitting.likeSpark(request.runId(), request.isAttended());
    try (StagedFiles staged = staging()) {
      PoolSecret secret = PoolSecret.load(PoolSpec.secretDir(local.dir()));
      JobOrder program = new SubmittedProgram(request, staged).order(secret);
      try (Pool pool = connect(local);
          var logins = new Logins(local.dir(), pool, request.keytab())) {
        Runtime.getRuntime().addShutdownHook(new Thread(() -> leave(pool)));
        Night night = submit(pool, submitting, logins.logIn(program));
        staged.close();
        Job job = night.jobs().get(0);
        System.err.printf("carpool: submitted job %s, in night %s.%n", job.name(), night.id());
        if (!request.waits()) {
          request.keytab().ifPresent(any -> System.err.println(Logins.NOT_RENEWED));
          Submitting.requireNoneRefused(pool, night);
          return ExitCode.OK;
        }
        try (var handover = new VariableHandover(pool, night, request.inheritedVariables())) {
          return follow(local, pool, night);
        }
      }
    }
  }

  private Night submit(Pool pool, Submitting submitting, JobOrder program)
      throws IOException, InterruptedException {
    Job job = program.job();
    try (var progress = new Progress();
        var reserved =
            pool.journal()
                .programNames()
                .reserve(
                    job,
                    Submitting.submitter(),
                    request.runId(),
                    request.restartsOf(job.name()),
                    System.currentTimeMillis())) {
      var named = new Job(reserved.name(), job.kind(), job.text(), job.settings(), List.of());
      var order =
          new NightOrder(
              job.settings().getOrDefault(SparkSettings.APP_NAME, ""),
              List.of(new JobOrder(named, program.files())),
              0,
              Map.of(),
              request.restartsOf(named.name()).withClock(ClockChoice.REAL));
      try {
        Night night = submitting.submit(pool, request.queued(order), progress);
        unfinished = night.attended() ? night : null;
        return night;
      } catch (UnavailableException poolIsGone) {
        throw poolIsGone;
      } catch (UserError refusal) {
        throw withChangedVariables(refusal, pool, named.name());
      }
    }
  }

  private UserError withChangedVariables(UserError refusal, Pool pool, String job) {
    return pool.journal()
        .job(job)
        .filter(it -> request.runId() != null && it.identity().runIds().contains(request.runId()))
        .map(JobRecord::job)
        .filter(Job::isProgram)
        .flatMap(earlier -> request.changedVariablesSince(earlier, pool.secret()))
        .map(hint -> new UserError(refusal.getMessage() + "\n" + hint, refusal))
        .orElse(refusal);
  }

  private int follow(LocalPool local, Pool pool, Night night)
      throws IOException, InterruptedException {
    var console = new ConsoleRelay(System.out, System.err, request.mayStartAgain());
    var looks = Executors.newSingleThreadScheduledExecutor();
    if (night.attended()) {
      looks.scheduleWithFixedDelay(() -> console.look(pool, night), 1, 1, TimeUnit.SECONDS);
    }
    UserError failure = null;
    try {
      new NightWatch(local, pool, night, Progress.silent()).await();
    } catch (UnavailableException poolIsGone) {
      throw poolIsGone;
    } catch (UserError e) {
      failure = e;
    } finally {
      looks.shutdown();
    }
    unfinished = null;
    console.look(pool, night);
    if (failure == null) {
      console.showRest(pool, night);
      return ExitCode.OK;
    }
    String error =
        pool.journal().history().jobsOf(night).stream()
            .map(JobRecord::error)
            .filter(it -> it != null)
            .findAny()
            .orElse(failure.getMessage());
    System.err.println("carpool: " + inSparksWords(console.showEnd(error)));
    return request.isCluster() ? ExitCode.SOFTWARE : console.statusOr(ExitCode.SOFTWARE);
  }

  /** If this fails, the pool cancels the night once it has missed this client for a while. */
  private void leave(Pool pool) {
    Night night = unfinished;
    try (pool) {
      if (night != null) {
        pool.journal().abandon(night);
      }
    } catch (UnavailableException | IllegalStateException e) {
      // The pool is down or closed.
    }
  }

  private static StagedFiles staging() throws IOException {
    var staged = new StagedFiles();
    Runtime.getRuntime().addShutdownHook(new Thread(staged::close));
    return staged;
  }

  /** The pool's messages advise the options of {@code carpool run}, which are settings here. */
  private String inSparksWords(String message) {
    String plain =
        message
            .replaceFirst("To keep that run, give --done \\S+\\. ", "")
            .replace("--run-id", Translation.RUN_ID)
            .replace("--restartable", "--conf " + Translation.RESTARTABLE + "=true")
            .replaceAll(
                " --forget-writes does that .*|, which takes the place of --forget-writes", "")
            .replaceAll(
                "--redo [^\\s:]+?(?=[.,]?(\\s|$))", "--conf " + Translation.FORGET_WRITES + "=true")
            .replace("--python", "$PYSPARK_PYTHON")
            .replace("--set", "--hivevar");
    // Without a run id the next command is new work, and needs no leave to repeat anything.
    return request != null && request.runId() == null
        ? plain.replaceFirst("\nIf it is safe to repeat that, run it with .*", "")
        : plain;
  }
}
