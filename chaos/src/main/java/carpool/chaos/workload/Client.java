package carpool.chaos.workload;

import carpool.chaos.history.Event;
import carpool.chaos.history.History;
import carpool.chaos.testbed.ChaosContext;
import carpool.chaos.testbed.DriverFaults;
import carpool.chaos.testbed.Input;
import carpool.chaos.testbed.Observer;
import carpool.cli.host.Deadline;
import carpool.cli.host.Folders;
import carpool.link.Digest;
import carpool.metadata.catalog.Segment;
import carpool.metadata.common.Json;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.CodeInSql;
import carpool.metadata.jobs.JobRecord;
import carpool.metadata.metrics.CostMetrics;
import carpool.metadata.spec.StoredFile;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** A user who types one command after another. What it learns from each is recorded. */
public final class Client {
  private static final Duration CHANGE_PATIENCE = Duration.ofMinutes(8);
  private static final long RETRY_MILLIS = 3_000;

  private final String name;
  private final Observer observer;
  private final History history;
  private final DriverFaults driverFaults;
  private final Terminal terminal;
  private final Path folder;
  private final Path output;

  /** The tables whose files were deleted for a load that may not have replaced their rows. */
  private final Set<String> withLostFiles = ConcurrentHashMap.newKeySet();

  private volatile boolean loading;
  private volatile boolean changing;
  private volatile long lastFullNightBeganAtMillis;

  public Client(String name, ChaosContext chaosContext) throws IOException {
    this(name, chaosContext, chaosContext.testbed().clientPort());
  }

  /** On the machine behind that port of the switch. */
  Client(String name, ChaosContext chaosContext, int port) throws IOException {
    this.name = name;
    this.observer = chaosContext.observer();
    this.history = chaosContext.history();
    this.driverFaults = chaosContext.activeFaults().driverFaults();
    this.folder = Files.createDirectories(chaosContext.testbed().folder().resolve(name));
    this.output = folder.resolve("output");
    this.terminal = new Terminal(name, folder.resolve("printed"), chaosContext, port);
  }

  public String name() {
    return name;
  }

  public Terminal terminal() {
    return terminal;
  }

  /** Its own, which the nodes can read too. */
  Path folder() {
    return folder;
  }

  public Gate gate() {
    return new Gate(folder.resolve("gate"));
  }

  public boolean isLoading() {
    return loading;
  }

  /** Whether no command is left from that time, except a change, which may wait for a node. */
  public boolean hasGoneOnSince(long millis) {
    return changing || terminal.isIdle() || terminal.lastCallBeganAtMillis() > millis;
  }

  public long lastFullNightBeganAtMillis() {
    return lastFullNightBeganAtMillis;
  }

  /** Until its next command, nobody need wait for it to go on. */
  void rest(long millis) throws InterruptedException {
    terminal.idle();
    Thread.sleep(millis);
  }

  /**
   * @param coding a value of {@code --coding}, or {@link Workload#MIRRORED}
   */
  boolean load(String table, Ledger rows, boolean append, String coding)
      throws IOException, InterruptedException {
    List<String> command = prepareLoad(table, rows, append, coding);
    loading = true;
    boolean confirmed = terminal.call(command, Input.NONE).isPresent();
    loading = false;
    if (confirmed && !append) {
      withLostFiles.remove(table);
    }
    history.add(new Event.Loaded(table, append, rows.rows(), confirmed));
    return confirmed;
  }

  /** A load that may fail with this excuse, if what it has printed bears that out. */
  void load(
      String table, Ledger rows, String coding, Event.Excuse plea, Predicate<String> pleaHolds)
      throws IOException, InterruptedException {
    List<String> command = prepareLoad(table, rows, false, coding);
    boolean confirmed = terminal.call(command, plea, pleaHolds).isPresent();
    // With that excuse it has said that nothing was changed.
    if (terminal.lastExcuse() != plea) {
      history.add(new Event.Loaded(table, false, rows.rows(), confirmed));
    }
  }

  /** Writes the rows, and returns the command. */
  private List<String> prepareLoad(String table, Ledger rows, boolean append, String coding)
      throws IOException {
    // An append is refused once a file of the table has changed or gone, so each has its own path.
    Path sources = folder.resolve("rows").resolve(table);
    if (!append) {
      withLostFiles.add(table);
      Folders.delete(sources);
    }
    Path source = sources.resolve(append ? UUID.randomUUID().toString() : "whole");
    rows.write(source);
    List<String> command = new ArrayList<>(List.of("load", "--format", "json"));
    command.addAll(List.of(coding.equals(Workload.MIRRORED) ? "--code" : "--coding", coding));
    command.addAll(append ? List.of("--append") : List.of());
    if (append && withLostFiles.contains(table)) {
      command.add("--confirm-new");
    }
    command.addAll(List.of("--schema", Ledger.SCHEMA, table, source.toString()));
    return command;
  }

  /** Makes the table equal to a folder of partitions, which have so many rows in all. */
  boolean sync(String table, Path source, long rows) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("load", "--sync", "--delete"));
    command.addAll(List.of("--format", "json", "--schema", Ledger.SCHEMA));
    command.addAll(List.of(table, source.toString()));
    loading = true;
    boolean confirmed = terminal.call(command, Input.table(table)).isPresent();
    loading = false;
    history.add(new Event.Loaded(table, false, rows, confirmed));
    return confirmed;
  }

  boolean drop(String table) throws IOException, InterruptedException {
    boolean confirmed = terminal.call(List.of("drop", table), Input.NONE).isPresent();
    history.add(new Event.Loaded(table, false, 0, confirmed));
    return confirmed;
  }

  boolean dropSegment(String table, String id, long rows) throws IOException, InterruptedException {
    boolean confirmed =
        terminal.call(List.of("drop", table, "--segment", id), Input.NONE).isPresent();
    history.add(new Event.Loaded(table, true, -rows, confirmed));
    return confirmed;
  }

  boolean dropLastSegment(String table, long rows) throws IOException, InterruptedException {
    List<Segment> segments = observer.table(table).segments();
    return dropSegment(table, segments.get(segments.size() - 1).id(), rows);
  }

  /** Empty if the command failed. */
  Optional<Long> rowsOf(String table) throws IOException, InterruptedException {
    Optional<String> said = terminal.call(List.of("tables", "--json"), Input.NONE);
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

  public boolean run(Map<String, Query> jobs, List<String> options, Input input)
      throws IOException, InterruptedException {
    // The query that routes its rows at random calls Java for its dice.
    List<String> command = new ArrayList<>(List.of("run", "--conf", CodeInSql.SETTING + "=true"));
    command.addAll(options);
    for (var job : jobs.entrySet()) {
      command.add(write(job.getKey() + ".sql", job.getValue().text()));
    }
    boolean succeeded = terminal.call(command, input).isPresent();
    if (succeeded && options.contains("--again")) {
      lastFullNightBeganAtMillis = terminal.lastCallBeganAtMillis();
    }
    return succeeded;
  }

  /** Returns the path of a file of this client's own. */
  String write(String file, String text) throws IOException {
    return Files.writeString(folder.resolve(file), text).toString();
  }

  /** The same, of a copy of one of this package's resources. */
  String copy(String resource) throws IOException {
    try (InputStream in = Client.class.getResourceAsStream(resource)) {
      return write(resource, new String(in.readAllBytes(), StandardCharsets.UTF_8));
    }
  }

  /** Cancels the job, and looks a while later at whether it has stayed so. */
  void cancel(String job, long watchMillis) throws IOException, InterruptedException {
    if (terminal
        .call(List.of("cancel", job), Input.NONE)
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
    boolean done = terminal.change(command).isPresent();
    while (!done && !deadline.hasPassed()) {
      Thread.sleep(RETRY_MILLIS);
      done = terminal.change(command).isPresent();
    }
    changing = false;
    history.add(new Event.Changed(command, done));
    return done;
  }

  /** Notes a program's append. */
  void appended(String table, long rows, boolean confirmed) throws IOException {
    history.add(new Event.Loaded(table, true, rows, confirmed));
  }

  void note(Event event) throws IOException {
    history.add(event);
  }

  JobRecord record(String job) {
    return observer.job(job);
  }

  TryWatch watchTriesOf(String job) {
    return new TryWatch(job, observer, driverFaults);
  }

  void answered(String job, String expected, String given) throws IOException {
    history.add(new Event.Answered(job, expected, given));
  }

  /** Notes the bytes of a job that met no fault, without and with its fetched chunks. */
  public void measure(String job) throws IOException {
    JobRecord record = observer.job(job);
    CostMetrics figures = record.figures();
    long shuffles = record.stages().stream().filter(it -> it.figures().shuffleBytes() > 0).count();
    int nodes = observer.nodesInLargestPod();
    history.add(
        new Event.Measured(
            job, figures.shuffleBytes(), figures.computedShuffleBytes(), shuffles, nodes));
    if (figures.fetchedChunkBytes() > 0) {
      long sent = figures.shuffleBytes() + figures.fetchedChunkBytes();
      long computed = figures.computedShuffleBytes() + figures.computedChunkBytes();
      history.add(new Event.Measured(job, sent, computed, shuffles, nodes));
    }
  }

  /** The job must be complete, and nobody may submit it meanwhile. */
  public boolean get(String job, Query query) throws IOException, InterruptedException {
    Optional<Digest> files = fetch("get", job, Input.outputOf(job));
    if (files.isPresent()) {
      List<StoredFile> parts = observer.job(job).output().files();
      long rows = parts.stream().mapToLong(StoredFile::rows).sum();
      int copies = parts.stream().mapToInt(observer::separateCopies).min().orElse(0);
      history.add(new Event.Fetched(job, query.name(), files.get(), rows, query.rows(), copies));
    }
    return files.isPresent();
  }

  /** What the program printed whose output was fetched last. */
  String fetchedPrinting() throws IOException {
    Path printed = output.resolve(ApplicationSpec.PRINTED);
    return Files.exists(printed) ? Files.readString(printed).strip() : "";
  }

  public void reference(String job, Query query) throws IOException, InterruptedException {
    reference(job, query, Input.NONE);
  }

  /** Tries again for as long as the command fails with an excuse. False if it had none. */
  boolean reference(String job, Query query, Input input) throws IOException, InterruptedException {
    Optional<Digest> files = fetch("reference", job, input);
    while (files.isEmpty() && terminal.lastExcuse() != null) {
      Thread.sleep(RETRY_MILLIS);
      files = fetch("reference", job, input);
    }
    if (files.isPresent()) {
      history.add(new Event.Reference(query.name(), files.get()));
    }
    return files.isPresent();
  }

  Optional<Digest> fetch(String command, String job, Input input)
      throws IOException, InterruptedException {
    Folders.delete(output);
    List<String> line = new ArrayList<>(List.of(command, job, output.toString()));
    if (command.equals("reference")) {
      line.add("--run-code"); // The programs are our own, and not every machine can confine one.
    }
    if (terminal.call(line, input).isEmpty()) {
      return Optional.empty();
    }
    Digest.Hasher files = Digest.hasher();
    for (Path part : Folders.list(output)) {
      files.putString(part.getFileName().toString()).putDigest(Digest.of(part));
    }
    return Optional.of(files.finish());
  }
}
