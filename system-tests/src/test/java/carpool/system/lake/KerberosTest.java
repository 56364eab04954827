package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Two users on a real KDC and HDFS. tools/kerberos-check adds a metastore, faults and renewal. */
class KerberosTest {
  private static final Path PROGRAM =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/kerberos.py");
  private static final String ALICES = "/tmp/alice/rows";

  private TestPool pool;
  private Path lake;
  private Process servers;

  @BeforeAll
  void start() throws IOException {
    assumeTrue(Files.exists(Path.of("/usr/sbin/krb5kdc")), "install krb5-kdc");
    pool = new TestPool("kerberos").withoutWarmJvms();
    lake = pool.folder().root().resolve("lake");
    servers =
        new ProcessBuilder("python3", "" + Host.ROOT.resolve("tools/secure-lake"), "" + lake)
            .redirectError(Redirect.INHERIT)
            .start();
    assertThat(servers.inputReader().readLine()).isEqualTo("ready");
    pool.export("KRB5_CONFIG", lake.resolve("krb5.conf"));
    // The nodes have a ticket that may read everything, and no job must use it.
    pool.export("KRB5CCNAME", lake.resolve("hdfs.ticket"));
    pool.carpool("up", "--nodes", "0,2,0").succeeds();
  }

  @AfterAll
  void stop() throws IOException, InterruptedException {
    if (servers != null) {
      servers.getOutputStream().close();
      servers.waitFor();
      pool.close();
    }
  }

  @Test
  void eachUsersJobsHaveOnlyThatUsersPermissionsWhateverIsCached() {
    var bob = CompletableFuture.supplyAsync(() -> write("bob", "alice"));
    assertThat(write("alice", "bob").succeeds().out()).contains("lines 40000", "owners alice\n");
    assertThat(bob.join().succeeds().out()).contains("lines 40000", "owners bob\n");
    assertThat(pool.tables()).isEmpty();

    assertThat(run("alice", "--cache", ALICES, "--", "read", ALICES).succeeds().out())
        .contains(ALICES + " alice 40000 400");
    String copy = pool.tables().get(0);

    assertThat(
            run("bob", "--cache", ALICES, "--", "read", ALICES, copy, "/tmp/bob/rows")
                .succeeds()
                .out())
        .contains(ALICES + " denied", copy + " unknown", "/tmp/bob/rows bob 40000 400");
    pool.carpool("run", pool.job("peek", "SELECT * FROM " + copy)).failsSaying("no table");
  }

  @Test
  void sparkSubmitFetchesItsFilesWithItsKeytab() {
    String install =
        """
        from pyspark.sql import SparkSession
        spark = SparkSession.builder.getOrCreate()
        path = spark._jvm.org.apache.hadoop.fs.Path("/user/alice/hello.py")
        file = path.getFileSystem(spark._jsc.hadoopConfiguration()).create(path)
        file.writeBytes("print('hello')")
        file.close()
        """;
    String settings = "HADOOP_CONF_DIR=" + lake.resolve("conf");
    List<String> noTicket = List.of("env", "KRB5CCNAME=" + lake.resolve("none"), settings);
    List<Object> submit =
        List.of(
            "spark-submit", "--", "--principal", "alice", "--keytab", lake.resolve("alice.keytab"));

    pool.carpoolUnder(noTicket, submit.toArray(), pool.folder().write("install.py", install))
        .succeeds();

    assertThat(
            pool.carpoolUnder(noTicket, submit.toArray(), "hdfs:///user/alice/hello.py")
                .succeeds()
                .out())
        .isEqualTo("hello\n");
  }

  @Test
  void noRowThatAUserSavesIsInThePoolEvenIfAnotherJobNeedsIt() {
    String night =
        """
        jobs.payroll = { file = '%s', args = ['save', '/user/alice/pay', 'parquet'] }
        jobs.check = { file = '%<s', args = ['read', '/user/alice/pay/parquet'], needs = ['payroll'] }
        jobs.others = { file = '%<s', args = ['save', '/user/alice/more', 'xml', 'single', 'temporary'] }
        """;
    Path file = pool.folder().write("pay.toml", night.formatted(PROGRAM));

    as("alice", "run", file).succeeds();
    assertThat(pool.get("check").root().resolve("_stdout")).content().contains("alice 1000 10");

    for (String job : List.of("payroll", "others")) {
      as("bob", "get", job, pool.folder().root().resolve("bobs-" + job))
          .failsSaying("Permission denied");
    }
    as("alice", "get", "others", pool.folder().root().resolve("alices")).succeeds();
    pool.oracle()
        .assertAnswers(
            pool.folder().resolve("alices"), "SELECT count(*) FROM output", "SELECT 1000");
    assertThat(pool.folder().resolve("alices").root().toFile().listFiles(File::isDirectory))
        .isEmpty();
  }

  @Test
  void theFilesThatAPrincipalsSinkLeavesDoNotEnterTheOutput() {
    List<String> elsewhere =
        List.of(
            "env",
            "KRB5CCNAME=" + lake.resolve("alice.ticket"),
            "HADOOP_CONF_DIR=" + lake.resolve("conf"),
            "JAVA_TOOL_OPTIONS=-Duser.dir=/no/such/laptop");

    Outcome run =
        pool.carpoolUnder(elsewhere, "run", PROGRAM.getParent().resolveSibling("logging_sink.py"));

    assertThat(run.status()).isOne();
    assertThat(run.err()).contains("working folder", ".log");
  }

  @Test
  void anExpiredTicketIsNamed() throws InterruptedException {
    Outcome.ofShell(
            "cd '%s' && KRB5_CONFIG=krb5.conf kinit -l 2s -c late.ticket -kt alice.keytab alice"
                .formatted(lake))
        .succeeds();
    Thread.sleep(3000);

    run("late", "--", "read", ALICES).failsSaying("late.ticket has expired", "kinit");
  }

  /** Neither job ends before the other has begun. */
  private Outcome write(String user, String other) {
    try {
      Path mine = lake.resolve(user + ".wrote");
      return run(user, "--", "write", "/tmp/" + user, mine, lake.resolve(other + ".wrote"));
    } finally {
      pool.folder().write("lake/" + user + ".wrote", "");
    }
  }

  private Outcome run(String user, Object... arguments) {
    Path program =
        pool.folder().write(user + ".py", "exec(open('%s').read())\n".formatted(PROGRAM));
    List<Object> words = new ArrayList<>(List.of("run", "--run-id", System.nanoTime(), program));
    words.addAll(List.of(arguments));
    return as(user, words.toArray());
  }

  private Outcome as(String user, Object... words) {
    String ticket = "KRB5CCNAME=" + lake.resolve(user + ".ticket");
    return pool.carpoolUnder(
        List.of("env", ticket, "HADOOP_CONF_DIR=" + lake.resolve("conf")), words);
  }
}
