package carpool.system;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Stages on mirrored pairs that have enough rows to be written with a codebook. */
@InjectsFaults
class CodebookTest {
  private static final String MANY_PARTITIONS = "SET spark.sql.shuffle.partitions = 200;\n";

  private static final String SCANS =
      """
      SELECT i AS id, (hash(i) % 150000)::BIGINT AS parcel, (hash(i, 1) % 300)::INTEGER AS depot,
        'depot number ' || (hash(i, 1) % 300 * 7919) AS place, (hash(i, 2) % 900) / 10 AS kg,
        CASE WHEN i % 11 > 0 THEN 'left at door ' || hash(i, 3) % 60 || ' of the ' ||
          ['north', 'south', 'old', 'refrigerated'][1 + (hash(i, 4) % 4)::INTEGER] || ' hall' END AS note
      FROM range(1250000) t(i)""";

  private final TestPool pool = new TestPool("codebook");

  @BeforeAll
  void start() {
    // The reducers of the larger shares read them after they are divided, and the others as they
    // are.
    pool.export("CARPOOL_EXECUTOR_OPTS", "-Dcarpool.share.bytes=500000");
    // A table that could afford a codebook's sample would take too long to make and to check.
    pool.export("CARPOOL_DRIVER_OPTS", "-Dcarpool.codebook.unbudgeted=true");
    pool.up("--nodes", "2,4,0");
    Path table = pool.oracle().makeTable("scans", SCANS);
    pool.carpool("load", "--code", "mirrored", "scans", table).succeeds();
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aJoinOfTwoSuchStagesGivesTheBytesOfTheReference() {
    String sql =
        """
        SELECT a.*, b.place AS earlier_place, b.note AS earlier_note
        FROM scans a JOIN scans b ON a.id = b.id + 7""";

    Report report = pool.run(4, pool.job("joined", MANY_PARTITIONS + sql));

    FileTree output = pool.get("joined");
    pool.oracle().assertAnswers(output, sql);
    output.assertIdenticalTo(pool.reference("joined"));
    assertThat(report.figure("repair_pulls")).isZero();
    assertThat(codebooksOf("joined")).isEqualTo(2);
  }

  @Test
  void aNewDriverTrainsTheSameCodebookAndSoReusesTheMaps() {
    String sql =
        """
        SELECT id, note, md5(repeat(place || row_number() OVER (PARTITION BY parcel ORDER BY id), 100)) AS stamp
        FROM scans""";
    Path job = pool.job("resumed", MANY_PARTITIONS + sql);
    List<TestNode> nodes = pool.nodes();
    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", "--coding", 4, job));
    Meanwhile.await(
        "a reducer", () -> client.isDone() || nodes.stream().anyMatch(TestNode::isReducing));
    nodes.forEach(TestNode::pause);
    nodes.forEach(TestNode::kill);
    client.join().failsSaying("1 of 1 jobs unfinished");

    pool.carpool("up").succeeds();
    Report rerun = pool.run(4, job);

    assertThat(rerun.figure("maps_run")).isZero();
    assertThat(codebooksOf("resumed")).isEqualTo(2);
    pool.oracle().assertAnswers(pool.get("resumed"), sql);
  }

  /** How many the drivers have trained for the job's stages. */
  private long codebooksOf(String job) {
    return pool.nodes().stream()
        .flatMap(node -> node.folder().resolve("logs").files().stream())
        .flatMap(log -> Unchecked.call(() -> Files.readAllLines(log, ISO_8859_1)).stream())
        .filter(line -> line.contains("job=" + job) && line.contains("has a codebook"))
        .count();
  }
}
