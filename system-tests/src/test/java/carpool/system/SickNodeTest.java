package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Outcome;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Nodes that ZooKeeper hears from but that cannot do their part. The faults are firewall rules on
 * the nodes' loopback addresses, which ZooKeeper's connections do not come from.
 */
@InjectsFaults
class SickNodeTest {
  /** Takes the step in its second argument between two files, which the test removes. */
  private static final String HELD_STEP =
      """
      import os, sys, time
      from pyspark.sql import SparkSession
      spark = SparkSession.builder.getOrCreate()
      folder = sys.argv[1]

      def hold(name):
          open(f"{folder}/{name}", "w").close()
          while os.path.exists(f"{folder}/{name}"):
              time.sleep(0.1)

      rows = spark.range(0, 100, 1, 3)
      rows.count()
      hold("before")
      exec(sys.argv[2])
      hold("after")
      print("sum", rows.groupBy().sum().first()[0])
      """;

  /** Twice as long as a call waits for a silent node. */
  private static final Duration BRIEF_CUT = Duration.ofSeconds(9);

  private final TestPool pool = new TestPool("sick-node");
  private Path job;
  private FileTree reference;

  @BeforeAll
  void start() {
    assumeTrue(
        Host.SHAPES_LINKS && Host.SWITCHES_NETWORKS,
        "needs user namespaces, iproute2 and nftables");
    pool.up("--nodes", "3,2,0");
    pool.load(Parcels.table(pool.oracle(), "parcels", 200_000, 0), 3);
    job = pool.job("sums", Parcels.job("parcels"));
    pool.run(2, job);
    reference = pool.reference("sums");
  }

  @AfterEach
  void heal() {
    onLink(driver(), "nft flush ruleset");
    Meanwhile.await(
        "all nodes to be up", () -> pool.nodes().stream().allMatch(n -> n.state().equals("up")));
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aDriverThatIsCutOffFromMostWorkersHandsOverToTheOtherLargerNode() {
    TestNode first = driver();
    String workers =
        smallNodes().stream()
            .map(SickNodeTest::address)
            .collect(Collectors.joining(", ", "{", "}"));
    drop(
        "ip saddr %s ip daddr %s".formatted(address(first), workers),
        "ip saddr %s ip daddr %s".formatted(workers, address(first)));

    runAndCheck();

    assertThat(driver().name()).startsWith("mid").isNotEqualTo(first.name());
    awaitState(first, "unreachable");
  }

  @Test
  void aLostDriverIsReplacedOnTheOtherLargerNode() {
    TestNode first = driver();
    first.kill();

    runAndCheck();

    assertThat(driver().name()).startsWith("mid").isNotEqualTo(first.name());
    pool.carpool("up").succeeds();
  }

  @Test
  void aNodeThatDropsLargePacketsIsLeftOut() {
    TestNode sick = smallNodes().get(0);
    String large = "meta length > 1200 ip saddr != 127.0.0.1 ip daddr != 127.0.0.1 ";
    drop(large + "ip saddr " + address(sick), large + "ip daddr " + address(sick));

    runAndCheck();

    assertThat(stateOf(sick)).isIn("unreachable", "slow");
  }

  /** The firewall lets the first part of the stage's multicasts through, and drops the rest. */
  @Test
  void multicastThatStopsInMidStageCostsNoMoreThanSendingEachReceiverItsCopy() {
    runAndCheck();
    long healthyBytes = pool.report().figure("shuffle_bytes");
    drop("ip daddr 224.0.0.0/4 meta l4proto udp quota over %d bytes".formatted(healthyBytes / 3));

    runAndCheck();

    Report struck = pool.report();
    assertThat(struck.figure("shuffle_bytes")).isBetween(healthyBytes, 3 * healthyBytes);
    assertThat(struck.figure("counted_shuffle_bytes"))
        .as("some frames went by unicast")
        .isLessThan(struck.figure("shuffle_bytes"));
  }

  /** TCP can take two minutes to resend after a partition. Here the old connection never does. */
  @Test
  void anExecutorWhoseConnectionStaysStuckAfterAPartitionIsReplaced() {
    TestNode sick = smallNodes().get(1);
    String executor = executorOf(sick);
    String toDriver = "dport = :" + (driver().json().required("port").asInt() + 6);
    String port =
        onLink(sick, "ss -Htnp '%s' | awk '/pid=%s,/ {print $4}'".formatted(toDriver, executor))
            .strip()
            .replaceAll("(?s).*:", "");
    String[] connection = {"tcp sport " + port, "tcp dport " + port};
    String daemon =
        "ip daddr %s tcp dport %d".formatted(address(sick), sick.json().required("port").asInt());
    drop(connection[0], connection[1], daemon);
    awaitState(sick, "unreachable");

    drop(connection);

    Meanwhile.await("another executor", () -> !List.of("", executor).contains(executorOf(sick)));
    awaitState(sick, "up");
    runAndCheck();
  }

  @Test
  void aProgramsSaveOutlastsABriefCutFromEveryNode() {
    String step = "rows.write.saveAsTable('saved'); rows = spark.table('saved')";
    runCutOff("saves", step, pool.nodes(), BRIEF_CUT);
  }

  /** It has no rows to fetch, and one node to note its writes, but a table needs two. */
  @Test
  void aProgramsNewTableWaitsForASecondNodeToAnswer() {
    String step = "spark.sql('CREATE TABLE made (id long) USING parquet')";
    runCutOff("creates", step, allNodesButOne(), BRIEF_CUT.multipliedBy(2));
  }

  @Test
  void aProgramThatStaysCutOffFromTheHoldersOfItsRowsGetsThemThroughAnotherNode() {
    String step = "rows.write.parquet(folder + '/out'); rows = spark.read.parquet(folder + '/out')";
    runCutOff("relays", step, allNodesButOne(), Duration.ofDays(1));
  }

  @Test
  void aBriefCutAsAProgramFetchesItsFilesDoesNotMoveIt() {
    Path script = pool.folder().write("starts/starts.py", "print('hello')");
    TestNode first = driver();
    List<TestNode> nodes = pool.nodes();

    pool.carpool("run", "--detach", script).succeeds();
    drop(first, programsCallsTo(nodes));
    Instant end = Instant.now().plus(BRIEF_CUT);
    Meanwhile.await("the cut's end", () -> Instant.now().isAfter(end));
    onLink(first, "nft flush ruleset");

    assertThat(pool.carpool("logs", "--follow", "starts").succeeds().out())
        .contains("hello")
        .doesNotContain("cannot run on its node");
  }

  /** A program calls the nodes from 127.0.0.1. */
  private static String[] programsCallsTo(List<TestNode> nodes) {
    return nodes.stream()
        .map(
            node ->
                "ip saddr 127.0.0.1 ip daddr %s tcp dport %d"
                    .formatted(address(node), node.json().required("port").asInt()))
        .toArray(String[]::new);
  }

  private List<TestNode> allNodesButOne() {
    String spared = smallNodes().get(0).name();
    return pool.nodes().stream().filter(node -> !node.name().equals(spared)).toList();
  }

  /** The cut ends with the step at the latest. */
  private void runCutOff(String name, String step, List<TestNode> nodes, Duration longest) {
    Path script = pool.folder().write(name + "/" + name + ".py", HELD_STEP);
    Path before = script.resolveSibling("before");
    Path after = script.resolveSibling("after");
    TestNode any = driver();
    var run =
        CompletableFuture.supplyAsync(
            () -> pool.carpool("run", script, "--", script.getParent(), step),
            work -> new Thread(work).start());
    Meanwhile.await("the program", () -> run.isDone() || Files.exists(before));

    drop(any, programsCallsTo(nodes));
    Instant end = Instant.now().plus(longest);
    Unchecked.call(() -> Files.deleteIfExists(before));
    Meanwhile.await(
        "the cut's end", () -> run.isDone() || Files.exists(after) || Instant.now().isAfter(end));
    onLink(any, "nft flush ruleset");

    Meanwhile.await("the step", () -> run.isDone() || Files.exists(after));
    Unchecked.call(() -> Files.deleteIfExists(after));
    assertThat(run.join().succeeds().out()).contains("sum 4950");
  }

  private void runAndCheck() {
    pool.carpool("run", "--again", "--coding", 2, job).succeeds();
    pool.get("sums").assertIdenticalTo(reference);
  }

  private void drop(String... conditions) {
    drop(driver(), conditions);
  }

  /** Replaces all rules in one step. */
  private static void drop(TestNode any, String... conditions) {
    List<String> rules = new ArrayList<>();
    for (String condition : conditions) {
      rules.add(condition + " drop;");
    }
    onLink(
        any,
        "nft 'flush ruleset; table inet faults { chain in { type filter hook input priority 0; %s }; }'"
            .formatted(String.join(" ", rules)));
  }

  private static String onLink(TestNode any, String command) {
    String enter = "nsenter --target=%d --user --net --preserve-credentials ".formatted(any.pgid());
    return Outcome.ofShell("PATH=$PATH:/usr/sbin:/sbin " + enter + command).succeeds().out();
  }

  /** Its process id, or nothing. */
  private static String executorOf(TestNode node) {
    return Outcome.ofShell("pgrep -g %d -f ExecutorMain".formatted(node.pgid())).out().strip();
  }

  private void awaitState(TestNode node, String state) {
    Meanwhile.await(node.name() + " to be " + state, () -> stateOf(node).equals(state));
  }

  private String stateOf(TestNode node) {
    return pool.nodes().stream()
        .filter(now -> now.name().equals(node.name()))
        .findAny()
        .orElseThrow()
        .state();
  }

  private TestNode driver() {
    return pool.nodes().stream().filter(TestNode::runsDriver).findAny().orElseThrow();
  }

  private List<TestNode> smallNodes() {
    return pool.nodes().stream().filter(node -> node.name().startsWith("small")).toList();
  }

  private static String address(TestNode node) {
    return node.json().required("address").asText();
  }
}
