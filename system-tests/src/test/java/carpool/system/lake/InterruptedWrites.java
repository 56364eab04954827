package carpool.system.lake;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.FileTree;
import carpool.system.harness.Outcome;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;

/** Stops a statement after its files are in place, and before their partitions are. */
abstract class InterruptedWrites {
  static final String SCRIPT =
      """
      SET hive.exec.dynamic.partition.mode=nonstrict;
      CREATE TABLE IF NOT EXISTS %1$s (id BIGINT, Depot STRING) %2$s PARTITIONED BY (Depot);
      %3$s;
      SELECT count(*), max(Depot) FROM %1$s;
      """;

  final TestPool pool = new TestPool(getClass().getSimpleName().toLowerCase(Locale.ROOT));
  final FileTree holds = pool.folder().resolve("metastore");
  ThriftMetastore metastore;

  @BeforeAll
  void start() throws Exception {
    metastore = new ThriftMetastore(holds, pool.folder().resolve("warehouse").root().toString());
    pool.carpool("up", "--nodes", "0,3,0").succeeds();
  }

  @AfterAll
  void stop() {
    metastore.close();
    pool.close();
  }

  Path interrupted(String table, String format, String insert) {
    Path script = pool.job(table, SCRIPT.formatted(table, format, insert));
    interrupt(script);
    return script;
  }

  void interrupt(Path script) {
    holds.write("refuse partitions", "");
    Outcome outcome = run(script);
    holds.resolve("refuse partitions").delete();
    assertThat(outcome.status()).isOne();
    assertThat(outcome.err()).contains("no partition is added now");
  }

  Outcome run(Path script, Object... options) {
    return runAs(script.getFileName().toString(), script, options);
  }

  Outcome runAs(String id, Path script, Object... options) {
    return pool.carpool("run", "--run-id", id, metastore.options(), options, script);
  }
}
