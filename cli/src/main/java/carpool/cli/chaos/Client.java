package carpool.cli.chaos;

import carpool.cli.chaos.Event.Ending;
import carpool.cli.host.Folders;
import carpool.link.Digest;
import carpool.pool.Json;
import carpool.pool.StoredFile;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A user who types one command after another, each a real process. All that it sees is recorded.
 */
final class Client {
  private static final long HANG_MINUTES = 10;

  private final String name;
  private final Testbed testbed;
  private final Observer observer;
  private final History history;
  private final List<String> carpool;
  private final Path folder;

  /** Odd while a fault is in force on this client. */
  private final AtomicInteger faultEdges = new AtomicInteger();

  private volatile Process process;
  private volatile boolean loading;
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

  long lastCallBeganAtMillis() {
    return lastCallBeganAtMillis;
  }

  long lastFullNightBeganAtMillis() {
    return lastFullNightBeganAtMillis;
  }

  void beginFault() {
    faultEdges.incrementAndGet();
  }

  void endFault() {
    faultEdges.incrementAndGet();
  }

  boolean load(String table, Ledger rows, boolean append, String coding)
      throws IOException, InterruptedException {
    Path source = folder.resolve("rows");
    rows.write(source);
    List<String> command = new ArrayList<>(List.of("load", "--coding", coding, "--format", "json"));
    command.addAll(append ? List.of("--append") : List.of());
    command.addAll(List.of("--schema", Ledger.SCHEMA, table, source.toString()));
    loading = true;
    boolean confirmed = call(command).isPresent();
    loading = false;
    history.add(new Event.Loaded(table, append, rows.rows(), confirmed));
    return confirmed;
  }

  /** Empty if the command failed. */
  Optional<Long> rowsOf(String table) throws IOException, InterruptedException {
    Optional<String> said = call(List.of("tables", "--json"));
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

  boolean run(Map<String, Query> jobs, List<String> options)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("run"));
    command.addAll(options);
    for (var job : jobs.entrySet()) {
      Path file = Files.createDirectories(folder).resolve(job.getKey() + ".sql");
      command.add(Files.writeString(file, job.getValue().text()).toString());
    }
    boolean succeeded = call(command).isPresent();
    if (succeeded && options.contains("--again")) {
      lastFullNightBeganAtMillis = lastCallBeganAtMillis;
    }
    return succeeded;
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
    if (call(List.of(command, job, output.toString())).isEmpty()) {
      return Optional.empty();
    }
    Digest.Hasher files = Digest.hasher();
    for (Path part : Folders.list(output)) {
      files.putString(part.getFileName().toString()).putDigest(Digest.of(part));
    }
    return Optional.of(files.finish());
  }

  /** Returns what the command printed, if it succeeded. */
  private Optional<String> call(List<String> arguments) throws IOException, InterruptedException {
    Path printed = Files.createDirectories(folder).resolve("printed");
    var builder =
        new ProcessBuilder(new ArrayList<>(testbed.network().behind(testbed.clientPort())));
    builder.command().addAll(carpool);
    builder.command().addAll(List.of("--dir", testbed.poolDir().toString()));
    builder.command().addAll(arguments);
    int edges = faultEdges.get();
    long startMillis = System.currentTimeMillis();
    lastCallBeganAtMillis = startMillis;
    process = builder.redirectErrorStream(true).redirectOutput(printed.toFile()).start();
    Ending ending = await(process);
    boolean excused = edges % 2 == 1 || faultEdges.get() != edges;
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
