package carpool.spark.projection

import java.nio.file.Path

import org.assertj.core.api.Assertions.{assertThat, withinPercentage}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class FullSizeNightTest {

  @Test
  def thinSamplesShowWhatASmallNightHides(@TempDir scratch: Path): Unit = {
    val night = NightSpec(
      Path.of("../benchmarks/night"),
      Seq("25_enriched_scans"),
      rows = 1000000000000L,
      chunks = 50000000,
      nodeCores = Seq.fill(40)(8),
      memoryBytesPerCore = 1L << 40,
      modelRows = 200000
    )

    val sizes = FullSizeNight.measure(night, scratch)

    val job = sizes.jobs.head
    assertThat(job.last.rows.toDouble).isCloseTo(1e12, withinPercentage(3.0))
    // The customers are too many to broadcast, so the joined rows are shuffled again, by customer.
    val again = job.shuffles.filter(_.tables.isEmpty)
    assertThat(again.map(_.description).mkString).endsWith("customer_id)")
    assertThat(again.head.bytes / again.head.rows).isBetween(15L, 35L)
    // Shipments are even, and one customer has a tenth of them.
    assertThat(again.head.longestTaskShare).isCloseTo(1.0 / 1920, withinPercentage(1.0))
    assertThat(job.last.longestTaskShare).isCloseTo(0.1, withinPercentage(10.0))
  }
}
