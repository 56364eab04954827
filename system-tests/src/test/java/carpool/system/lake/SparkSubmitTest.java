package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Hdfs;
import carpool.system.harness.Jars;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** bin/spark-submit and bin/spark-sql. */
class SparkSubmitTest {
  private static final String SUBMIT = "\"${0%carpool}bin/spark-submit\" \"$@\"";

  private final TestPool pool = new TestPool("spark-submit");
  private final FileTree folder = pool.folder();

  @BeforeAll
  void start() {
    pool.carpool("up", "--nodes", "2,0,0").succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aScriptHasItsPackedPythonItsSubmittersTimeZoneAndItsOwnStatus() {
    String python = "#!/bin/sh\nPACKED=yes exec %s \"$@\"\n".formatted(Python.COMMAND);
    folder.write("python", python).toFile().setExecutable(true);
    Outcome.ofShell("cd %s && tar czf env.tgz python".formatted(folder.root())).succeeds();
    Path script =
        folder.write(
            "zones.py",
            """
            import os, sys, time
            from pyspark.sql import SparkSession
            spark = SparkSession.builder.getOrCreate()
            packed = spark.sparkContext.parallelize([1]).map(lambda _: os.environ.get("PACKED")).first()
            times = "string(timestamp_seconds(id))", "reflect('java.time.ZoneId', 'systemDefault')"
            print(packed, os.environ.get("DAY"), *spark.range(1).repartition(2).selectExpr(*times).first())
            spark.conf.set("spark.sql.session.timeZone", "Europe/Oslo")
            print(time.tzname[0])
            print("a complaint", file=sys.stderr)
            sys.exit(int(sys.argv[1]))
            """);

    Outcome failed =
        shell(
            "TZ=Asia/Tokyo DAY=monday PYSPARK_PYTHON=./env/python " + SUBMIT,
            "--master",
            "yarn",
            "--archives",
            folder.root() + "/env.tgz#env",
            script,
            7);

    assertThat(failed.out())
        .as(failed.err())
        .isEqualTo("yes monday 1970-01-01 09:00:00 Asia/Tokyo\nJST\n");
    assertThat(failed.err()).containsOnlyOnce("a complaint").containsOnlyOnce("--master");
    assertThat(failed.status()).isEqualTo(7);
    assertThat(shell("TZ=UTC " + SUBMIT, script, 0).succeeds().out())
        .isEqualTo("None None 1970-01-01 00:00:00 UTC\nUTC\n");
  }

  @Test
  void aJarOnHdfsRunsInClusterModeAmongItsFilesAndPackages() throws IOException {
    String source =
        """
        public class Cat {
          public static void main(String[] arguments) throws Exception {
            String text = java.nio.file.Files.readString(java.nio.file.Path.of("app.conf"));
            System.out.print(text + " " + System.getenv("DAY") + " " + Class.forName("Lib"));
          }
        }
        """;
    Path module = Files.createDirectories(folder.root().resolve("repository/org/lib/1"));
    Files.copy(
        Jars.build(folder.write("Lib.java", "public class Lib {}"), folder),
        module.resolve("lib-1.jar"));
    Path ivy =
        folder.write(
            "ivy.xml",
            """
            <ivysettings><settings defaultResolver="own"/><resolvers>
              <ibiblio name="own" m2compatible="true" root="file:%s/repository"/>
            </resolvers></ivysettings>"""
                .formatted(folder.root()));
    try (var hdfs = new Hdfs(new FileTree(folder.root().resolve("hdfs")))) {
      hdfs.put(Jars.build(folder.write("Cat.java", source), folder), "/apps/cat.jar");
      hdfs.put(folder.write("prod.conf", "settings"), "/apps/prod.conf");
      String apps = "hdfs://" + hdfs.address() + "/apps/";

      Outcome run =
          shell(
              SUBMIT,
              "--deploy-mode",
              "cluster",
              "--files",
              apps + "*.conf#app.conf",
              "--packages",
              "org:lib:1",
              "--conf",
              "spark.jars.ivySettings=" + ivy,
              "--conf",
              "spark.jars.ivy=" + folder.root().resolve("ivy"),
              "--conf",
              "spark.yarn.appMasterEnv.DAY=monday",
              apps + "cat.jar");

      assertThat(run.succeeds().out()).isEqualTo("settings monday class Lib");
    }
  }

  @Test
  void sigkillCancelsTheJobAndOnlyARunIdKeepsACompleteOneFromRunningAgain() throws IOException {
    Path runs = folder.root().resolve("runs");
    Path script =
        folder.write(
            "main.py",
            """
            import sys, time
            with open(sys.argv[1], "a") as runs:
                runs.write("x")
            print("started")
            while open(sys.argv[1]).read() == "x":
                time.sleep(0.1)
            """);
    String killOnceStarted =
        "exec 3< <(echo $BASHPID; exec %s); read -r pid <&3; read -r line <&3; kill -9 $pid; echo $line; cat <&3";

    assertThat(shell(killOnceStarted.formatted(SUBMIT), script, runs).out()).isEqualTo("started\n");
    // The command's output has ended, so this is not the pool's own, later cancellation.
    assertThat(pool.carpool("cancel", "main@1").out()).isEqualTo("nothing was unfinished\n");

    for (int attempt = 0; attempt < 2; attempt++) {
      Outcome run = shell(SUBMIT, "--conf", "spark.carpool.runId=monday", script, runs);
      assertThat(run.succeeds().out()).isEqualTo("started\n");
      assertThat(runs).hasContent("xx");
    }
    Outcome changed = shell("DS=2 " + SUBMIT, "--conf", "spark.carpool.runId=monday", script, runs);
    assertThat(changed.err()).contains("nothing was submitted", "attemptVariables=DS.");
    shell(SUBMIT, script, runs).succeeds();
    assertThat(runs).hasContent("xxx");
  }

  @Test
  void aJarHasItsShellsVariablesAndFailsRatherThanFindItsInputEmpty() {
    String source =
        """
        public class Lines {
          public static void main(String[] arguments) throws Exception {
            int helper = new ProcessBuilder("python3", "-c", "").inheritIO().start().waitFor();
            System.out.print(System.getenv("SSHPASS") + " " + helper + " ");
            if (arguments.length > 0) {
              new java.io.FileInputStream(arguments[0]).read();
            }
            System.out.print(System.in.available() > 0 && new java.util.Scanner(System.in).hasNext());
          }
        }
        """;
    Path jar = Jars.build(folder.write("Lines.java", source), folder);

    assertThat(shell("SSHPASS=hunter2 " + SUBMIT + " </dev/null", jar).succeeds().out())
        .isEqualTo("hunter2 0 false");
    Outcome piped = shell("echo P1 | " + SUBMIT, jar);
    assertThat(piped.status()).isOne();
    assertThat(piped.err()).contains("read its standard input");
    Outcome opened = shell("echo P1 | " + SUBMIT, jar, "/dev/stdin");
    assertThat(opened.status()).isOne();
    assertThat(opened.err()).contains("java.io.");
    assertThat(opened.out()).isEqualTo("null 0 ");
  }

  @Test
  void aTaskThatThrowsRunsOnceIfItsJobAllowsOneFailure() {
    String script =
        """
        import sys
        from pyspark.sql import SparkSession
        ledger = sys.argv[1]
        def pay(rows):
            with open(ledger, "a") as out:
                out.write("paid")
            raise IOError("the bank timed out")
        SparkSession.builder.getOrCreate().range(0, 1, 1, 1).foreachPartition(pay)
        """;
    Path ledger = folder.root().resolve("ledger");

    Outcome run =
        shell(SUBMIT, "-c", "spark.task.maxFailures=1", folder.write("pay.py", script), ledger);

    assertThat(run.status()).isOne();
    assertThat(ledger).hasContent("paid");
  }

  @Test
  void aScriptsVariablesReachItsJvmItsCommandsAndItsFunctionsAsInSpark() {
    String script =
        """
        import sys
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        print(spark.sql("SELECT '${env:DAY}'").first()[0])
        print(spark.sql("SELECT TRANSFORM(id) USING 'cat >/dev/null && echo rate=$RATE' AS line FROM range(1)").first()[0])
        print(spark.sql("SELECT java_method('java.lang.System', 'getenv', concat('RATE', repeat('x', id))) FROM range(1)").first()[0])
        def count(rows):
            import tariffs
            tariffs.calls += 1
            return [tariffs.calls]
        for _ in range(3):
            print(*spark.sparkContext.parallelize(range(4), 4).mapPartitions(count).collect())
        """;
    Path modules = folder.write("site/tariffs.py", "calls = 0").getParent();

    Outcome run =
        shell(
            "DAY=monday " + SUBMIT,
            "-c",
            "spark.executorEnv.RATE=7",
            "-c",
            "spark.executorEnv.PATH=/opt/tools/bin:$PATH",
            "-c",
            "spark.executorEnv.PYTHONPATH=" + modules,
            "-c",
            "spark.python.worker.reuse=false",
            folder.write("variables.py", script));

    assertThat(run.succeeds().out()).isEqualTo("monday\nrate=7\n7\n" + "1 1 1 1\n".repeat(3));
    String next =
        "from pyspark.sql import SparkSession as S; print(S.builder.getOrCreate()._jvm.System.getenv('DAY'))";
    assertThat(shell(SUBMIT, folder.write("next.py", next)).succeeds().out()).isEqualTo("None\n");
  }

  @Test
  void aJarsSessionHasTheZoneThatItsJvmHasWhenItBegins() {
    String source =
        """
        import java.util.TimeZone;
        public class Day {
          public static void main(String[] arguments) {
            TimeZone.setDefault(TimeZone.getTimeZone("America/Lima"));
            var spark = org.apache.spark.sql.SparkSession.builder().getOrCreate();
            var hour = spark.range(1).repartition(2).selectExpr("to_csv(struct(timestamp_seconds(id)))");
            System.out.println(hour.first().get(0));
            spark.sql("SELECT timestamp_seconds(7) AS at").write().orc(arguments[0]);
            System.out.println(spark.read().orc(arguments[0]).selectExpr("min(unix_seconds(at))").first().get(0));
            TimeZone.setDefault(TimeZone.getTimeZone("UTC"));
            spark.range(1).count();
          }
        }
        """;

    Outcome run =
        shell(
            "TZ=Asia/Tokyo " + SUBMIT,
            Jars.build(folder.write("Day.java", source), folder),
            folder.root().resolve("stamps"));

    assertThat(run.out()).as(run.err()).isEqualTo("1969-12-31T19:00:00.000-05:00\n7\n");
    assertThat(run.err()).contains("changed its JVM's time zone");
  }

  @Test
  void aSessionCatalogWithTablesOfItsOwnIsNotHiddenByThePools() {
    String script = "from pyspark.sql import SparkSession; SparkSession.builder.getOrCreate()";
    String key = "spark.sql.catalog.spark_catalog";

    Outcome run =
        shell(
            SUBMIT,
            "-c",
            key + "=org.apache.iceberg.spark.SparkSessionCatalog",
            "-c",
            key + ".type=hadoop",
            folder.write("ledger.py", script));

    assertThat(run.status()).isOne();
    assertThat(run.err()).contains("cannot set " + key);
  }

  @Test
  void sparkSqlPrintsItsRows() {
    Outcome run =
        shell(SUBMIT.replace("-submit", "-sql"), "-e", "SELECT ${n} + 1", "--hivevar", "n=1");
    assertThat(run.succeeds().out()).isEqualTo("2\n");
  }

  private Outcome shell(String script, Object... arguments) {
    return pool.carpoolUnder(List.of("bash", "-c", script), arguments);
  }
}
