package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Jars;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import carpool.testing.LocalS3;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Programs, load and get on S3, with the client's jars in each node's CARPOOL_CLASSPATH. */
class ObjectStoreTest {
  private static final Path PROGRAM =
      Path.of("src/test/resources/programs/object_store.py").toAbsolutePath();

  /** Its own process has opened the store before the credentials change, so only tasks see them. */
  private static final String READER =
      """
      import sys
      from pyspark.sql import SparkSession
      spark, path = SparkSession.builder.getOrCreate(), sys.argv[1]
      spark._jvm.org.apache.hadoop.fs.Path(path).getFileSystem(spark._jsc.hadoopConfiguration())
      lines = spark.read.option("fs.s3a.aws.credentials.provider", "no.such.Credentials").text(path)
      # With _metadata, the tasks read the files themselves.
      lines.select("value", "_metadata.file_name").collect()
      """;

  private TestPool pool;
  private LocalS3 s3;
  private Path rates;

  @BeforeAll
  void start() throws IOException, InterruptedException {
    pool = new TestPool("object-store");
    s3 = new LocalS3(pool.folder().resolve("s3").root());
    pool.export("HADOOP_CONF_DIR", s3.writeHadoopConfDir());
    rates = pool.folder().write("jars/rates.jar", "");
    pool.export("CARPOOL_CLASSPATH", LocalS3.clientClassPath() + ":" + rates.getParent() + "/*");
    pool.export("AWS_EC2_METADATA_DISABLED", true);
    pool.carpool("up", "--nodes", "3,0,0").succeeds();
  }

  @AfterAll
  void stop() throws IOException {
    s3.close();
    pool.close();
  }

  @Test
  void tasksWriteAndReadWithTheNodesJars() {
    Outcome run = pool.carpool("run", PROGRAM, "--", "tasks", s3.root() + "/lines");

    assertThat(run.succeeds().out()).isEqualTo("4950 6\n");
  }

  @Test
  void aSaveIsWholeWithEachCommitter() throws IOException {
    Path marks = Files.createDirectories(pool.folder().root().resolve("marks"));
    Object[] committers = {"magic", "directory", "partitioned", "manifest"};
    Path program = PROGRAM.resolveSibling("lake/committers.py");

    Outcome run = pool.carpool("run", program, "--", s3.root() + "/committed", marks, committers);

    assertThat(run.succeeds().out().lines())
        .hasSize(12)
        .allMatch(line -> line.endsWith(" 2000 2000 True"));
  }

  @Test
  void aJobsTasksUseItsOwnCredentials() {
    String lines = s3.root() + "/own-settings";
    pool.carpool("run", PROGRAM, "--", "tasks", lines).succeeds();
    pool.carpool("run", PROGRAM, "--", "tasks", lines + "-again").succeeds();
    // A task's next try would hide a clash between the two programs' metrics.
    assertThat(pool.folder().resolve("pool/nodes").files())
        .filteredOn(file -> file.getParent().endsWith("logs"))
        .isNotEmpty()
        .allSatisfy(log -> assertThat(log).content().doesNotContain("already exists!"));
    Path reader = pool.folder().write("reader.py", READER);

    pool.carpool("run", reader, "--", lines).failsSaying("no.such.Credentials");
  }

  @Test
  void aJobsTasksCloseOnlyItsOwnFileSystems() throws IOException {
    FileTree folder = pool.folder().resolve("closing");
    Path marked = folder.write("marked", "");
    Path jar = Jars.build(PROGRAM.resolveSibling("Closing.java"), folder);
    pool.carpool("run", jar, "--", "mark", marked).succeeds();
    assertThat(marked).doesNotExist();
    folder.write("marked", "a later job's");

    Outcome closing = pool.carpool("run", jar, "--", "close", folder.root().resolve("own"));

    assertThat(closing.succeeds().out()).isEqualTo("own left open: 0\n");
    assertThat(marked).exists();
  }

  @Test
  void aJobsTasksUseItsOwnJdbcDriver() throws IOException {
    String source = Files.readString(PROGRAM.resolveSibling("VersionedDriver.java"));
    for (int version = 1; version <= 2; version++) {
      FileTree folder = pool.folder().resolve("driver-" + version);
      String text = source.replace("VERSION = 0", "VERSION = " + version);
      Path jar = Jars.build(folder.write("VersionedDriver.java", text), folder);

      assertThat(pool.carpool("run", jar).succeeds().out()).isEqualTo(version + "\n");
    }
  }

  @Test
  void aTaskFailsIfItsJarDiffersFromThePrograms() {
    Outcome run = pool.carpool("run", PROGRAM, "--", "upgrade", rates);

    assertThat(run.succeeds().out()).contains(rates + " on ", "differs", "CARPOOL_CLASSPATH");
  }

  @Test
  void aKilledOverwriteIsUndoneBeforeItsJobEnds() {
    String days = s3.root() + "/days";
    pool.carpool("run", PROGRAM, "--", "old", days).succeeds();

    pool.carpool("run", PROGRAM, "--", "killed", days).failsSaying("was killed");

    pool.carpool("load", "days", days).succeeds();
    pool.run(1, pool.job("versions", "SELECT version, count(*) n FROM days GROUP BY 1"));
    pool.oracle().assertAnswers(pool.get("versions"), "SELECT 'old', 30");
  }

  @Test
  void getReplacesAnEarlierOutput() {
    String out = s3.root() + "/out/ids";
    for (int rows : new int[] {900, 7}) {
      pool.run(1, pool.job("ids", "SELECT id FROM range(" + rows + ")"));
      pool.carpool("get", "ids", out).succeeds();
    }

    pool.carpool("load", "fetched", out).succeeds();
    pool.run(1, pool.job("counted", "SELECT count(*) n FROM fetched"));
    pool.oracle().assertAnswers(pool.get("counted"), "SELECT 7");
  }

  @Test
  void aJarThatIsTooLargeToShipIsRefusedWithAdvice() throws IOException {
    Path bundle = pool.folder().write("bundle.jar", "");
    try (var sparse = new RandomAccessFile(bundle.toFile(), "rw")) {
      sparse.setLength(640L << 20);
    }

    pool.carpool("run", "--jars", bundle, PROGRAM).failsSaying("bundle.jar", "CARPOOL_CLASSPATH");
  }
}
