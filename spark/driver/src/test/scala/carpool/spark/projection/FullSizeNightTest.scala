package carpool.spark.projection

import java.nio.file.Path

import org.assertj.core.api.Assertions.{assertThat, withinPercentage}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class FullSizeNightTest {

  @Test
  def noStageOfTheFullSizeNightHasALongTask(@TempDir scratch: Path): Unit = {
    val folder = Path.of("../../benchmarks/night")
    val night = NightSpec(
      folder,
      NightSpec.jobsIn(folder),
      rows = 1000000000000L,
      chunks = 50000000,
      nodeCores = Seq.fill(40)(8),
      memoryBytesPerCore = 1L << 40,
      modelRows = 200000
    )

    val sizes = FullSizeNight.measure(night, scratch)

    val job = sizes.jobs.find(_.name == "25_enriched_scans").get
    assertThat(job.last.rows.toDouble).isCloseTo(1e12, withinPercentage(3.0))
    // The customers are too many to broadcast, so they are joined to the shipments first.
    val ofTheLog = job.shuffles.filter(_.rows > 5e11)
    assertThat(ofTheLog.map(_.description).mkString)
      .isEqualTo("scan_events to stripes(shipment_id)")
    assertThat(ofTheLog.head.bytes / ofTheLog.head.rows).isBetween(15L, 35L)
    // One customer has a tenth of the scans, and so has one hub. Each stage has 1,920 partitions.
    val longTasks = for {
      job <- sizes.jobs
      stage <- job.shuffles :+ job.last
      if stage.cpuSeconds * stage.longestTaskShare > 600 && stage.longestTaskShare > 3.0 / 1920
    } yield s"${job.name}: $stage"
    assertThat(sizes.jobs.size).isEqualTo(40)
    assertThat(longTasks.mkString("\n")).isEmpty()
  }
}
