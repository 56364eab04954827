package carpool.system;

import static carpool.system.stranger.Survey.Kind.FRAMES;
import static carpool.system.stranger.Survey.Kind.GRPC;
import static carpool.system.stranger.Survey.Kind.HTTP;
import static carpool.system.stranger.Survey.Kind.MUTUAL_TLS;
import static carpool.system.stranger.Survey.Kind.PRIVATE_UNIX;
import static carpool.system.stranger.Survey.Kind.PYTHON_GATEWAY;
import static carpool.system.stranger.Survey.Kind.SPARK;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Jars;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Python;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import carpool.system.stranger.IdleConnections;
import carpool.system.stranger.ListeningSocket;
import carpool.system.stranger.Squatter;
import carpool.system.stranger.Survey;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * Nobody gets in without the secret. The kernel says which sockets there are, so one that is added
 * later is tried too, and fails the test unless it demands proof in a known way.
 *
 * <p>A process that would end before it was tried makes a file in {@code holds}, and waits until
 * the test has deleted that.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@InjectsFaults
class StrangerTest {
  private static final Path SCRIPTS = Path.of("src/test/resources/stranger").toAbsolutePath();

  /** More than the dashboard, or a server with a thread for each, keeps pending. */
  private static final int IDLE_CONNECTIONS = 300;

  private static final List<String> LONG_LIVED = List.of("Daemon", "DriverMain", "ExecutorMain");

  private final TestPool pool = new TestPool("stranger").withoutWarmJvms();
  private final Path poolDir = pool.folder().root().resolve("pool");
  private final FileTree holds = pool.folder().resolve("holds");
  private Path parcels;
  private Survey survey;

  @BeforeAll
  void start() throws Exception {
    Files.createDirectory(holds.root());
    Path other = pool.folder().root().resolve("other");
    pool.carpool("init", "--dir", other, "--pool", Host.ROOT.resolve("deploy/pool.toml"))
        .succeeds();
    pool.carpool("up", "--nodes", "4,0,0").succeeds();
    parcels = Parcels.table(pool.oracle(), "parcels", 20_000, 0);
    survey = new Survey(poolDir, other);
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  /** It comes first, because from the next test on every loader waits for the survey. */
  @Test
  @Order(0)
  void aLoadedFileCannotMakeTheLoaderReadAProperty() {
    Path file = pool.folder().root().resolve("defaults.parquet");
    Python.run(SCRIPTS.resolve("defaults.py"), file).succeeds();

    pool.carpool("load", "defaults", file).failsSaying("lacks the column found");
    // With this option the column may be missing, and Spark's reader evaluates its default.
    pool.carpool("load", "--option", "mergeSchema=true", "defaults", file)
        .failsSaying("system-property");
  }

  @Test
  @Order(1)
  void everySocketOfABusyPoolRefusesStrangers() {
    List<Long> drivers = pidsOf("DriverMain");
    pool.export("CARPOOL_CLIENT_OPTS", optionsThatHoldSpark());
    Path sql = pool.job("sql", Parcels.job("parcels"));

    surveyWhileHeld(() -> pool.load(parcels, 2));
    Meanwhile.during(() -> pool.run(2, sql), survey::tryNewSockets);
    surveyWhileHeld(() -> stream("stream"));
    surveyWhileHeld(this::runProgram);
    surveyWhileHeld(this::useNotebook);
    Meanwhile.during(() -> pool.carpool("show", "sql").succeeds(), survey::tryNewSockets);
    surveyWhileHeld(() -> pool.carpool("explain", sql).succeeds());
    // A confined reference has a network of its own, where no stranger could reach it.
    Path expected = pool.folder().root().resolve("expected");
    surveyWhileHeld(() -> pool.carpool("reference", "--run-code", "program", expected).succeeds());
    assertThat(status(dashboards().get(0), "/spark/0/jobs/")).isEqualTo(200);
    survey.tryNewSockets();

    assertThat(survey.failures()).isEmpty();
    assertThat(kindsOf("DriverMain")).contains(SPARK, MUTUAL_TLS, HTTP);
    assertThat(kindsOf("ApplicationMain"))
        .contains(SPARK, PYTHON_GATEWAY, MUTUAL_TLS, PRIVATE_UNIX);
    assertThat(kindsOf("python")).containsOnly(PRIVATE_UNIX);
    assertThat(kindsOf("Main")).contains(GRPC);
    for (String command : List.of("LoadMain", "ExplainMain", "ReferenceMain")) {
      assertThat(kindsOf(command)).as(command).contains(SPARK);
    }
    assertThat(kindsOf("ShowMain")).as("it starts no Spark context").doesNotContain(SPARK);
    assertThat(pool.nodes()).map(TestNode::isKeeper).contains(true, false);
    for (TestNode node : pool.nodes()) {
      assertThat(kindsOf(socket -> isOn(node, socket)))
          .as(node.name())
          .contains(MUTUAL_TLS, SPARK, FRAMES, PRIVATE_UNIX);
      assertThat(kindsOf(socket -> isOn(node, socket) && socket.process().equals("Daemon")))
          .as("only a keeper's dashboard may ask for a token instead of the secret")
          .filteredOn(HTTP::equals)
          .hasSize(node.isKeeper() ? 1 : 0);
    }
    assertThat(pidsOf("DriverMain")).as("the driver that was tried").isEqualTo(drivers);
    assertThatThePoolWorks();
  }

  @Test
  @Order(2)
  void aProgramCannotOpenOrWeakenItsPorts() {
    Path script = SCRIPTS.resolve("overrides.py");

    assertThat(pool.carpool("run", script).succeeds().out().lines())
        .containsExactly(
            "a program cannot set spark.ui.enabled",
            "spark.authenticate must be enabled",
            "a program cannot set spark.network.crypto.enabled",
            "a program cannot set spark.driver.host",
            "a program cannot set spark.connect.grpc.binding.port",
            "a program cannot set spark.python.unix.domain.socket.enabled",
            "a program cannot start a Spark Connect server",
            "a program cannot set spark.ssl.enabled",
            "a program cannot leave out spark.authenticate",
            "started",
            "a program cannot set spark.driver.bindAddress");
    Outcome withConf =
        pool.carpool("run", "--again", "--conf", "spark.connect.grpc.binding.port=15002", script);
    assertThat(withConf.status()).isNotZero();
    assertThat(withConf.err()).contains("cannot set spark.connect.grpc.binding.port");
    pool.carpool("run", "--conf", "spark.ui.enabled=true", script).failsSaying("spark.ui.enabled");
  }

  @Test
  @Order(3)
  void idleConnectionsLockNobodyOutAndAreClosed() throws Exception {
    List<URI> dashboards = dashboards();
    try (var idle = new IdleConnections()) {
      for (ListeningSocket socket : survey.listening()) {
        if (socket.family().equals("tcp") && LONG_LIVED.contains(socket.process())) {
          idle.open(socket.address(), IDLE_CONNECTIONS);
          dashboards.forEach(link -> assertThat(status(link, "/metrics")).isEqualTo(200));
        }
      }
      assertThatThePoolWorks();
      idle.awaitHangUps();
    }
  }

  @Test
  @Order(4)
  void hugeFramesDuringAJobCostNeitherTheDriverNorTheJob() {
    List<Long> drivers = pidsOf("DriverMain");
    List<InetSocketAddress> flooded = new ArrayList<>();
    Meanwhile.during(
        () -> stream("flooded"),
        () -> {
          List<Path> waiting = holds.files();
          if (!waiting.isEmpty() && flooded.isEmpty()) {
            survey.listening().stream()
                .filter(socket -> socket.family().equals("tcp") && drivers.contains(socket.pid()))
                .forEach(socket -> flooded.addAll(Collections.nCopies(3, socket.address())));
            flooded.forEach(Survey::assertRefusesHugeMessages);
          }
          waiting.forEach(hold -> hold.toFile().delete());
        });

    assertThat(flooded).isNotEmpty();
    assertThat(pidsOf("DriverMain")).isEqualTo(drivers);
  }

  @Test
  @Order(5)
  void noTaskFindsSparksSecretAmongTheSystemProperties() {
    String sql =
        """
        SELECT DISTINCT reflect('java.lang.System', 'getProperty', key, 'none') AS found
        FROM (SELECT 'spark.authenticate.secret' || repeat(' ', INT(id < 0)) AS key FROM parcels)""";

    pool.carpool("run", "--conf=spark.carpool.sql.allowCode=true", pool.job("property", sql))
        .succeeds();

    pool.oracle()
        .assertAnswers(pool.get("property"), "SELECT found = 'none' FROM output", "SELECT true");
  }

  @Test
  @Order(6)
  void noLinkLeadsToAnotherProcessOnADashboardsPort() throws Exception {
    URI first = dashboards().get(0);
    pool.nodes().stream()
        .filter(node -> node.json().required("address").asText().equals(first.getHost()))
        .forEach(TestNode::kill);
    var port = new InetSocketAddress(first.getHost(), first.getPort());
    Meanwhile.await("the port to be free", () -> isFree(port));

    try (var squatter = new ServerSocket(port.getPort(), 9, port.getAddress())) {
      assertThat(pool.carpool("dashboard").succeeds().out())
          .contains("token=")
          .doesNotContain(first.getAuthority());
    }
  }

  /**
   * The other nodes dial a dead driver only until its successor is known. So that the test does not
   * depend on that, it starts one more executor itself, just as a daemon would.
   */
  @Test
  @Order(7)
  void aStrangerOnTheDeadDriversPortsIsNotHeard() throws Exception {
    pool.carpool("up").succeeds();
    assertThatThePoolWorks();
    TestNode node = pool.nodes().stream().filter(TestNode::runsDriver).findAny().orElseThrow();
    List<ListeningSocket> sockets =
        survey.listening().stream()
            .filter(socket -> socket.family().equals("tcp") && isOn(node, socket))
            .toList();
    ListeningSocket executor =
        sockets.stream()
            .filter(socket -> socket.process().equals("ExecutorMain"))
            .findAny()
            .orElseThrow();
    List<String> command = new ArrayList<>(executor.commandLine());
    Path classes = pool.folder().root().resolve("classes.log");
    command.add(1, "-Xlog:class+load:file=" + classes);
    node.kill();

    try (var squatter = new Squatter(sockets.stream().map(ListeningSocket::address).toList())) {
      var builder =
          new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.DISCARD);
      Process dialler = builder.start();
      try {
        Meanwhile.await("the executor to give up", () -> !dialler.isAlive());
      } finally {
        dialler.destroyForcibly();
      }

      assertThat(Files.readAllLines(classes))
          .anyMatch(line -> line.contains("network.crypto.AuthEngine"))
          .noneMatch(line -> line.contains(Squatter.CANARY));
      Meanwhile.await("a call to end", () -> squatter.calls() > 0);
      assertThat(squatter.answers()).isEmpty();
    }
  }

  private static boolean isFree(InetSocketAddress port) {
    try (var socket = new ServerSocket(port.getPort(), 1, port.getAddress())) {
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private void stream(String name) {
    String mapper = "f=$(mktemp -p %s); while [ -e $f ]; do sleep 0.05; done; cut -f1";
    pool.carpool(
            "stream",
            name,
            "--again",
            "--input",
            "parcels",
            "--mapper",
            mapper.formatted(holds.root()),
            "--reducer",
            "uniq")
        .succeeds();
  }

  private void runProgram() {
    Outcome run =
        pool.carpool(
            "run",
            "--py-files",
            SCRIPTS.resolve("holds.py"),
            SCRIPTS.resolve("program.py"),
            "--",
            holds.root());
    assertThat(run.succeeds().out()).isEqualTo("4950 100\n");
  }

  private void useNotebook() {
    Path script = SCRIPTS.resolve("notebook.py");
    Outcome notebook =
        Python.run("-B", script, Host.ROOT.resolve("carpool"), poolDir, holds.root());
    assertThat(notebook.succeeds().out().lines())
        .containsExactly(
            "host: 127.0.0.1",
            "characters: 13780000",
            "squatter was called: False",
            "opens its own port: True",
            "opens another's port: False",
            "opens its port after its end: False");
  }

  /** Tries each new socket while the work goes on, and then lets those that wait for that go on. */
  private void surveyWhileHeld(Runnable work) {
    List<Path> released = new ArrayList<>();
    Meanwhile.during(
        work,
        () -> {
          List<Path> waiting = holds.files();
          survey.tryNewSockets();
          waiting.forEach(hold -> hold.toFile().delete());
          released.addAll(waiting);
        });
    assertThat(survey.failures()).isEmpty();
    assertThat(released).as("the work's waits for the survey").isNotEmpty();
  }

  private String optionsThatHoldSpark() {
    Path jar = Jars.buildAgent(SCRIPTS.resolve("Hold.java"), pool.folder());
    return "-javaagent:%s=%s -Dspark.extraListeners=Hold -Dspark.shutdown.timeout=10m"
        .formatted(jar, holds.root());
  }

  private void assertThatThePoolWorks() {
    pool.carpool("run", "--again", pool.job("after", Parcels.job("parcels"))).succeeds();
    pool.oracle().assertAnswers(pool.get("after"), Parcels.job("parcels"));
  }

  private List<URI> dashboards() {
    return pool.carpool("dashboard", "--all").succeeds().out().lines().map(URI::create).toList();
  }

  /** Asks for a page on a new connection, with the token of the link. */
  private static int status(URI link, String path) {
    return Unchecked.call(
        () -> {
          var request = (HttpURLConnection) link.resolve(path).toURL().openConnection();
          request.setRequestProperty("Authorization", link.getQuery().replace("token=", "Bearer "));
          request.setRequestProperty("Connection", "close");
          return request.getResponseCode();
        });
  }

  private List<Long> pidsOf(String process) {
    return survey.listening().stream()
        .filter(socket -> socket.process().equals(process))
        .map(ListeningSocket::pid)
        .distinct()
        .toList();
  }

  private static boolean isOn(TestNode node, ListeningSocket socket) {
    return ProcessHandle.of(node.pgid()).stream()
        .flatMap(leader -> Stream.concat(Stream.of(leader), leader.descendants()))
        .anyMatch(process -> process.pid() == socket.pid());
  }

  private List<Survey.Kind> kindsOf(String process) {
    return kindsOf(socket -> socket.process().equals(process));
  }

  private List<Survey.Kind> kindsOf(Predicate<ListeningSocket> which) {
    return survey.safe().entrySet().stream()
        .filter(entry -> which.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }
}
