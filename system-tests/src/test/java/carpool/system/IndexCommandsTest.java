package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Meanwhile;
import carpool.system.harness.TestPool;
import carpool.system.harness.Unchecked;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The ways in which users ask for indexes, and see what came of them. */
class IndexCommandsTest {
  private static final int ROWS_A_DAY = 20_000;

  private final TestPool pool = new TestPool("index-commands");

  @BeforeAll
  void start() {
    pool.export("CARPOOL_INDEX_UPKEEP", 1);
    pool.up("--nodes", "3,0,0");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aKeyedLoadServesNewQueriesAndIsKeptCurrent() {
    Path old = days("keyed", 0, 5);
    pool.carpool("load", "--key", "parcle", "keyed", old).failsSaying("has no column parcle");
    assertThat(pool.tables()).doesNotContain("keyed");

    assertThat(pool.carpool("load", "--key", "PARCEL", "keyed", old).succeeds().out())
        .contains("index keyed(parcel): ");
    assertThat(indexesOf("keyed").findValue("key").toString()).isEqualTo("[\"parcel\"]");
    assertShufflesNothing("keyed", "seal % 3 = 1");

    long before = bytesOf("keyed");
    pool.carpool("load", "--append", "keyed", days("keyed", 5, 6)).succeeds();
    Meanwhile.await("the index to grow", () -> bytesOf("keyed") > before);
    Meanwhile.await("its runs to be made", () -> isLogged("keyed(parcel) is up to date"));
    assertShufflesNothing("keyed", "seal % 5 = 2");
    assertThat(pool.carpool("report").succeeds().out())
        .contains("The index keyed(parcel) served lags");

    Path own = pool.job("own", "SET spark.sql.shuffle.partitions = 7; " + lags("keyed", "id < 99"));
    String why = "no index, because the index goes by a hash in 3 partitions";
    assertThat(
            pool.carpool("explain", own, pool.job("lags", lags("keyed", "true"))).succeeds().out())
        .contains(why, "reads the index keyed(parcel)");
    pool.carpool("run", own).succeeds();
    assertThat(pool.carpool("report").succeeds().out()).contains(why);

    pool.carpool("index", "--drop", "keyed", "parcel").succeeds();
    assertThat(indexesOf("keyed")).isEmpty();
  }

  @Test
  void aLoadForJobsBuildsWhatTheyReadAndPassesOverThoseThatLackTables() {
    Path job = pool.job("lags", lags("served", "true"));
    Path early = pool.job("early", lags("not_loaded_yet", "true"));

    pool.carpool("load", "--for", job, early, "served", days("served", 0, 3)).succeeds();

    assertThat(bytesOf("served")).isPositive();
    assertShufflesNothing("served", "true");
  }

  @Test
  void aNightFileAndTheIndexCommandDeclareThem() {
    pool.carpool("load", "named", days("named", 0, 2)).succeeds();
    pool.job("lags", lags("named", "true"));
    String night = "index = [\"named(%s)\"]\ninclude = [\"jobs/lags.sql\"]";
    pool.carpool("run", pool.folder().write("night.toml", night.formatted("nothing")))
        .failsSaying("has no column nothing");

    pool.carpool("run", pool.folder().write("night.toml", night.formatted("parcel"))).succeeds();
    pool.carpool("index", "named", "day,seal").succeeds();

    assertThat(indexesOf("named")).hasSize(2).allMatch(it -> it.get("bytes").asLong() > 0);
    assertShufflesNothing("named", "id > 7");
  }

  private void assertShufflesNothing(String table, String filter) {
    pool.carpool("run", pool.job("lags", lags(table, filter))).succeeds();
    pool.oracle().assertAnswers(pool.get("lags"), lags(table, filter));
    assertThat(pool.report().figure("maps_reused")).isPositive();
    assertThat(pool.report().figure("computed_shuffle_bytes")).isZero();
  }

  private static String lags(String table, String filter) {
    return "SELECT id, lag(seal) OVER (PARTITION BY parcel ORDER BY id) AS x FROM %s WHERE %s"
        .formatted(table, filter);
  }

  private boolean isLogged(String words) {
    return pool.nodes().stream()
        .map(node -> node.folder().root().resolve("logs/driver.log"))
        .filter(Files::exists)
        .anyMatch(log -> Unchecked.call(() -> Files.readString(log)).contains(words));
  }

  private long bytesOf(String table) {
    return indexesOf(table).get(0).get("bytes").asLong();
  }

  private JsonNode indexesOf(String table) {
    String json = pool.carpool("tables", "--json").succeeds().out();
    return Unchecked.call(() -> new ObjectMapper().readTree(json))
        .get("tables")
        .valueStream()
        .filter(it -> it.get("name").asText().equals(table))
        .findAny()
        .orElseThrow()
        .get("indexes");
  }

  private Path days(String table, int from, int until) {
    String rows =
        """
        SELECT i AS id, (hash(i + 99999999) >> 8)::BIGINT AS seal, i // %d AS day,
          (hash(i) %% (1 + hash(i + 1) %% 50000))::BIGINT AS parcel
        FROM range(%d, %d) t(i)"""
            .formatted(ROWS_A_DAY, from * ROWS_A_DAY, until * ROWS_A_DAY);
    return pool.oracle().addFolders(table, "day", rows);
  }
}
