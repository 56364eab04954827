package carpool.system;

import static org.assertj.core.api.Assertions.assertThat;

import carpool.system.harness.Parcels;
import carpool.system.harness.Report;
import carpool.system.harness.TestPool;
import org.junit.jupiter.api.Test;

/** P6 on a network that sends each receiver its own copy of a frame. */
class NoMulticastTest {
  private static final String POOL_FILE =
      """
      multicast = false
      classes.small = { count = 5, cores = 1, memory = "2g", disk = "10g" }
      """;

  @Test
  void aForcedCodeStaysNearTheComputedLoad() {
    try (var pool = new TestPool("no-multicast")) {
      pool.up("--pool", pool.folder().write("unicast.toml", POOL_FILE));
      pool.load(Parcels.table(pool.oracle(), "parcels", 1_000_000, 0), 3);

      Report night = pool.run(3, pool.job("forced", Parcels.job("parcels")));

      pool.oracle().assertAnswers(pool.get("forced"), Parcels.job("parcels"));
      assertThat(night.figure("computed_shuffle_bytes")).isGreaterThan(1_000_000);
      assertThat(night.ratio("shuffle_bytes", "computed_shuffle_bytes")).isBetween(1.0, 1.5);
      assertThat(night.ratio("counted_shuffle_bytes", "counted_computed_shuffle_bytes"))
          .isBetween(1.0, 1.5);
      assertThat(night.ratio("shuffle_bytes", "counted_shuffle_bytes"))
          .as("a frame has up to three receivers")
          .isBetween(2.0, 3.0);
      assertThat(pool.carpool("report").succeeds().out()).contains("counted, not metered");
    }
  }
}
