package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Meanwhile;
import carpool.system.harness.TestNode;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/**
 * An index of a table with a hot key, while the pool's nodes and the table's columns change in an
 * order that a seed draws. {@code -Dnights.seed=7 -Dnights.count=20} tries other histories.
 */
@InjectsFaults
class IndexHistoriesTest {
  private static final int ROWS_A_DAY = 40_000;

  /** So many days give the hot key the half a million rows from which a load cuts it. */
  private static final int FIRST_DAYS = 30;

  private static final String JOIN =
      "SELECT kind, count(*) AS n, sum(%s) AS total FROM scans JOIN parcels USING (parcel) GROUP BY kind";
  private static final String WINDOW =
      """
      SELECT id % 7 AS part, max(gap) AS gap
      FROM (SELECT id, id - lag(id) OVER (PARTITION BY parcel ORDER BY id) AS gap FROM scans)
      GROUP BY part""";
  private static final String SETTINGS =
      "SET spark.sql.autoBroadcastJoinThreshold = -1; SET spark.carpool.hotKeys.minRows = 20000; ";

  private final TestPool pool = new TestPool("index-histories");
  private final Random random = new Random(Long.getLong("nights.seed", 1));
  private int days = FIRST_DAYS;
  private int nodesAdded;
  private String column = "seal";

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void everyNightHasTheBytesOfItsReference() {
    pool.export("CARPOOL_INDEX_UPKEEP", 1);
    pool.up("--nodes", "4,0,0");
    String parcels = "SELECT i AS parcel, 'k' || i % 9 AS kind FROM range(50000) t(i)";
    pool.load(pool.oracle().makeTable("parcels", parcels), 2);
    pool.carpool("load", "--coding", 2, "--key", "parcel", "scans", write(0, days)).succeeds();
    assertThat(pool.carpool("tables").succeeds().out()).contains("1 hot key(s) cut");
    runNight();
    assertThat(pool.report().job("kinds").figure("maps_reused")).isPositive();

    List<Runnable> changes = new ArrayList<>();
    for (int night = 0; night < Integer.getInteger("nights.count", 4); night++) {
      if (changes.isEmpty()) {
        changes.addAll(
            List.of(
                this::addAndDrain,
                this::loseANode,
                this::addAColumn,
                this::againBesideAPausedNode));
        Collections.shuffle(changes, random);
      }
      pool.carpool("load", "--append", "scans", write(days, ++days)).succeeds();
      changes.remove(0).run();
      runNight();
    }
  }

  private void addAndDrain() {
    TestNode leaving = anyNode();
    pool.carpool("add", "added" + ++nodesAdded).succeeds();
    pool.carpool("drain", leaving.name()).succeeds();
    destroy(leaving);
  }

  /** The night runs without it, and a new node then takes its place. */
  private void loseANode() {
    TestNode lost = anyNode();
    destroy(lost);
    runNight();
    pool.carpool("replace", lost.name(), "added" + ++nodesAdded).succeeds();
  }

  /** The next night has the node again, with the runs that were given up meanwhile. */
  private void againBesideAPausedNode() {
    TestNode paused =
        pool.nodes().stream().filter(it -> !it.runsDriver()).findFirst().orElseThrow();
    paused.pause();
    try {
      runNight("--again");
    } finally {
      paused.resume();
    }
    Meanwhile.await(
        "the node is up", () -> pool.nodes().stream().allMatch(it -> it.state().equals("up")));
  }

  /** The table is loaded anew, and the join then reads the new column. */
  private void addAColumn() {
    column = "seal" + days;
    pool.folder().resolve("data/scans").delete();
    pool.carpool("load", "--coding", 2, "scans", write(0, days)).succeeds();
  }

  private void runNight(String... options) {
    String join = JOIN.formatted(column + " % 1000");
    List<Object> words = new ArrayList<>(List.of("run"));
    words.addAll(List.of(options));
    words.addAll(List.of(pool.job("kinds", SETTINGS + join), pool.job("lags", SETTINGS + WINDOW)));
    pool.carpool(words.toArray()).succeeds();
    assertThat(pool.carpool("report", "--stages").succeeds().out())
        .contains("split the hot keys of the join", "split the hot keys of the window");
    check("kinds", join);
    check("lags", WINDOW);
  }

  private void check(String job, String query) {
    FileTree output = pool.get(job);
    pool.oracle().assertAnswers(output, query);
    output.assertIdenticalTo(pool.reference(job));
  }

  private TestNode anyNode() {
    List<TestNode> nodes = pool.nodes();
    return nodes.get(random.nextInt(nodes.size()));
  }

  private static void destroy(TestNode node) {
    if (node.hasProcesses()) {
      node.kill();
    }
    node.folder().delete();
  }

  private Path write(int from, int until) {
    String rows =
        """
        SELECT i AS id, i // %d AS day, (hash(i + 99999999) >> 54)::BIGINT AS %s,
          if(hash(i + 1) %% 2 = 0, 7, hash(i) %% 50000)::BIGINT AS parcel
        FROM range(%d, %d) t(i)"""
            .formatted(ROWS_A_DAY, column, from * ROWS_A_DAY, until * ROWS_A_DAY);
    return pool.oracle().addFolders("scans", "day", rows);
  }
}
