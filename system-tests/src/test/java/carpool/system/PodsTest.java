package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three pods of three nodes, which share an executor and a driver. */
@InjectsFaults
class PodsTest {
  private static final String SLOW =
      """
      SELECT id, md5(repeat(CAST(seal + row_number() OVER (PARTITION BY parcel ORDER BY id) AS STRING), 2000)) AS stamp
      FROM parcels""";

  private final TestPool pool = new TestPool("pods");

  @BeforeAll
  void start() {
    pool.up("--nodes", "6,3,0", "--pods", 3, "--share-executors");
    pool.load(Parcels.table(pool.oracle(), "parcels", 100_000, 10), 2);
  }

  @BeforeEach
  void restartWhateverIsDown() {
    pool.carpool("up").succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void jobsThatShareNothingRunInAPodEachAndGiveTheReferencesBytes() {
    String query = Parcels.job("parcels");
    Path[] jobs =
        IntStream.range(0, 3).mapToObj(i -> pool.job("j" + i, query)).toArray(Path[]::new);

    pool.carpool("run", "--no-share", "--coding", 2, jobs[0], jobs[1], jobs[2]).succeeds();

    Report night = pool.report();
    assertThat(night.jobs())
        .extracting(job -> job.figure("pod"))
        .containsExactlyInAnyOrder(0L, 1L, 2L);
    assertThat(night.figure("nodes_used")).isEqualTo(9);
    pool.oracle().assertAnswers(pool.get("j0"), query);
    var reference = pool.reference("j0");
    List.of("j0", "j1", "j2").forEach(job -> pool.get(job).assertIdenticalTo(reference));
  }

  @Test
  void anOutputThatIsLostWithItsPodIsMadeAgainForTheJobThatNeedsIt() {
    Path gate = pool.folder().root().resolve("open");
    pool.folder().write("wait.sh", "until [ -e " + gate + " ]; do sleep 0.2; done; wc -l");
    Path night =
        pool.folder()
            .write(
                "chain.toml",
                """
                jobs.one.sql = "SELECT count(*) AS scans FROM parcels"
                jobs.gate = { needs = "one", input = "parcels", mapper = "sh wait.sh", files = ["wait.sh"] }
                jobs.last = { needs = ["one", "gate"], sql = "SELECT scans FROM one" }
                """);
    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", night));
    Meanwhile.await(
        "the first job",
        () -> client.isDone() || pool.carpool("logs", "gate").out().contains("started"));
    long pod = pool.report().job("one").figure("pod");

    List<TestNode> victims = pool.nodes().stream().filter(node -> node.pod() == pod).toList();
    victims.forEach(TestNode::pause);
    victims.forEach(TestNode::kill);
    pool.folder().write("open", "");

    client.join().succeeds();
    assertThat(pool.carpool("logs", "one").out())
        .contains("its output is being made again", "needs it");
    pool.oracle().assertAnswers(pool.get("last"), "SELECT count(*) FROM parcels");
  }

  @Test
  void aJobStaysCompleteWhileItsOutputIsMadeAgainAndWhenThatIsCancelled() {
    Path root = pool.folder().root();
    // Files are stored by digest. The space keeps another job's counts from standing in for these.
    pool.folder()
        .write(
            "first.sh",
            "[ ! -e %1$s/lost ] || { touch %1$s/again; sleep 3600; }; printf ' '; wc -l"
                .formatted(root));
    pool.folder().write("later.sh", "until [ -e %s/lost ]; do sleep 0.2; done; wc".formatted(root));
    Path night =
        pool.folder()
            .write(
                "remade.toml",
                """
                jobs.first = { input = "parcels", mapper = "sh first.sh", files = ["first.sh"] }
                jobs.later = { needs = "first", input = "parcels", mapper = "sh later.sh", files = ["later.sh"] }
                jobs.reader = { needs = ["first", "later"], sql = "SELECT sum(CAST(trim(value) AS INT)) FROM first" }
                """);
    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", night));
    Meanwhile.await(
        "the first job",
        () -> client.isDone() || pool.carpool("logs", "later").out().contains("started"));
    long pod = pool.report().job("first").figure("pod");
    List<TestNode> victims = pool.nodes().stream().filter(node -> node.pod() == pod).toList();
    victims.forEach(TestNode::pause);
    victims.forEach(TestNode::kill);
    pool.folder().write("lost", "");
    Meanwhile.await("the second run", () -> client.isDone() || Files.exists(root.resolve("again")));
    assertThat(client.getNow(null)).as("the night, which should still be waiting").isNull();

    assertThat(pool.report().job("first").text("state")).isEqualTo("complete");
    pool.carpool("up").succeeds();
    assertThat(pool.get("first").files()).isNotEmpty();
    assertThat(pool.carpool("cancel", "first").succeeds().out()).contains("stays complete");
    assertThat(pool.report().job("first").text("state")).isEqualTo("complete");
    client.join().succeeds();
    pool.oracle().assertAnswers(pool.get("reader"), "SELECT count(*) FROM parcels");
  }

  @Test
  void everyPodKeepsSecondCopiesOnAHostThatJoinsOneOfThem() throws IOException {
    pool.carpool("add", "far", "--class", "small", "--host", "far", "--pod", 2, "--no-move")
        .succeeds();
    FileTree far =
        pool.nodes().stream()
            .filter(node -> node.name().equals("far"))
            .findAny()
            .orElseThrow()
            .folder();
    List<String> names = List.of("f0", "f1", "f2");
    Object[] jobs =
        names.stream().map(name -> pool.job(name, "SELECT '" + name + "' AS name")).toArray();

    pool.carpool("run", jobs).succeeds();

    assertThat(pool.report().jobs()).anyMatch(job -> job.figure("pod") != 2);
    for (String name : names) {
      byte[] part = Files.readAllBytes(pool.get(name).files().get(0));
      assertThat(far.resolve("blobs").files())
          .anySatisfy(blob -> assertThat(blob).hasBinaryContent(part));
    }
    pool.carpool("drain", "far").succeeds();
  }

  @Test
  void aJobMovesWhenItsWholePodIsKilled() {
    List<TestNode> nodes = pool.nodes();
    Path job = pool.job("moved", SLOW);

    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", "--coding", 2, job));
    Meanwhile.await(
        "a reducer", () -> client.isDone() || nodes.stream().anyMatch(TestNode::isReducing));
    int pod = nodes.stream().filter(TestNode::isReducing).findAny().orElseThrow().pod();
    List<TestNode> victims = nodes.stream().filter(node -> node.pod() == pod).toList();
    victims.forEach(TestNode::pause);
    victims.forEach(TestNode::kill);

    client.join().succeeds();
    assertThat(pool.report().job("moved").figure("pod")).isNotEqualTo(pod);
    pool.oracle().assertAnswers(pool.get("moved"), SLOW);
  }
}
