package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Meanwhile;
import carpool.system.harness.TestPool;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The cache of a lake's tables stays within half of the pool's disks. */
class LakeCacheRoomTest {
  private static final String POOL_FILE =
      """
      metastore = "local"
      classes.thin = { count = 2, cores = 2, disk = "200m" }
      """;

  @Test
  void fillsThatRunAtOnceCountEachOther() {
    try (var pool = new TestPool("lake-cache-room")) {
      pool.up("--pool", pool.folder().write("pool.toml", POOL_FILE));
      var tables = new StringBuilder();
      Path[] readers = new Path[4];
      for (int i = 0; i < readers.length; i++) { // Each table's copies take 19% of the disks.
        tables.append(
            "CREATE TABLE t%d USING parquet AS SELECT xxhash64(id, %<d) AS code FROM range(5000000);"
                .formatted(i));
        readers[i] = pool.job("read" + i, "SELECT max(code) FROM t" + i);
      }
      pool.carpool("sql", "-e", tables.toString()).succeeds();
      long settledAtMillis = System.currentTimeMillis() + 2100;
      Meanwhile.await("the files to age", () -> System.currentTimeMillis() > settledAtMillis);

      pool.carpool("run", "--cache", "default.*", readers).succeeds();

      long cachedBytes = 0;
      for (JsonNode table : pool.carpool("tables", "--json").json().findParents("copies")) {
        cachedBytes += table.get("bytes").asLong() * table.get("copies").asLong();
      }
      assertThat(cachedBytes).isBetween(1L, 200L << 20);
    }
  }
}
