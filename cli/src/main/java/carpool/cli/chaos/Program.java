package carpool.cli.chaos;

import carpool.cli.host.Folders;
import carpool.node.Jvm;
import carpool.pool.UserError;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;

/**
 * A Spark program that audits {@link Ledger} rows, appends its findings to a table, and prints what
 * it counted. It starts afresh when its driver fails, and must still append and count once. The
 * sources are among this package's resources.
 */
final class Program implements Resumable {
  private static final int BUCKETS = 500;

  /** Puts a program in the client's folder, and returns `run`'s arguments up to its own first. */
  private interface Installer {
    List<String> install(Client client) throws IOException;
  }

  private final String job;
  private final String results;
  private final Query query;
  private final Ledger rows;
  private final Installer installer;
  private List<String> arguments;

  private Program(String job, Ledger rows, Installer installer) {
    this.job = job;
    this.results = job + "_results";
    this.query = new Query(job, "", BUCKETS);
    this.rows = rows;
    this.installer = installer;
  }

  static Program ofDataFrames(String table, Ledger rows, String python) {
    return new Program(
        "tally", rows, client -> List.of("--python", python, client.copy("tally.py"), "--", table));
  }

  static Program ofTextFiles(Ledger rows, String python) {
    return new Program(
        "legs",
        rows,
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
    boolean ran = run(client, Workload.CALM_OPTIONS);
    client.appended(results, BUCKETS, ran);
    if (ran) {
      client.measure(job);
      client.reference(job, query);
    }
    return ran;
  }

  /**
   * A run that was not confirmed may yet append, so the table is judged only after one that was.
   */
  @Override
  public void play(Client client, Random random) throws IOException, InterruptedException {
    if (run(client, Workload.runOptions(random))) {
      collect(client);
    } else {
      client.appended(results, BUCKETS, false);
    }
  }

  @Override
  public boolean submit(Client client) throws IOException, InterruptedException {
    return run(client, List.of("--again", "--detach"));
  }

  @Override
  public void collect(Client client) throws IOException, InterruptedException {
    client.appended(results, BUCKETS, true);
    if (client.get(job, query)) {
      client.answered(job, rows.census(), client.fetchedPrinting());
    }
    client.rowsOf(results);
  }

  private boolean run(Client client, List<String> options)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("run"));
    command.addAll(options);
    command.addAll(arguments);
    command.addAll(List.of(results, "" + BUCKETS, client.gate().file().toString()));
    return client.terminal().call(command, Input.NONE).isPresent();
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
