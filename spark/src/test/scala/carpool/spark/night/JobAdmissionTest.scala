package carpool.spark.night

import java.nio.file.Path
import java.sql.DriverManager

import scala.util.Using

import carpool.metadata.jobs.JobRecord
import carpool.spark.driver.InProcessPool
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class JobAdmissionTest {
  @Test def aLargerDriverRunsMoreJobs(): Unit = {
    val none = Map.empty[String, Double]
    assertTrue(new MemoryAdmission(1L << 30, 0).admits(none, Seq.fill(11)(none)))
    assertFalse(new MemoryAdmission(1L << 30, 0).admits(none, Seq.fill(12)(none)))
    assertTrue(new MemoryAdmission(4L << 30, 0).admits(none, Seq.fill(40)(none)))
  }

  @Test def onlyANewShuffleWaitsForTheDaemonsHeaps(): Unit = {
    val admission = new MemoryAdmission(1L << 30, daemonHeapBytes = 400)
    val (scans, pings, huge) = (Map("scans" -> 70.0), Map("pings" -> 40.0), Map("huge" -> 900.0))
    assertFalse(admission.admits(pings, Seq(scans)))
    assertTrue(admission.admits(Map("hubs" -> 30.0), Seq(scans, scans)))
    assertTrue(admission.admits(huge, Seq(huge)))
    assertTrue(admission.admits(huge, Nil))
  }

  @Test def aShuffleThatCannotFitIsRefusedBeforeItMapsAndASmallOneRuns(@TempDir root: Path): Unit =
    Using.resource(new InProcessPool(root, diskBytes = 12L << 20)) { local =>
      val file = root.resolve("large.parquet")
      val rows = "SELECT (hash(range) >> 1)::BIGINT AS id FROM range(1000000)"
      Using.resource(DriverManager.getConnection("jdbc:duckdb:")) {
        _.createStatement.execute(s"COPY ($rows) TO '$file'")
      }
      local.load("large", file, "--chunk-bytes", "200000")
      local.withDriver() { driver =>
        driver.serve()
        val all = "SELECT /*+ REPARTITION(id) */ id FROM large"
        local.submit("all" -> all, "few" -> s"$all WHERE id % 100 < 2")
        val refused = local.awaitEnd("all")
        val sizes = ".*at least 8 MB, which takes 12 MB of disk, but the tables leave only 9 MB.*"
        assertTrue(s"${refused.error}".matches(sizes), refused.error)
        assertEquals(0L, refused.figures.mapsRun)
        assertEquals(JobRecord.State.COMPLETE, local.awaitEnd("few").state)
      }
    }
}
