package carpool.system;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Host;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Shapes of query that the night lacks, and jobs that share work against the same jobs alone. */
class SqlTest {
  private static final String ORDERS =
      """
      SELECT i AS id, CASE WHEN i % 53 > 0 THEN (hash(i) % 20000)::INTEGER END AS buyer,
        (hash(-i) % 40)::INTEGER AS shop, ['new', 'paid', 'sent', NULL][1 + (hash(i + 7) % 4)::INTEGER] AS state,
        ((hash(i + 9) % 100000) * 0.01)::DECIMAL(10, 2) AS price, md5(i::VARCHAR) AS note,
        [i % 3, i % 5] AS tags, {'x': i % 7, 'y': 'p' || i % 11} AS place
      FROM range(200000) t(i)""";

  private static final Map<String, String> QUERIES =
      Map.ofEntries(
          entry("no_table", "SELECT 1 + 1 AS two"),
          entry("map_only", "SELECT id, place.y, tags FROM orders WHERE id % 1000 = 0"),
          entry("no_columns", "SELECT count(*) AS n FROM orders"),
          entry(
              "scalar", "SELECT id FROM orders WHERE price > (SELECT max(price) - 1 FROM orders)"),
          entry(
              "scalar_in_scalar",
              "SELECT (SELECT count(*) FROM orders WHERE shop > (SELECT min(shop) FROM shops)) AS n,"
                  + " (SELECT max(id) FROM orders WHERE id < 0) AS nothing"),
          entry(
              "merged_scalars",
              "SELECT (SELECT min(price) FROM orders) AS low, (SELECT max(price) FROM orders) AS high"),
          entry(
              "correlated",
              "SELECT id FROM orders o WHERE price = (SELECT max(price) FROM orders WHERE shop = o.shop)"),
          entry("not_in", "SELECT shop FROM shops WHERE shop NOT IN (SELECT shop FROM orders)"),
          entry(
              "not_in_null", "SELECT shop FROM shops WHERE shop NOT IN (SELECT buyer FROM orders)"),
          entry(
              "union_of_tables",
              "SELECT k, count(*) AS n FROM (SELECT shop AS k FROM orders UNION ALL SELECT shop FROM shops"
                  + " UNION ALL SELECT count(*) FROM orders GROUP BY buyer UNION ALL SELECT 5) GROUP BY k"),
          entry(
              "except_all",
              "SELECT shop FROM shops EXCEPT ALL SELECT buyer FROM orders WHERE id < 9000"),
          entry(
              "cross_join",
              "SELECT /*+ SHUFFLE_REPLICATE_NL(a) */ count(*) AS n, sum(a.id * b.id) AS s"
                  + " FROM (SELECT id FROM orders WHERE id % 997 = 0) a, (SELECT shop AS id FROM shops) b"),
          entry(
              "unequal_join",
              "SELECT a.shop, count(b.shop) AS n FROM shops a LEFT JOIN shops b ON a.shop < b.shop GROUP BY 1"),
          entry(
              "full_unequal_join",
              "SELECT a.shop AS a, b.shop AS b FROM shops a FULL JOIN shops b ON a.shop + 45 < b.shop"),
          entry(
              "right_unequal_join",
              "SELECT /*+ BROADCAST(s) */ s.shop, count(o.id) AS n FROM orders o"
                  + " RIGHT JOIN shops s ON o.id < s.shop - 10 GROUP BY 1"),
          entry(
              "unequal_anti_join",
              "SELECT shop FROM shops s WHERE NOT EXISTS (SELECT 1 FROM orders o WHERE o.shop > s.shop)"),
          entry(
              "one_broadcast_two_keys",
              "WITH d AS (SELECT shop AS one, shop % 5 AS many FROM shops WHERE shop IS NOT NULL)"
                  + " SELECT count(a.many) AS n, sum(b.one) AS s FROM orders o"
                  + " JOIN d b ON o.shop = b.many JOIN d a ON o.id = a.one"),
          entry(
              "full_self_join",
              "SELECT count(a.id) AS a, count(b.id) AS b FROM orders a FULL JOIN orders b ON a.id = b.buyer"),
          entry(
              "skewed_joins",
              "SELECT /*+ SKEW, MERGE(s) */ a.id, b.note, s.shop, count(*) OVER (PARTITION BY s.shop) AS n"
                  + " FROM orders a LEFT JOIN orders b ON greatest(a.buyer, 9000) = b.id AND b.shop > a.shop"
                  + " JOIN shops s ON least(a.shop, 5) = s.shop"),
          entry(
              "skewed_kept_sides",
              "SELECT /*+ SKEW, SHUFFLE_HASH(s) */ o.id, s.shop FROM shops s RIGHT JOIN orders o"
                  + " ON s.shop = nullif(o.shop % 3, 0) WHERE NOT EXISTS (SELECT /*+ MERGE(p) */ 1"
                  + " FROM orders p WHERE p.id = greatest(o.buyer, 9000) AND p.shop < o.shop)"),
          entry(
              "skewed_key_of_kept_rows",
              "SELECT /*+ SKEW, MERGE(s) */ o.id, s.shop FROM (SELECT * FROM orders WHERE shop IN"
                  + " (SELECT shop + 1 FROM shops) AND id < 9000) o"
                  + " LEFT JOIN shops s ON CAST(floor(40 / o.shop) AS INT) = s.shop"),
          entry(
              "long_sum",
              IntStream.range(0, 350)
                  .mapToObj(term -> "coalesce(shop, %d)".formatted(term))
                  .collect(Collectors.joining(" + ", "SELECT ", " AS total FROM shops"))),
          entry(
              "recursive_counter",
              "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t WHERE n < 90)"
                  + " SELECT n, (SELECT sum(n) FROM t) AS s FROM t"),
          entry(
              "recursive_tree",
              "WITH RECURSIVE t(id, depth) AS (SELECT id, 0 FROM orders WHERE id = 1 UNION ALL"
                  + " SELECT o.id, depth + 1 FROM t JOIN orders o ON floor(o.id / 20) = t.id)"
                  + " SELECT * FROM t"),
          entry("top", "SELECT id, price FROM orders ORDER BY price DESC, id LIMIT 7 OFFSET 3"),
          entry("limit", "SELECT count(*) AS n FROM (SELECT id FROM orders LIMIT 12345)"),
          entry(
              "rollup",
              "SELECT shop, state, sum(price) AS s FROM orders GROUP BY ROLLUP (shop, state)"),
          entry("in_turn", "SELECT /*+ REPARTITION(5) */ id FROM orders WHERE shop = 3"),
          entry("coalesced", "SELECT /*+ COALESCE(2) */ id FROM orders WHERE shop = 4"),
          entry(
              "one_window",
              "SELECT id, rank() OVER (ORDER BY price) AS r FROM orders WHERE shop = 5"),
          entry(
              "sorted_twice",
              "SELECT buyer, count(*) AS n FROM orders GROUP BY 1 ORDER BY 2 DESC, 1"),
          entry(
              "rides_all",
              "SELECT id, lag(price) OVER (PARTITION BY buyer ORDER BY id) AS p, shop FROM orders"),
          entry(
              "rides_paid",
              "SELECT id, lag(note) OVER (PARTITION BY buyer ORDER BY id) AS n FROM orders WHERE state = 'paid'"),
          entry(
              "rides_new",
              "SELECT id, lead(note) OVER (PARTITION BY buyer ORDER BY id) AS n FROM orders"
                  + " WHERE state IN ('new') AND id % 3 = 0"),
          entry(
              "rides_summed",
              "SELECT buyer, sum(price) AS s FROM orders WHERE shop < 9 GROUP BY buyer"),
          entry(
              "rides_regrouped",
              "SELECT n, count(*) AS pairs FROM (SELECT count(*) AS n FROM orders GROUP BY shop, buyer) GROUP BY n"),
          entry(
              "rides_distinct",
              "SELECT buyer, count(DISTINCT shop) AS a, count(DISTINCT price) AS b FROM orders GROUP BY buyer"),
          entry(
              "rides_latest",
              "SELECT buyer, id FROM (SELECT buyer, id, row_number() OVER (PARTITION BY buyer"
                  + " ORDER BY id DESC) AS r FROM orders) WHERE r = 1"));

  /** One of each way to get rows to the driver or into order, for a small host. */
  private static final Set<String> ALWAYS_REFERENCED =
      Set.of("scalar", "sorted_twice", "rides_paid", "skewed_joins", "recursive_tree");

  private final TestPool pool = new TestPool("sql");
  private final Map<String, FileTree> outputs = new HashMap<>();
  private Report together;

  @BeforeAll
  void runAllTogether() {
    Host.reportIfSmall("fewer outputs are compared with the reference");
    pool.up("--nodes", "1,3,0");
    pool.load(pool.oracle().makeTable("orders", ORDERS), 3);
    pool.load(pool.oracle().makeTable("shops", "SELECT i::INTEGER AS shop FROM range(50) t(i)"), 2);
    QUERIES.forEach(pool::job);
    together = pool.run(2, pool.folder().root().resolve("jobs"));
    jobs().forEach(job -> outputs.put(job, pool.get(job)));
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  static Stream<String> jobs() {
    return QUERIES.keySet().stream().sorted();
  }

  @ParameterizedTest
  @MethodSource("jobs")
  void outputHasDuckDbsRows(String job) {
    pool.oracle().assertAnswers(outputs.get(job), QUERIES.get(job));
    if (Host.IS_BIG && job.startsWith("rides") || ALWAYS_REFERENCED.contains(job)) {
      outputs.get(job).assertIdenticalTo(pool.reference(job));
    }
  }

  @Test
  void aScriptsSettingsHoldInItsTasksAndInNoOtherJobs() {
    String query =
        """
        SET kind = shop;
        CREATE TEMP VIEW late AS SELECT shop, to_timestamp(shop || ' sharp', 'H') AS at FROM ${kind}s;
        SELECT shop, unix_timestamp(at) AS seconds FROM late WHERE shop = 7;""";
    String settings = "SET spark.sql.legacy.timeParserPolicy=LEGACY; SET TIME ZONE '+02:00';\n";
    Path lenient = pool.folder().write("scripts/lenient.sql", settings + query);
    Path strict = pool.folder().write("scripts/strict.sql", query);

    pool.carpool("run", lenient, strict).failsSaying("strict failed", "1 of 2 jobs failed");
    pool.oracle().assertAnswers(pool.get("lenient"), "VALUES (7, 5 * 3600)");
    pool.get("lenient").assertIdenticalTo(pool.reference("lenient"));
  }

  @Test
  void jobsThatShareAShuffleGiveTheBytesThatTheyGiveAlone() {
    Path jobs = pool.folder().root().resolve("jobs");
    pool.carpool("run", "--again", "--no-share", "--coding", 1, jobs).succeeds();

    assertThat(pool.report().figure("uncoded_shuffle_bytes"))
        .isGreaterThan(together.figure("uncoded_shuffle_bytes"));
    for (String job : jobs().toList()) {
      FileTree alone = pool.folder().resolve("alone/" + job);
      pool.carpool("get", job, alone.root()).succeeds();
      alone.assertIdenticalTo(outputs.get(job));
    }
    for (String job : Set.of("all", "paid", "summed", "regrouped", "distinct", "latest")) {
      assertThat(together.job("rides_" + job).json().findValues("shared_by"))
          .as(job)
          .anyMatch(sharers -> sharers.asInt() >= 6);
    }
  }

  @Test
  void aBroadcastTooLargeForTheDriverFailsOnlyItsJob() {
    Path sound = pool.folder().write("greedy/modest.sql", QUERIES.get("no_columns"));
    pool.folder()
        .write(
            "greedy/greedy.sql",
            "SELECT /*+ BROADCAST(b) */ max(length(pad) + shop) AS n FROM shops"
                + " JOIN (SELECT id, repeat(first(note), 100) AS pad FROM orders GROUP BY id) b ON shop = id");

    assertThat(pool.carpool("run", sound.getParent()).status()).isOne();

    assertThat(pool.report().job("greedy").text("error")).contains("BROADCAST hint");
    assertThat(pool.report().job("modest").text("state")).isEqualTo("complete");
  }

  @Test
  void aJobThatFailsInASharedShuffleFailsAlone() {
    String window = "SELECT id, lag(id) OVER (PARTITION BY buyer ORDER BY id) AS p FROM orders";
    Path sound = pool.folder().write("pair/sound.sql", window);
    pool.folder().write("pair/broken.sql", window + " WHERE 1 / (id - 77) < 9");

    assertThat(pool.carpool("run", sound.getParent()).status()).isOne();

    assertThat(pool.report().job("broken").text("error")).contains("DIVIDE_BY_ZERO");
    pool.oracle().assertAnswers(pool.get("sound"), window);
  }
}
