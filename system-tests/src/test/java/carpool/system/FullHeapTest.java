package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.TestPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** A task that cannot fit in any executor fails soon, and says which key is too large. */
class FullHeapTest {
  private final TestPool pool = new TestPool("full-heap");

  @BeforeAll
  void start() {
    pool.up("--nodes", "2,0,0");
  }

  @AfterAll
  void stop() {
    pool.close();
  }

  @Test
  void aGroupThatFitsNoHeapIsNamed() throws IOException {
    // The rows are small until after the shuffle. Depot 7 then needs 2 GB.
    String query =
        """
        SELECT depot, size(collect_list(repeat(note, 10000))) AS notes FROM (
          SELECT /*+ REPARTITION(2, depot) */ * FROM (
            SELECT if(id < 40000, 7, id % 5) AS depot, string(10000 + id) AS note FROM range(40100)))
        GROUP BY depot""";

    pool.carpool("run", pool.job("lists", query))
        .failsSaying("ran out of memory even on", "is depot = 7. It has 40000 of its");

    pool.carpool("run", pool.job("after", "SELECT count(*) AS n FROM range(10)")).succeeds();
    assertThat(Files.readString(logOf("small1")) + Files.readString(logOf("small2")))
        .containsAnyOf("OutOfMemoryError", "only collects garbage");
  }

  private Path logOf(String node) {
    return pool.folder().root().resolve("pool/nodes/" + node + "/logs/executor.log");
  }
}
