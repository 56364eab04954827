package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import carpool.system.lake.Iceberg;
import carpool.system.lake.StockSpark;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class IcebergTest {
  private static final Path PROGRAM =
      Host.ROOT.resolve("system-tests/src/test/resources/programs/lake/iceberg_changes.py");

  @Test
  void thePoolsTablesAreSourcesOfRowLevelChangesUnderIcebergsDefaultCatalog() {
    try (var pool = new TestPool("iceberg-beside")) {
      pool.up("--nodes", "0,2,0");

      Outcome run =
          pool.carpool(
              "run",
              Iceberg.options("hadoop"),
              "--conf",
              "spark.sql.catalog.ice.warehouse=" + pool.folder().root().resolve("lake"),
              "--conf",
              "spark.sql.defaultCatalog=ice",
              PROGRAM.resolveSibling("iceberg_beside_the_pool.py"));

      assertThat(run.succeeds().out()).isEqualTo("[(0, 0), (1, 31), (7, 6)]\n".repeat(2));
    }
  }

  @Test
  void rowLevelChangesGiveStockSparksRowsAndRewriteTheSameFiles() {
    try (var pool = new TestPool("iceberg")) {
      Path folder = pool.folder().root();
      var stock = StockSpark.submit(Iceberg.options("hadoop"), PROGRAM, folder.resolve("stock"));
      pool.up("--nodes", "0,3,0");

      Outcome ours =
          pool.carpool("run", Iceberg.options("hadoop"), PROGRAM, "--", folder.resolve("ours"));

      assertThat(ours.succeeds().out())
          .isEqualTo(stock.join().succeeds().out())
          .contains("copy-on-write UPDATE rewrote 1 of 9 files")
          .contains("copy-on-write MERGE rewrote 2 of 9 files")
          .contains("merge-on-read MERGE rewrote 0 of 10 files")
          .contains("shuffled by partition values: True");

      Path losing = PROGRAM.resolveSibling("iceberg_lost_task.py");
      Outcome survived =
          pool.carpool("run", Iceberg.options("hadoop"), losing, "--", folder.resolve("losing"));
      assertThat(survived.succeeds().out().lines())
          .containsExactly("create lost a task: 4000 4000", "append lost a task: 8000 8000");
    }
  }
}
