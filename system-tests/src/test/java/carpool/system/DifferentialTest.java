package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Host;
import carpool.system.harness.Outcome;
import carpool.system.harness.Python;
import carpool.system.harness.TestPool;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * Seeded random sequences of loads, DDL, DML, views, caching, queries and settings, on a pool and
 * on stock Spark. Each step must give the same rows, or be refused and change nothing, and at least
 * 80% must be accepted. A failure prints the steps of the sequence, and the command that repeats
 * it.
 *
 * <p>The properties {@code differential.seed}, {@code differential.steps} and {@code
 * differential.first} (the number of the first sequence) choose another run.
 */
class DifferentialTest {
  private static final Path RUN =
      Path.of("src/test/resources/differential/run.py").toAbsolutePath();

  @Test
  void everyStepAgreesWithStockSparkOrIsRefusedAndChangesNothing() {
    Host.reportIfSmall("2 sequences run at once, not 4");
    try (var pool = new TestPool("differential")) {
      pool.up("--nodes", "0,3,0");
      Outcome run =
          Python.run(
              "-B",
              RUN,
              Host.ROOT.resolve("carpool"),
              pool.folder().root().resolve("pool"),
              "--seed=" + Integer.getInteger("differential.seed", 1),
              "--steps=" + Integer.getInteger("differential.steps", 320),
              "--first=" + Integer.getInteger("differential.first", 0),
              "--lanes=" + (Host.IS_BIG ? 4 : 2));
      System.out.print(run.out());
      assertThat(run.status()).as("%s%s", run.out(), run.err()).isZero();
    }
  }
}
