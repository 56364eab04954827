package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.InjectsFaults;
import carpool.system.harness.Outcome;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A table that several loaders store side by side, and an output that several clients fetch. */
@InjectsFaults
class ShardedLoadTest {
  private static final String ROWS =
      "SELECT i AS id, (hash(i) %% 50000)::INT AS parcel, md5(i::TEXT) AS note FROM range(%d, %d) t(i)";
  private static final int SHARD_ROWS = 100_000;

  private final TestPool pool = new TestPool("sharded-load");

  @BeforeAll
  void start() {
    pool.up("--nodes", "5,0,0", "--share-executors");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void theTableAppearsWholeInTheOrderOfItsShardsAndCodesWell() {
    List<Path> shards = Stream.of(0, 1, 2).map(this::makeShard).toList();
    Stream.of(1, 2)
        .map(
            i ->
                CompletableFuture.supplyAsync(
                    () -> load(i + "/3", shards.get(i)), task -> new Thread(task).start()))
        .toList()
        .forEach(loader -> loader.join().succeeds());
    assertThat(pool.carpool("tables").succeeds().out()).contains("lacks 1 of 3 shards (0)");
    Path copy = pool.job("copy", "SELECT * FROM scans");
    pool.carpool("run", copy).failsSaying("lacks 1 of 3 shards", "there is no table");

    // A stored shard outlives its loader and the pool's processes, and may be stored again.
    pool.carpool("down").succeeds();
    pool.carpool("up").succeeds();
    assertThat(load("2/3", shards.get(2)).succeeds().out()).contains("lacks 1 shard");
    // It also outlives a node that holds some of its chunks.
    assertThat(pool.nodes().get(4).folder().resolve("blobs").files()).isNotEmpty();
    pool.carpool("replace", pool.nodes().get(4).name(), "heir").succeeds();
    assertThat(load("0/3", shards.get(0)).succeeds().out()).contains("complete: 300,000 rows");
    assertThat(load("1/3", shards.get(1)).succeeds().out()).contains("nothing to load");
    load("1/3", shards.get(2)).failsSaying("is complete", "new --load-id");

    JsonNode segments = pool.carpool("tables", "scans", "--json").succeeds().json().get("segments");
    assertThat(segments).hasSize(1);
    assertThat(segments.at("/0/held_bytes").valueStream().mapToLong(JsonNode::asLong).sum())
        .isEqualTo(3 * segments.at("/0/bytes").asLong());
    String lagged = "SELECT id, lag(note) OVER (PARTITION BY parcel ORDER BY id) AS earlier FROM ";
    Report report = pool.run(3, pool.job("lagged", lagged + "scans"));
    assertThat(report.ratio("uncoded_shuffle_bytes", "shuffle_bytes")).isGreaterThan(2);
    String all = ROWS.formatted(0, 3 * SHARD_ROWS);
    pool.oracle().assertAnswers(pool.get("lagged"), lagged + "(" + all + ")");

    pool.run(1, copy);
    FileTree output = pool.get("copy");
    pool.oracle()
        .assertAnswers(
            output, "SELECT rowid, id FROM output", "SELECT id AS place, id FROM (" + all + ")");
    Path plan = pool.folder().root().resolve("plan.json");
    pool.carpool("get-plan", "copy", plan).succeeds();
    FileTree remade = pool.folder().resolve("remade");
    pool.carpool("reference", "--plan", plan, "copy", remade.root()).succeeds();
    remade.assertIdenticalTo(output);

    Stream<Path> fetched =
        Stream.of(0, 1)
            .flatMap(
                i -> {
                  FileTree part = pool.folder().resolve("part" + i);
                  pool.carpool("get", "--shard", i + "/2", "copy", part.root()).succeeds();
                  return part.files().stream();
                });
    assertThat(fetched.map(Path::getFileName))
        .containsExactlyInAnyOrderElementsOf(
            output.files().stream().map(Path::getFileName).toList());
  }

  @Test
  void shardsThatDoNotFitTogetherAreRefusedAndAnEmptyOneIsNot() {
    Path some = pool.oracle().makeTable("few_rows", ROWS.formatted(0, 10));
    Path none = pool.oracle().makeTable("no_rows", ROWS.formatted(0, 0));
    Path other = pool.oracle().makeTable("one_column", "SELECT 1 AS id");
    pool.carpool("load", "--shard", "0/2", "small", some).failsSaying("--load-id");
    Object[] load = {"load", "--load-id", "a", "small", "--shard"};
    pool.carpool(load, "1/2", some).succeeds();
    pool.carpool(load, "0/2", some).failsSaying("the same file");
    pool.carpool(load, "0/2", other).failsSaying("was begun with the columns");
    pool.carpool("drop", "small", "--load-id", "a").succeeds();

    assertThat(pool.carpool(load, "0/2", none).succeeds().out()).contains("lacks 1 shard");
    assertThat(pool.carpool(load, "1/2", some).succeeds().out())
        .contains("complete: 10 rows", "2.0 times the mean");
  }

  @Test
  void neitherAShardNorAnAppendBringsBackWhatHasExpired() {
    pool.folder().write("expiring/day=1/a.csv", "id\n1\n");
    Path days = pool.folder().root().resolve("expiring");
    Object[] shard = {"load", "--append", "--load-id", "a", "--shard", "0/1", "expiring", days};
    pool.carpool(shard).succeeds();
    pool.carpool("drop", "expiring", "--loaded-before", "2999-01-01").succeeds();

    assertThat(pool.carpool(shard).succeeds().out()).contains("nothing to load");
    pool.folder().write("expiring/day=2/a.csv", "id\n2\n");
    assertThat(pool.carpool("load", "--append", "expiring", days).succeeds().out())
        .contains("1 row,", "passed over 1 file");
  }

  @Test
  void theLoaderOfAKilledCommandStoresNothing() {
    // The loader's JVM makes the file, and waits until it is gone. `cat` ends when the loader has.
    String killedOnceItsLoaderRuns =
        """
        export CARPOOL_CLIENT_OPTS="-XX:+UnlockDiagnosticVMOptions -XX:+PauseAtStartup -XX:PauseAtStartupFile=$0"
        {
          "$@" &
          until [ -e "$0" ]; do kill -0 $! || exit; sleep 0.1; done
          kill -KILL $!; wait; rm "$0"; echo killed
        } | cat
        """;
    String pause = pool.folder().root().resolve("pause").toString();
    Path rows = pool.folder().write("orphan.csv", "id\n1\n");

    Outcome killed =
        pool.carpoolUnder(
            List.of("bash", "-c", killedOnceItsLoaderRuns, pause), "load", "orphan", rows);

    assertThat(killed.out()).contains("killed");
    assertThat(pool.tables()).doesNotContain("orphan");
  }

  @Test
  void aLoadIsNotCompletedWithAShardWhoseChunksAreLost() {
    Path first = pool.oracle().makeTable("first_rows", ROWS.formatted(-20, -10));
    Path second = pool.oracle().makeTable("second_rows", ROWS.formatted(-10, 0));
    Object[] load = {"load", "--load-id", "a", "frail", "--shard"};
    List<Path> older = blobs().stream().map(Path::getFileName).toList();
    pool.carpool(load, "0/2", first).succeeds();
    List<Path> copies = blobs().stream().filter(it -> !older.contains(it.getFileName())).toList();
    assertThat(copies).isNotEmpty().allMatch(copy -> copy.toFile().delete());

    pool.carpool(load, "1/2", second).failsSaying("Run these shards again: 0");

    assertThat(pool.carpool(load, "0/2", first).succeeds().out()).contains("complete: 20 rows");
  }

  private List<Path> blobs() {
    return pool.nodes().stream()
        .flatMap(node -> node.folder().resolve("blobs").files().stream())
        .toList();
  }

  private Path makeShard(int index) {
    return pool.oracle()
        .makeTable("shard" + index, ROWS.formatted(index * SHARD_ROWS, (index + 1) * SHARD_ROWS));
  }

  private Outcome load(String shard, Path files) {
    return pool.carpool(
        "load", "--append", "--coding", 3, "--shard", shard, "--load-id", "monday", "scans", files);
  }
}
