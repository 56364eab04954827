package carpool.chaos.workload;

import carpool.chaos.history.Event;
import carpool.chaos.history.Event.Excuse;
import carpool.chaos.testbed.Input;
import carpool.cli.host.Folders;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.jobs.ProgramState;
import carpool.metadata.jobs.WriteLog;
import carpool.node.process.Jvm;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Predicate;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;

/**
 * A Spark program that audits {@link Ledger} rows, appends its findings to a table, and prints what
 * it counted. It is run with and without {@code --restartable}. With it, a run must complete, and
 * lose no append. Without it, a run must begin and append at most once, and may fail only by saying
 * what it wrote. The advice of such a failure is then followed, and must leave the rows once. The
 * sources are among this package's resources.
 */
public final class Program implements Resumable {
  private static final int BUCKETS = 500;
  private static final String RESTARTABLE = "--restartable";

  /** Puts a program in the client's folder, and returns `run`'s arguments up to its own first. */
  private interface Installer {
    List<String> install(Client client) throws IOException;
  }

  private final String job;
  private final String results;
  private final Query query;
  private final Ledger rows;
  private final Installer installer;
  private final boolean savesFiles;
  private List<String> arguments;

  /** The table's rows before the current run. Null if a run's client was lost, with its outcome. */
  private Long rowsBefore = 0L;

  /** Whether the last run failed after a write. */
  private boolean hasFailed;

  /** Whether the last run completed, so that its files must still be there. */
  private boolean isSaved;

  private Program(String job, Ledger rows, boolean savesFiles, Installer installer) {
    this.job = job;
    this.results = job + "_results";
    this.query = new Query(job, "", BUCKETS);
    this.rows = rows;
    this.savesFiles = savesFiles;
    this.installer = installer;
  }

  static Program ofDataFrames(String table, Ledger rows, String python) {
    return new Program(
        "tally",
        rows,
        false,
        client -> List.of("--python", python, client.copy("tally.py"), "--", table));
  }

  static Program ofTextFiles(Ledger rows, String python) {
    return new Program(
        "legs",
        rows,
        true,
        client -> {
          Path lines = client.folder().resolve("lines");
          rows.write(lines);
          return List.of("--python", python, client.copy("legs.py"), "--", lines.toString());
        });
  }

  static Program inAJar(String table, Ledger rows) {
    return new Program(
        "balances",
        rows,
        true,
        client -> {
          String classes = client.folder().resolve("classes").toString();
          String jar = client.folder().resolve("balances.jar").toString();
          tool(
              "javac",
              "-proc:none",
              "-cp",
              sparkJars(),
              "-d",
              classes,
              client.copy("Balances.java"));
          tool("jar", "--create", "--file", jar, "--main-class", "Balances", "-C", classes, ".");
          return List.of(jar, "--", table);
        });
  }

  @Override
  public String job() {
    return job;
  }

  @Override
  public boolean prepare(Client client) throws IOException, InterruptedException {
    arguments = installer.install(client);
    traces(client).clear();
    boolean ran = call(client, Workload.CALM_OPTIONS);
    if (ran) {
      client.measure(job);
      judge(client, false, false);
      client.reference(job, query);
      traces(client).clear();
    }
    return ran;
  }

  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    // A run whose client was lost may be under way or have failed. This option joins or repeats it.
    boolean restartable = random.nextBoolean() || rowsBefore == null;
    List<String> options = new ArrayList<>(Workload.runOptions(random));
    options.addAll(modeOptions(client, restartable));
    if (restartable ? call(client, options) : callUnrestartable(client, options)) {
      collect(client, restartable);
    } else if (client.terminal().lastExcuse() == Excuse.HAD_BEGUN) {
      recover(client);
    } else {
      rowsBefore = null;
    }
  }

  /**
   * Does what the error advises, until a run completes: undoes any append, and runs the program
   * again, with {@code --forget-writes} only if a write was listed. It gives up only if a command
   * fails in another way, which is a violation unless this client was struck.
   */
  private void recover(Client client) throws IOException, InterruptedException {
    long rowsAtFirst = rowsBefore;
    do {
      boolean hasAppended = listedAppends(client.record(job)) > 0;
      judgeFailure(client, true);
      if (rowsBefore == null || hasAppended && !undoAppend(client)) {
        rowsBefore = null;
        return;
      }
      if (callUnrestartable(client, modeOptions(client, false))) {
        collect(client, false);
        if (rowsBefore != null) {
          client.note(new Event.Recovered(job, rowsBefore - rowsAtFirst, BUCKETS));
        }
        return;
      }
    } while (client.terminal().lastExcuse() == Excuse.HAD_BEGUN);
    rowsBefore = null;
  }

  private boolean undoAppend(Client client) throws IOException, InterruptedException {
    rowsBefore -= BUCKETS;
    return client.dropLastSegment(results, BUCKETS);
  }

  @Override
  public boolean submit(Client client) throws IOException, InterruptedException {
    return submit(client, true);
  }

  @Override
  public void collect(Client client) throws IOException, InterruptedException {
    collect(client, true);
  }

  /** Such a run fails when every process is killed. Its user then starts it again by hand. */
  @Override
  public Optional<Resumable> unrestartable() {
    return Optional.of(
        new Resumable() {
          @Override
          public String job() {
            return job;
          }

          @Override
          public void play(Client client, Random random) throws IOException, InterruptedException {
            Program.this.play(client, random);
          }

          @Override
          public boolean submit(Client client) throws IOException, InterruptedException {
            return Program.this.submit(client, false);
          }

          @Override
          public void resume(Client client) throws IOException, InterruptedException {
            judgeFailure(client, false);
            // The pool's list goes on from the failed run, and so does this count.
            rowsBefore = rowsBefore == null ? null : rowsBefore - BUCKETS;
            call(client, List.of(RESTARTABLE));
          }

          @Override
          public void collect(Client client) throws IOException, InterruptedException {
            Program.this.collect(client, true);
          }
        });
  }

  private boolean submit(Client client, boolean restartable)
      throws IOException, InterruptedException {
    List<String> options = new ArrayList<>(List.of("--again", "--detach"));
    options.addAll(modeOptions(client, restartable));
    return call(client, options);
  }

  /** Also takes a last look at the files of the run before, which a late try may have harmed. */
  private List<String> modeOptions(Client client, boolean restartable) throws IOException {
    noteSavedFiles(client);
    isSaved = false;
    List<String> options = new ArrayList<>(restartable ? List.of(RESTARTABLE) : List.of());
    options.addAll(hasFailed ? List.of("--forget-writes") : List.of());
    return options;
  }

  private void collect(Client client, boolean restartable)
      throws IOException, InterruptedException {
    if (client.get(job, query)) {
      client.answered(job, rows.census(), client.fetchedPrinting());
    }
    judge(client, restartable, false);
  }

  /** If any write had begun, a plain rerun must be refused with their list, and start nothing. */
  private void judgeFailure(Client client, boolean struck)
      throws IOException, InterruptedException {
    judge(client, false, struck);
    Optional<Predicate<String>> isRefusal = refusalAfter(client.record(job).program().writes());
    if (isRefusal.isEmpty()) {
      return;
    }
    List<String> rerun = command(client, List.of());
    boolean ran = client.terminal().call(rerun, Excuse.REFUSED, isRefusal.get()).isPresent();
    if (ran || client.terminal().lastExcuse() != Excuse.OWN_FAULT) {
      client.note(new Event.Rerun(job, !ran && client.record(job).program().refused()));
    } else {
      rowsBefore = null;
    }
  }

  /** Holds the run that has just ended against the table, its traces and the pool's own list. */
  private void judge(Client client, boolean restartable, boolean struck)
      throws IOException, InterruptedException {
    JobRecord record = client.record(job);
    Traces traces = traces(client);
    int started = traces.started();
    int appended = traces.appended();
    traces.clear();
    isSaved = record.state() == JobRecord.State.COMPLETE;
    hasFailed = !isSaved && !record.program().writes().isEmpty();
    noteSavedFiles(client);
    for (int i = 0; i < started; i++) {
      client.appended(results, BUCKETS, i < appended);
    }
    Long rowsAfter = client.rowsOf(results).orElse(null);
    if (rowsBefore != null && rowsAfter != null) {
      int listed = listedAppends(record);
      long appends = (rowsAfter - rowsBefore) / BUCKETS;
      boolean listsWrites = !record.program().writes().isEmpty();
      client.note(
          new Event.Ran(
              job, restartable, record.state(), started, appends, listed, listsWrites, struck));
    }
    rowsBefore = rowsAfter;
  }

  private int listedAppends(JobRecord record) {
    return record.program().writes().entries().stream()
        .filter(entry -> entry.write().target().equals(results))
        .mapToInt(WriteLog.Entry::confirmed)
        .sum();
  }

  private void noteSavedFiles(Client client) throws IOException {
    if (savesFiles && isSaved) {
      client.note(traces(client).saved(job, BUCKETS));
    }
  }

  private boolean call(Client client, List<String> options)
      throws IOException, InterruptedException {
    return client.terminal().call(command(client, options), Input.NONE).isPresent();
  }

  private boolean callUnrestartable(Client client, List<String> options)
      throws IOException, InterruptedException {
    try (TryWatch tries = client.watchTriesOf(job)) {
      Predicate<String> isExplicit =
          said ->
              isExplicitFailure(said, client.record(job).program())
                  && listsAppend(said) == (listedAppends(client.record(job)) > 0)
                  && tries.lossIsExplained();
      return client
          .terminal()
          .call(command(client, options), Excuse.HAD_BEGUN, isExplicit)
          .isPresent();
    }
  }

  /** The pool must blame a fault, list every write, and say how to go on. */
  public static boolean isExplicitFailure(String said, ProgramState state) {
    String advice = state.writes().isEmpty() ? "run it again" : "run it with --redo";
    return state.begun()
        && state.interrupted()
        && said.contains("was not started again")
        && said.contains(advice)
        && listsAll(said, state.writes());
  }

  /** What a plain rerun must say after a failed run with these writes. Empty if it may start. */
  public static Optional<Predicate<String>> refusalAfter(WriteLog writes) {
    return writes.isEmpty()
        ? Optional.empty()
        : Optional.of(
            said -> said.contains("it was not started, because") && listsAll(said, writes));
  }

  private static boolean listsAll(String said, WriteLog writes) {
    List<String> lines = said.lines().map(String::strip).toList();
    return writes.describe().lines().map(String::strip).allMatch(lines::contains);
  }

  /** The append is each program's first write. */
  private boolean listsAppend(String said) {
    return said.lines().anyMatch(line -> line.matches(" +confirmed: .* table " + results));
  }

  private List<String> command(Client client, List<String> options) {
    List<String> command = new ArrayList<>(List.of("run"));
    command.addAll(options);
    command.addAll(arguments);
    command.addAll(List.of(results, "" + BUCKETS, "" + client.gate().file(), "" + client.folder()));
    return command;
  }

  private static Traces traces(Client client) {
    return new Traces(client.folder());
  }

  private static String sparkJars() throws IOException {
    return Folders.list(Jvm.installed().sparkLib()).stream()
        .map(Path::toString)
        .filter(file -> file.endsWith(".jar"))
        .collect(Collectors.joining(File.pathSeparator));
  }

  private static void tool(String name, String... arguments) {
    ToolProvider tool =
        ToolProvider.findFirst(name)
            .orElseThrow(() -> new UserError("--jar needs a JDK, and this Java has no " + name));
    if (tool.run(System.err, System.err, arguments) != 0) {
      throw new IllegalStateException(name + " failed");
    }
  }
}
