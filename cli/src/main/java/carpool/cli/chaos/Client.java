package carpool.cli.chaos;

import carpool.cli.chaos.Event.Ending;
import carpool.cli.host.Deadline;
import carpool.cli.host.Folders;
import carpool.link.Digest;
import carpool.pool.Json;
import carpool.pool.StoredFile;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * A user who types one command after another, each a real process. All that it sees is recorded.
 */
final class Client {
  private static final long HANG_MINUTES = 10;
  private static final Duration CHANGE_PATIENCE = Duration.ofMinutes(8);
  private static final long RETRY_MILLIS = 3_000;

  /** What a command depends on. Only one node's loss is survived by files that are kept twice. */
  enum Needs {
    ANY_POD,
    EVERY_POD,
    /** It may fail at any time, as long as it succeeds when it is run again. */
    EVERY_NODE
  }

  private final String name;
  private final Testbed testbed;
  private final Observer observer;
  private final History history;
  private final List<String> carpool;
  private final Path folder;

  private final Excuse ownFault = new Excuse();
  private final Excuse podAway = new Excuse();

  private volatile Process process;
  private volatile boolean loading;
  private volatile boolean changing;
  private volatile long lastCallBeganAtMillis;
  private volatile long lastFullNightBeganAtMillis;

  /**
   * @param carpool the command line, before its arguments
   */
  Client(String name, Testbed testbed, Observer observer, History history, List<String> carpool) {
    this.name = name;
    this.testbed = testbed;
    this.observer = observer;
    this.history = history;
    this.carpool = carpool;
    this.folder = testbed.folder().resolve(name);
  }

  String name() {
    return name;
  }

  Optional<ProcessHandle> process() {
    return Optional.ofNullable(process).filter(Process::isAlive).map(Process::toHandle);
  }

  boolean isLoading() {
    return loading;
  }

  /** Whether no command is left from that time, except a change, which may wait for a node. */
  boolean hasGoneOnSince(long millis) {
    return changing || lastCallBeganAtMillis > millis;
  }

  long lastFullNightBeganAtMillis() {
    return lastFullNightBeganAtMillis;
  }

  /** This client is killed, paused or cut off. */
  Excuse ownFault() {
    return ownFault;
  }

  /** A whole pod is away, which excuses only the commands that need {@link Needs#EVERY_POD}. */
  Excuse podAway() {
    return podAway;
  }

  boolean load(String table, Ledger rows, boolean append, String coding)
      throws IOException, InterruptedException {
    Path source = folder.resolve("rows");
    rows.write(source);
    List<String> command = new ArrayList<>(List.of("load", "--coding", coding, "--format", "json"));
    command.addAll(append ? List.of("--append") : List.of());
    command.addAll(List.of("--schema", Ledger.SCHEMA, table, source.toString()));
    loading = true;
    boolean confirmed = call(command, Needs.EVERY_POD).isPresent();
    loading = false;
    history.add(new Event.Loaded(table, append, rows.rows(), confirmed));
    return confirmed;
  }

  /** Empty if the command failed. */
  Optional<Long> rowsOf(String table) throws IOException, InterruptedException {
    Optional<String> said = call(List.of("tables", "--json"), Needs.ANY_POD);
    if (said.isEmpty()) {
      return Optional.empty();
    }
    long rows = 0;
    for (JsonNode listed : Json.MAPPER.readTree(said.get()).get("tables")) {
      rows += listed.get("name").asText().equals(table) ? listed.get("rows").asLong() : 0;
    }
    history.add(new Event.Listed(table, rows));
    return Optional.of(rows);
  }

  boolean run(Map<String, Query> jobs, List<String> options, Needs needs)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("run"));
    command.addAll(options);
    for (var job : jobs.entrySet()) {
      command.add(write(job.getKey() + ".sql", job.getValue().text()));
    }
    boolean succeeded = call(command, needs).isPresent();
    if (succeeded && options.contains("--again")) {
      lastFullNightBeganAtMillis = lastCallBeganAtMillis;
    }
    return succeeded;
  }

  /** Returns the path of a file of this client's own. */
  String write(String file, String text) throws IOException {
    return Files.writeString(Files.createDirectories(folder).resolve(file), text).toString();
  }

  /** Cancels the job, and looks a while later at whether it has stayed so. */
  void cancel(String job, long watchMillis) throws IOException, InterruptedException {
    if (call(List.of("cancel", job), Needs.ANY_POD)
        .filter(said -> said.contains(job))
        .isPresent()) {
      Thread.sleep(watchMillis);
      history.add(new Event.Cancelled(job, observer.job(job).state()));
    }
  }

  /** Runs a command that changes the pool's nodes, again and again until it succeeds. */
  boolean change(List<String> command) throws IOException, InterruptedException {
    var deadline = Deadline.after(CHANGE_PATIENCE);
    changing = true;
    boolean done = call(command, Needs.EVERY_NODE).isPresent();
    while (!done && !deadline.hasPassed()) {
      Thread.sleep(RETRY_MILLIS);
      done = call(command, Needs.EVERY_NODE).isPresent();
    }
    changing = false;
    history.add(new Event.Changed(command, done));
    return done;
  }

  /** Runs a program that appends this many rows to the table. */
  boolean append(String table, long rows, List<String> command)
      throws IOException, InterruptedException {
    boolean confirmed = call(command, Needs.EVERY_POD).isPresent();
    history.add(new Event.Loaded(table, true, rows, confirmed));
    return confirmed;
  }

  /** The job must be complete, and nobody may submit it meanwhile. */
  void get(String job, Query query) throws IOException, InterruptedException {
    Optional<Digest> files = fetch("get", job);
    if (files.isPresent()) {
      List<StoredFile> parts = observer.job(job).output().files();
      long rows = parts.stream().mapToLong(StoredFile::rows).sum();
      int copies =
          parts.stream().mapToInt(part -> Set.copyOf(part.holders()).size()).min().orElse(0);
      history.add(new Event.Fetched(job, query.name(), files.get(), rows, query.rows(), copies));
    }
  }

  void reference(String job, Query query) throws IOException, InterruptedException {
    Optional<Digest> files = fetch("reference", job);
    if (files.isPresent()) {
      history.add(new Event.Reference(query.name(), files.get()));
    }
  }

  private Optional<Digest> fetch(String command, String job)
      throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Folders.delete(output);
    if (call(List.of(command, job, output.toString()), Needs.EVERY_POD).isEmpty()) {
      return Optional.empty();
    }
    Digest.Hasher files = Digest.hasher();
    for (Path part : Folders.list(output)) {
      files.putString(part.getFileName().toString()).putDigest(Digest.of(part));
    }
    return Optional.of(files.finish());
  }

  /** Returns what the command printed, if it succeeded. */
  Optional<String> call(List<String> arguments, Needs needs)
      throws IOException, InterruptedException {
    Path printed = Files.createDirectories(folder).resolve("printed");
    var builder =
        new ProcessBuilder(new ArrayList<>(testbed.network().behind(testbed.clientPort())));
    builder.command().addAll(carpool);
    builder.command().addAll(List.of("--dir", testbed.poolDir().toString()));
    builder.command().addAll(arguments);
    BooleanSupplier wasStruck = ownFault.watch();
    BooleanSupplier podWasAway = podAway.watch();
    long startMillis = System.currentTimeMillis();
    lastCallBeganAtMillis = startMillis;
    process = builder.redirectErrorStream(true).redirectOutput(printed.toFile()).start();
    Ending ending = await(process);
    boolean excused =
        wasStruck.getAsBoolean()
            || needs == Needs.EVERY_NODE
            || needs == Needs.EVERY_POD && podWasAway.getAsBoolean();
    String said = Files.readString(printed).strip();
    long endMillis = System.currentTimeMillis();
    history.add(new Event.Call(name, arguments, startMillis, endMillis, ending, excused, said));
    if (ending != Ending.SUCCEEDED && !excused) {
      System.err.printf("%tT %s's %s %s: %s%n", endMillis, name, arguments.get(0), ending, said);
    }
    return ending == Ending.SUCCEEDED ? Optional.of(said) : Optional.empty();
  }

  private static Ending await(Process process) throws InterruptedException {
    if (process.waitFor(HANG_MINUTES, TimeUnit.MINUTES)) {
      return process.exitValue() == 0 ? Ending.SUCCEEDED : Ending.FAILED;
    }
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly();
    return Ending.HUNG;
  }
}
