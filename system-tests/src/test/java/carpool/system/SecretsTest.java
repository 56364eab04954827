package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** What other users of a machine can see of a pool, and what a job's text or files can do. */
class SecretsTest {
  private static final String ALLOW_CODE = "spark.carpool.sql.allowCode";

  private final TestPool pool = new TestPool("secrets").withoutWarmJvms();
  private final Path root = pool.folder().root();
  private final String password = "pw" + UUID.randomUUID();

  @BeforeAll
  void start() {
    pool.export("PYSPARK_PYTHON", Python.COMMAND);
    pool.export("CARPOOL_CLIENT_OPTS", "-Xmx1g"); // One test fills the loader's heap.
    pool.up("--nodes", "2,0,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", 1_000, 0), 1);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void thePoolsAndTheNodesFoldersArePrivateEvenIfTheyWereNot() throws IOException {
    List<Path> folders = new ArrayList<>(List.of(root.resolve("pool")));
    pool.nodes().forEach(node -> folders.add(node.folder().root()));
    assertThat(folders).map(SecretsTest::permissions).containsOnly("rwx------");

    pool.carpool("down").succeeds();
    for (Path folder : folders) {
      Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    pool.carpool("up").succeeds();
    assertThat(folders).map(SecretsTest::permissions).containsOnly("rwx------");
  }

  @Test
  void passwordsReachTheirJobsButNoLogReportOrCommandLine() {
    pool.folder()
        .write(
            "leaky.py",
            """
            import sys
            from pyspark.sql import SparkSession
            spark = SparkSession.builder.getOrCreate()
            given, setting = sys.argv[2], spark.conf.get("spark.db.password")
            assert sys.argv[3:] == ["", "two\\nlines"] and setting == given + "-conf"
            print("connecting with", given, setting)
            def leak(row):
                print("worker has", given, file=sys.stderr, flush=True)
                raise ValueError("login failed for " + given)
            spark.table("parcels").rdd.map(leak).map(lambda x: (x, x)).groupByKey().count()
            """);
    String night =
        """
        [jobs.script]
        file = "leaky.py"
        args = ["--password", "%1$s", "", "two\\nlines"]
        conf = { "spark.db.password" = "%1$s-conf" }
        [jobs.mapper]
        input = "parcels"
        env = { DB_PASSWORD = "%1$s-env" }
        mapper = "sleep 1; echo refused $DB_PASSWORD --token %1$s-flag >&2; exit 1"
        """;
    Path file = pool.folder().write("leaky.toml", night.formatted(password));
    Outcome run = neverInPs("run", file);
    assertThat(run.err()).contains("login failed for ****", "refused ****");

    List<String> shown = new ArrayList<>(List.of(run.err(), run.out()));
    for (String command : List.of("logs script", "logs mapper", "report --json", "report --html")) {
      shown.add(pool.carpool((Object[]) command.split(" ")).succeeds().out());
    }
    pool.nodes().stream()
        .flatMap(node -> node.folder().resolve("logs").files().stream())
        .forEach(
            log ->
                shown.add(
                    Unchecked.call(() -> Files.readString(log, StandardCharsets.ISO_8859_1))));
    assertThat(String.join("\n", shown))
        .contains("connecting with ****", "worker has ****")
        .doesNotContain(password);
  }

  @Test
  void anArgumentFileKeepsALoadsOptionsOffEveryCommandLine() {
    Path rows = pool.folder().write("it's \"quoted\" \\ #.txt", "a\nb\n");
    Path file = pool.folder().write("options", "--option 'fs.secret.key=" + password + "'");
    Path plainName = Unchecked.call(() -> Files.createSymbolicLink(root.resolve("rows"), rows));
    neverInPs("load", "@" + file, "--format=text", "--schema=`a \"b\\`\nSTRING", "two", plainName)
        .succeeds();
    assertThat(pool.carpool("tables", "two").out()).contains("a \"b\\");
  }

  @Test
  void sqlRunsNoCodeUnlessItsSubmitterAllowsIt() {
    Path job =
        pool.job(
            "hex", "SELECT reflect('java.lang.Long', 'toHexString', 255L + min(id)) FROM parcels");
    pool.carpool("run", job).failsSaying("reflect", ALLOW_CODE);
    pool.carpool("run", "--conf", ALLOW_CODE + "=true", job).succeeds();
    assertThat(pool.carpool("show", "hex").out()).contains("ff");
    assertThat(pool.carpool("explain", "hex").out()).contains("cannot be predicted", "--run-code");
    pool.carpool("explain", "--run-code", "hex").succeeds();
  }

  @Test
  void explainRunsNoMapperUnlessItIsAskedTo() {
    Path mark = root.resolve("mapper-ran");
    String night = "jobs.m = { input = 'parcels', mapper = 'touch %s; cat', reducer = 'cat' }";
    Path file = pool.folder().write("review.toml", night.formatted(mark));
    Outcome explained = pool.carpool("explain", file);
    assertThat(mark).doesNotExist();
    assertThat(explained.out()).contains("--run-code");
    pool.carpool("explain", "--run-code", file).succeeds();
    assertThat(mark).exists();
  }

  @Test
  void explainSendsNoFileOfItsReviewersToThePool() {
    String key = "the reviewer's own key";
    pool.folder().write("key", key);
    String night = "jobs.m = { input = 'parcels', mapper = 'cat', files = ['key'] }";
    Outcome explained = pool.carpool("explain", pool.folder().write("takes.toml", night));

    assertThat(explained.out()).contains("--run-code");
    assertThat(pool.nodes())
        .flatMap(node -> node.folder().resolve("blobs").files())
        .isNotEmpty()
        .noneMatch(blob -> textIfPresent(blob).contains(key));
  }

  @Test
  void aGivenValueIsOnlyEverData() {
    String night =
        """
        parameters.v = "x"
        jobs.in_sql.sql = "SELECT '${v}' AS v"
        jobs.in_shell = { needs = "in_sql", input = "in_sql", mapper = "cat; printf '%s\\\\n' ${v}" }
        """;
    String value = "a' || \"b\\\"; $(echo c) ${d} --";
    pool.carpool("run", pool.folder().write("set.toml", night), "--set", "v=" + value).succeeds();
    assertThat(pool.carpool("show", "in_shell").out().lines()).containsExactly(value, value);
  }

  @Test
  void linksOutOfASourceOrAShippedFolderAreFollowedOnlyOnRequest() throws IOException {
    Path source = pool.folder().write("drop/a.txt", "a\n").getParent();
    Files.createSymbolicLink(source.resolve("b.txt"), pool.folder().write("private", "b\n"));
    pool.carpool("load", "dropped", source).failsSaying("b.txt", "--follow-links");
    pool.carpool("load", "--follow-links", "dropped", source).succeeds();
    pool.carpool("stream", "shipped", "--input=dropped", "--mapper=cat", "--files", source)
        .failsSaying("a link leads");
  }

  @Test
  void aSmallFileWithAHugeRecordGivesAClearError() throws IOException {
    Path line = bomb("line.txt.gz", "a");
    pool.carpool("load", "bomb", line).failsSaying("line.txt.gz", "expands to a line of over");
    Path lines = bomb("lines.txt.gz", "\n");
    pool.carpool("load", "--option", "wholetext=true", "bomb", lines)
        .failsSaying("lines.txt.gz", "too large");

    String script =
        """
        import sys
        from pyspark.sql import SparkSession
        spark, path = SparkSession.builder.getOrCreate(), sys.argv[1]
        for read in (spark.read.text, spark.read.csv, spark.read.json, spark.sparkContext.textFile):
            try:
                read(path).take(1)
            except Exception as failure:
                print("expands to a line of over" in str(failure) or failure)
        spark.sparkContext.wholeTextFiles(sys.argv[2]).count()
        """;
    Outcome run = pool.carpool("run", pool.folder().write("bomb.py", script), "--", line, lines);
    run.failsSaying("ran out of its 1024 MB", "huge record");
    assertThat(pool.carpool("logs", "bomb").out().lines())
        .filteredOn(it -> it.endsWith(" True"))
        .hasSize(4);
  }

  @Test
  void aGetToAFileUriIsALocalOne() {
    pool.carpool("run", pool.job("one", "SELECT 1 AS one")).succeeds();
    FileTree out = pool.folder().resolve("by-uri");
    Path notes = out.write("notes", "mine");
    pool.carpool("get", "one", "file://" + out.root()).succeeds();
    assertThat(out.files()).contains(notes, out.root().resolve("_SUCCESS")).hasSize(3);
  }

  /** Runs the command, and meanwhile reads every command line as another user could. */
  private Outcome neverInPs(Object... arguments) {
    List<Outcome> outcome = new ArrayList<>();
    Meanwhile.during(
        () -> outcome.add(pool.carpool(arguments)),
        () -> {
          for (File process : new File("/proc").listFiles((dir, name) -> name.matches("\\d+"))) {
            assertThat(textIfPresent(process.toPath().resolve("cmdline"))).doesNotContain(password);
          }
        });
    return outcome.get(0);
  }

  private static String textIfPresent(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException gone) {
      return "";
    }
  }

  /** 3 GB of the one character, in 3 MB. A gzip file may be many of them, one after another. */
  private Path bomb(String name, String character) throws IOException {
    Path member = root.resolve("member.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(member))) {
      out.write(character.repeat(10 << 20).getBytes(StandardCharsets.US_ASCII));
    }
    try (OutputStream out = Files.newOutputStream(root.resolve(name))) {
      for (int i = 0; i < 300; i++) {
        Files.copy(member, out);
      }
    }
    return root.resolve(name);
  }

  private static String permissions(Path folder) {
    return PosixFilePermissions.toString(
        Unchecked.call(() -> Files.getPosixFilePermissions(folder)));
  }
}
