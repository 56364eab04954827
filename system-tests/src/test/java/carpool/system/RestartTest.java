package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** P5: a job that is run again reuses what was finished, and nothing that is stale. */
@InjectsFaults
class RestartTest {
  /** One shuffle, and a reducer that takes long enough to be caught at it. */
  private static final String SLOW_REDUCE =
      """
      SELECT id, md5(repeat(CAST(seal + row_number() OVER (PARTITION BY parcel ORDER BY id) AS STRING), 2000)) AS stamp
      FROM %s""";

  private final TestPool pool = new TestPool("restart");

  @BeforeAll
  void start() {
    pool.up("--nodes", "2,2,0");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void afterEveryProcessIsKilledBetweenMapAndReduceNothingIsMappedAgain() {
    Path job = killEverythingWhileItReduces("resumed");

    pool.carpool("up").succeeds();
    Report rerun = pool.run(2, job);

    assertThat(rerun.figure("maps_run")).isZero();
    assertThat(rerun.figure("maps_reused")).isPositive();
    assertThat(pool.carpool("logs", "resumed").succeeds().out())
        .contains("restarted by a new driver");
    pool.oracle().assertAnswers(pool.get("resumed"), SLOW_REDUCE.formatted("resumed"));
  }

  @Test
  void aTableThatWasReplacedReusesNothingOfAnInterruptedJob() {
    Path job = killEverythingWhileItReduces("replaced");

    pool.carpool("up").succeeds();
    pool.load(Parcels.table(pool.oracle(), "replaced", 10_000, 30), 2);
    pool.run(2, job);

    pool.oracle().assertAnswers(pool.get("replaced"), SLOW_REDUCE.formatted("replaced"));
  }

  @Test
  void onlyAnUnchangedQueryOnAnUnchangedTableKeepsItsOutput() {
    String query = Parcels.job("parcels");
    pool.load(Parcels.table(pool.oracle(), "parcels", 50_000, 0), 2);
    assertMapsAfresh(query);
    assertThat(pool.run(2, pool.job("edited", query)).figure("maps_run")).isZero();

    String edited = Parcels.job("(SELECT * FROM parcels WHERE id % 3 > 0) AS kept");
    assertMapsAfresh(edited);

    Path more =
        pool.oracle()
            .addFile("parcels", "more", "SELECT id + 50000 AS id, seal, parcel FROM parcels");
    pool.carpool("load", "--append", "parcels", more.resolve("more.parquet")).succeeds();
    assertMapsAfresh(edited);
  }

  private void assertMapsAfresh(String query) {
    assertThat(pool.run(2, pool.job("edited", query)).figure("maps_reused")).isZero();
    pool.oracle().assertAnswers(pool.get("edited"), query);
  }

  /** Makes a table and a job of that name, and returns the job's file. */
  private Path killEverythingWhileItReduces(String name) {
    pool.load(Parcels.table(pool.oracle(), name, 100_000, 0), 2);
    Path job = pool.job(name, SLOW_REDUCE.formatted(name));
    List<TestNode> nodes = pool.nodes();

    var client = CompletableFuture.supplyAsync(() -> pool.carpool("run", "--coding", 2, job));
    Meanwhile.await(
        "a reducer", () -> client.isDone() || nodes.stream().anyMatch(TestNode::isReducing));
    nodes.forEach(TestNode::pause);
    nodes.forEach(TestNode::kill);

    client.join().failsSaying("1 of 1 jobs unfinished");
    return job;
  }
}
