package carpool.spark.projection

import java.nio.file.Path

import org.junit.jupiter.api.Assertions.assertTrue
import org.assertj.core.api.Assertions.{assertThat, withinPercentage}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class FullSizeNightTest {

  @Test
  def noJoinOrSharedShuffleOfTheFullSizeNightHasALongTask(@TempDir scratch: Path): Unit = {
    val night = NightSpec(
      Path.of("../benchmarks/night"),
      Seq(
        "25_enriched_scans",
        "10_duplicate_uploads",
        "31_lateness_and_payment",
        "36_upload_lag_percentiles"
      ),
      rows = 1000000000000L,
      chunks = 50000000,
      nodeCores = Seq.fill(40)(8),
      memoryBytesPerCore = 1L << 40,
      modelRows = 200000
    )

    val sizes = FullSizeNight.measure(night, scratch)

    val job = sizes.jobs.head
    assertThat(job.last.rows.toDouble).isCloseTo(1e12, withinPercentage(3.0))
    // The customers are too many to broadcast, so they are joined to the shipments first.
    val ofTheLog = job.shuffles.filter(_.rows > 5e11)
    assertThat(ofTheLog.map(_.description).mkString).isEqualTo("scan_events to hash(shipment_id)")
    assertThat(ofTheLog.head.bytes / ofTheLog.head.rows).isBetween(15L, 35L)
    // One customer has a tenth of the shipments. Job 36 offers job 10 a shuffle by the busiest hub.
    for (job <- sizes.jobs.init; stage <- job.shuffles :+ job.last if stage.tables.isEmpty) {
      val isShort = stage.cpuSeconds * stage.longestTaskShare <= 600
      assertTrue(isShort || stage.longestTaskShare <= 3.0 / 1920, s"${job.name}: $stage")
    }
  }
}
