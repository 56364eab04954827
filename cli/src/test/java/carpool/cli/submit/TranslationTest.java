package carpool.cli.submit;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import carpool.cli.job.Shipping;
import carpool.cli.night.JobOrder;
import carpool.cli.night.NightOrder;
import carpool.link.PoolSecret;
import carpool.metadata.common.UserError;
import carpool.metadata.jobs.ApplicationSpec;
import carpool.metadata.jobs.Job;
import carpool.metadata.jobs.SparkSettings;
import carpool.metadata.spec.StoredFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TranslationTest {
  private static PoolSecret secret;
  @TempDir private Path dir;
  private final Map<String, String> environment = new HashMap<>();
  private ZoneId zone = ZoneId.of("Etc/UTC");

  @BeforeAll
  static void makeSecret(@TempDir Path folder) throws IOException {
    secret = PoolSecret.create(folder.resolve("secret"));
  }

  @Test
  void whatOnlySizesOrTunesAClusterIsIgnoredInOneWarning() throws IOException {
    Translation request =
        submit(
            "--master yarn --num-executors 4 --executor-memory=8g --queue etl --driver-memory 2048"
                + " --conf spark.sql.adaptive.enabled=true -c spark.ui.enabled=true"
                + " --conf spark.authenticate=true --conf spark.driver.userClassPathFirst=false"
                + " --driver-java-options -XX:+UseG1GC --conf spark.sql.ansi.enabled=false"
                + " --name daily a.py");

    assertThat(request.settings())
        .containsOnly(
            entry("spark.app.name", "daily"),
            entry("spark.driver.memory", "2048m"),
            entry("spark.sql.ansi.enabled", "false"));
    assertThat(request.warning().orElseThrow())
        .contains("--master", "--num-executors", "--executor-memory", "adaptive.enabled")
        .contains("--driver-java-options")
        .hasLineCount(1);
  }

  @Test
  void yarnsQueueAndPriorityBecomeTheNights() throws IOException {
    var job = new JobOrder(new Job("a", Job.SQL, "SELECT 1"), List.of());
    NightOrder night =
        submit("--queue root.etl --conf spark.yarn.priority=20 a.py")
            .queued(NightOrder.of(List.of(job)));

    assertThat(night.queue()).isEqualTo("root.etl");
    assertThat(night.priorities()).containsOnly(entry("a", 9));
  }

  @Test
  void allRefusalsComeInOneMessage() {
    assertThatThrownBy(
            () ->
                submit(
                    "--conf spark.carpool.principal=bo --proxy-user bo --conf spark.plugins=x"
                        + " --driver-java-options -Ddb.password=hunter2 a.py"))
        .isInstanceOf(UserError.class)
        .hasMessageContainingAll(
            "spark.carpool.principal: log in with kinit",
            "--proxy-user",
            "spark.plugins",
            "-Ddb.password")
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "spark.kubernetes.kerberos.tokenSecret.name",
        "spark.kubernetes.container.image",
        "spark.kubernetes.driver.secretKeyRef.KEY",
        "spark.ui.view.acls",
        "spark.acls.enable",
        "spark.io.encryption.enabled",
        "spark.files.ignoreCorruptFiles",
        "spark.executor.userClassPathFirst",
        "spark.executor.extraLibraryPath",
        "spark.executor.extraClassPath",
        "spark.extraListeners",
        "spark.remote"
      })
  void whatMayChangeRowsIdentityOrSecurityIsNeverIgnored(String key) {
    assertThatThrownBy(() -> submit("--conf " + key + "=true a.py")).hasMessageContaining(key);
  }

  @Test
  void anotherHadoopUserIsRefused() {
    environment.put("HADOOP_USER_NAME", "somebody-else");
    assertThatThrownBy(() -> submit("a.py")).hasMessageContaining("$HADOOP_USER_NAME");
  }

  @Test
  void optionsPrevailOverConfAndThatOverTheDefaults() throws IOException {
    environment.put("SPARK_CONF_DIR", dir.toString());
    write(
        "spark-defaults.conf", "\uFEFFspark.a  1 \r\nspark.b=1\r\n# spark.c 1\r\nspark.app.name x");
    String own = " --properties-file " + write("own.conf", "spark.c ø");

    assertThat(submit("--name z --conf spark.app.name=y --conf spark.b=2=2 a.py").settings())
        .containsOnly(entry("spark.a", "1"), entry("spark.b", "2=2"), entry("spark.app.name", "z"));
    assertThat(submit(own + " a.py").settings()).containsOnly(entry("spark.c", "ø"));
    assertThat(submit(own + " --load-spark-defaults a.py").settings()).hasSize(4);
  }

  @Test
  void theTimeZoneIsTheSubmittersUnlessItIsGiven() throws IOException {
    zone = ZoneId.of("Europe/Oslo");
    assertThat(submit("a.py").settings().values()).containsExactly("Europe/Oslo", "Europe/Oslo");
    assertThat(submit("--conf spark.sql.session.timeZone=UTC a.py").settings())
        .containsOnly(
            entry(SparkSettings.TIME_ZONE, "UTC"),
            entry(SparkSettings.JVM_TIME_ZONE, "Europe/Oslo"));
    assertThat(submit("--driver-java-options -Duser.timezone=UTC a.py").settings()).isEmpty();
  }

  @Test
  void onlyAJobInClusterModeThatIsNotAirflowsOutlivesItsCommand() throws IOException {
    assertThat(submit("a.py").isAttended()).isTrue();
    assertThat(submit("--deploy-mode cluster a.py").isAttended()).isFalse();
    environment.put("AIRFLOW_CTX_TASK_ID", "billing");
    assertThat(submit("--deploy-mode cluster a.py").isAttended()).isTrue();
    assertThatThrownBy(
            () -> submit("--deploy-mode cluster -c spark.yarn.submit.waitAppCompletion=false a.py"))
        .hasMessageContaining("yarn_track_via_rm_api");
  }

  @Test
  void theProgramInheritsVariablesButNoSecretsUnlessTheyAreNamed() throws IOException {
    environment.putAll(
        Map.of(
            "DS", "2027-01-03",
            "PATH", "/bin",
            "AIRFLOW__CORE__FERNET_KEY", "hunter2",
            "LAKE", "jdbc:x://bo:hunter2@host/db",
            "API_KEY", "hunter2",
            "DB_PASSWORD", "hunter2"));
    String named = "--conf spark.yarn.appMasterEnv.DB_PASSWORD=given a.py";

    assertThat(submit(named).variables())
        .containsOnly(entry("DB_PASSWORD", "given"), entry("TZ", "Etc/UTC"));
    assertThat(submit(named).inheritedVariables()).containsOnly(entry("DS", "2027-01-03"));
    assertThat(submit(named).warning().orElseThrow()).endsWith(": API_KEY, LAKE.");
    assertThat(submit("--deploy-mode cluster " + named).variables())
        .containsOnlyKeys("DB_PASSWORD", "TZ");
    assertThat(submit("--deploy-mode cluster " + named).inheritedVariables()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-c spark.carpool.runId=r "})
  void theJobHasNoValueOfItsShells(String options) throws Exception {
    environment.put("SSHPASS", "hunter2");
    Job job = jobOf(options + write("a.py", ""));

    assertThat(job.toString()).doesNotContain("hunter2");
    assertThat(ApplicationSpec.of(job).inherited()).containsOnlyKeys("SSHPASS");
  }

  @Test
  void aRetryNamesTheInheritedVariablesThatHaveChanged() throws Exception {
    String line = "-c spark.carpool.runId=r " + write("a.py", "");
    environment.putAll(Map.of("SAME", "1", "GONE", "1", "WORKER_PID", "1"));
    Job first = jobOf(line);
    environment.remove("GONE");
    environment.putAll(Map.of("NEW", "1", "WORKER_PID", "2"));

    assertThat(submit(line).changedVariablesSince(first, secret).orElseThrow())
        .contains("attempt's: GONE,NEW.");
  }

  @Test
  void theZoneOfTheJvmsFlagDoesNotReachPython() throws IOException {
    zone = ZoneId.of("Europe/Oslo");
    Translation request = submit("--driver-java-options -Duser.timezone=Asia/Tokyo a.py");

    assertThat(request.settings().values()).containsExactly("Asia/Tokyo", "Asia/Tokyo");
    assertThat(request.variables()).containsOnly(entry("TZ", "Europe/Oslo"));
  }

  @Test
  void oneAttemptPrevailsOverSupervision() throws IOException {
    assertThat(submit("--supervise a.py").restartsOf("a").restartable()).containsExactly("a");
    String once = "--supervise -c spark.yarn.maxAppAttempts=1 a.py";
    assertThat(submit(once).restartsOf("a").restartable()).isEmpty();
  }

  /** The expected values are those that the spark-sql of Spark 4.1.3 takes. */
  @ParameterizedTest
  @CsvSource({
    "--hiveconf x=1 --hiveconf x=2, 2",
    "--hivevar x=1 --hivevar x=2, 2",
    "-d x=1 --define x=2, 2",
    "--hivevar x=1 --hiveconf x=2, 2",
    "--hiveconf x=1 --hivevar x=2, 1",
    "--hivevar x=1 -d x=2, 1",
    "-d x=1 -e other, 1",
    "-d x=1 --database a --database b, USE `a`; 1"
  })
  void sparkSqlSettlesRepeatedOptionsAsSparkDoes(String options, String script) throws IOException {
    var words = List.of(("-e ${x} " + options).split(" "));
    var request = new Translation(new SparkArguments(words, true, environment), zone);
    assertThat(request.sql().script(Map.of())).isEqualTo(script);
  }

  @Test
  void onlyTheMachinesOwnVariablesStayAndThoseThatMayMatterAreNamed() throws IOException {
    String[] own = {
      "DATA_HOME", "SPARK_ENV", "JOB_OPTS", "HADOOP_ROOT", "PYTHON_ENV", "SSL_MODE", "SAS_DAY"
    };
    List.of(own).forEach(name -> environment.put(name, "monday"));
    List.of("JAVA_HOME", "SPARK_HOME", "SPARK_LOCAL_IP", "HADOOP_CONF_DIR", "PYSPARK_PYTHON")
        .forEach(name -> environment.put(name, "/none"));
    assertThat(submit("a.py").inheritedVariables()).containsOnlyKeys(own);
    assertThat(submit("a.py").warning()).isEmpty();

    environment.putAll(Map.of("PYTHONPATH", "/libs", "https_proxy", "x", "AIRFLOW_VAR_DS", "1"));
    assertThat(submit("a.py").inheritedVariables()).containsOnlyKeys(own);
    assertThat(submit("a.py").warning().orElseThrow())
        .contains(": AIRFLOW_VAR_DS, PYTHONPATH, https_proxy.");
  }

  @Test
  void underARunIdAChangedVariableIsAChangedProgramUnlessItIsAirflows() throws Exception {
    String line =
        "-c spark.carpool.runId=r -c spark.yarn.appMasterEnv.DS=%s"
            + " -c spark.yarn.appMasterEnv.AIRFLOW_CTX_TRY_NUMBER=%d %s";
    Path script = write("a.py", "");
    Job first = jobOf(line.formatted("d1", 1, script));

    assertThat(ApplicationSpec.isSameProgram(first, jobOf(line.formatted("d1", 2, script))))
        .isTrue();
    assertThat(ApplicationSpec.isSameProgram(first, jobOf(line.formatted("d2", 1, script))))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DS", "AIRFLOW_CTX_LOGICAL_DATE", "PID", "MAX_TEMP", "DB_PORT"})
  void underARunIdAChangedInheritedVariableIsAChangedProgram(String name) throws Exception {
    String line = "-c spark.carpool.runId=r " + write("a.py", "");
    environment.put(name, "1");
    Job first = jobOf(line);
    environment.put(name, "2");

    assertThat(ApplicationSpec.isSameProgram(first, jobOf(line))).isFalse();
  }

  @Test
  void aRetryMayDifferInWhatBelongsToItsAttempt() throws Exception {
    String line =
        "-c spark.carpool.runId=r -c spark.carpool.attemptVariables=TICKET,SLOT "
            + write("a.py", "");
    environment.put("DS", "1");
    Job first = jobOf(line);
    String names =
        "AIRFLOW_CTX_TRY_NUMBER TASK_ATTEMPT RETRY_COUNT WORKER_PID TMPDIR JOB_TMP_DIR HOSTNAME"
            + " INVOCATION_ID POD_NAME TRACEPARENT API_TOKEN SLOT";
    List.of(names.split(" ")).forEach(name -> environment.put(name, "2"));
    environment.put("REDIS_PORT", "tcp://10.0.0.2:6379");

    assertThat(ApplicationSpec.isSameProgram(first, jobOf(line))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--hiveconf ", "--conf spark.hadoop.", "--conf spark."})
  void sparkSqlPrintsAHeaderIfHivesSettingAsksForOne(String start) throws IOException {
    var words = List.of((start + "hive.cli.print.header=true -e x").split(" "));
    assertThat(new Translation(new SparkArguments(words, true, environment), zone).settings())
        .containsEntry("spark.sql.cli.print.header", "true");
  }

  @Test
  void filesAndArchivesAreShippedUnderTheirNamesAndTheRestIsThePrograms() throws Exception {
    try (var archive = new RandomAccessFile(write("env.tar.gz", "").toFile(), "rw")) {
      archive.setLength((32 << 20) + 1);
    }
    environment.put("PYSPARK_PYTHON", "env/bin/python");
    String line =
        "--files file://%s#app.json --archives %s#env %s --conf @x -h"
            .formatted(
                write("prod.json", "{}"), dir.resolve("env.tar.gz"), write("my+job!.py", ""));

    try (var staged = new StagedFiles()) {
      JobOrder order = new SubmittedProgram(submit(line), staged).order(secret);

      assertThat(order.job().name()).isEqualTo("my+job_");
      assertThat(ApplicationSpec.of(order.job()).arguments()).containsExactly("--conf", "@x", "-h");
      assertThat(ApplicationSpec.of(order.job()).python()).isEqualTo("./env/bin/python");
      List<StoredFile> files = Shipping.describe(order.files());
      assertThat(files.stream().map(file -> file.name() + " " + file.bytes()))
          .startsWith(
              "my+job!.py 0", "app.json 2", "env.tar.gz#env#0 33554432", "env.tar.gz#env#1 1");
    }
  }

  @Test
  void sparkSqlPastesItsVariablesAsSparkDoes() throws IOException {
    var words =
        List.of(
            "-S",
            "-e",
            "SELECT ${c}, ${hiveconf:n}",
            "--master",
            "yarn",
            "--hivevar",
            "c=a,'b'",
            "--hiveconf",
            "n=1",
            "--database=dw");
    var request = new Translation(new SparkArguments(words, true, environment), zone);
    assertThat(request.sql().script(Map.of())).isEqualTo("USE `dw`; SELECT a,'b', 1");
  }

  private Translation submit(String line) throws IOException {
    return new Translation(
        new SparkArguments(List.of(line.strip().split(" ")), false, environment), zone);
  }

  private Job jobOf(String line) throws Exception {
    try (var staged = new StagedFiles()) {
      return new SubmittedProgram(submit(line), staged).order(secret).job();
    }
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text);
  }
}
