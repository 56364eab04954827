package carpool.spark.night

import java.nio.file.Path
import java.sql.DriverManager

import scala.util.Using

import carpool.metadata.jobs.JobRecord
import carpool.node.TwoNodes
import carpool.planner.Limits
import carpool.spark.driver.{InProcessPool, LocalTaskLauncher}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.io.TempDir

class JobAdmissionTest {
  @Test def aLargerDriverRunsMoreJobs(): Unit = {
    val none = Map.empty[String, Double]
    assertTrue(new MemoryAdmission(1L << 30, 0).fitsTheDriver(none, Seq.fill(11)(none)))
    assertFalse(new MemoryAdmission(1L << 30, 0).fitsTheDriver(none, Seq.fill(12)(none)))
    assertTrue(new MemoryAdmission(4L << 30, 0).fitsTheDriver(none, Seq.fill(40)(none)))
  }

  @Test def jobsOnLargeTablesWaitForTheDriversHeap(): Unit = {
    val admission = new MemoryAdmission(4L << 30, 0)
    val jobs = (1 to 8).map(stage => Map(stage -> 180000.0))
    assertTrue(admission.fitsTheDriver(jobs(6), jobs.take(6)))
    assertFalse(admission.fitsTheDriver(jobs(7), jobs.take(7)))
    assertTrue(admission.fitsTheDriver(jobs(0), jobs.take(7)))
  }

  @Test def onlyANewShuffleWaitsForTheDaemonsHeaps(): Unit = {
    val admission = new MemoryAdmission(1L << 30, daemonHeapBytes = 400)
    val (scans, pings, huge) = (Map("scans" -> 70.0), Map("pings" -> 40.0), Map("huge" -> 900.0))
    assertFalse(admission.fitsTheDaemons(pings, Seq(scans)))
    assertTrue(admission.fitsTheDaemons(Map("hubs" -> 30.0), Seq(scans, scans)))
    assertTrue(admission.fitsTheDaemons(huge, Seq(huge)))
    assertTrue(admission.fitsTheDaemons(huge, Nil))
  }

  @Test def aShuffleThatCannotFitIsRefusedBeforeItMapsAndASmallOneRuns(@TempDir root: Path): Unit =
    Using.resource(new InProcessPool(root, diskBytes = 12L << 20)) { local =>
      local.load("large", randomIds(root, 1000000), "--chunk-bytes", "200000")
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
      isRefusedWhileOthersHoldEveryPlace(local)
      local.load("small", randomIds(root, 50000), "--chunk-bytes", "200000")
      isNotRefusedForItsTinyChunks(local, root.resolve("depots"))
      isRefusedThoughItsTableIsSmall(local)
    }

  private def isNotRefusedForItsTinyChunks(local: InProcessPool, folder: Path): Unit = {
    val rows =
      "SELECT (hash(i) >> 1)::BIGINT id, if(i < 60, 101 + i, 100) depot FROM range(80000) t(i)"
    Using.resource(DriverManager.getConnection("jdbc:duckdb:")) {
      _.createStatement.execute(s"COPY ($rows) TO '$folder' (FORMAT parquet, PARTITION_BY depot)")
    }
    local.load("depots", folder)
    local.withDriver() { driver =>
      driver.serve()
      val days = "depots LATERAL VIEW explode(sequence(1, 1000)) AS day"
      local.submit("days" -> s"SELECT day, max(xxhash64(id, day)) AS top FROM $days GROUP BY day")
      val ended = local.awaitEnd("days")
      assertEquals(JobRecord.State.COMPLETE, ended.state, ended.error)
    }
  }

  private def randomIds(root: Path, count: Int): Path = {
    val file = root.resolve(s"$count.parquet")
    val rows = s"SELECT (hash(range) >> 1)::BIGINT AS id FROM range($count)"
    Using.resource(DriverManager.getConnection("jdbc:duckdb:")) {
      _.createStatement.execute(s"COPY ($rows) TO '$file'")
    }
    file
  }

  private def isRefusedThoughItsTableIsSmall(local: InProcessPool): Unit =
    local.withDriver() { driver =>
      driver.serve()
      val hashes = "transform(sequence(1, 100), n -> xxhash64(id, n))"
      for ((job, column) <- Seq("longer" -> s"explode($hashes)", "wider" -> hashes)) {
        local.submit(job -> s"SELECT /*+ REPARTITION(id) */ id, $column AS hashes FROM small")
        val error = local.awaitEnd(job).error
        assertTrue(s"$error".contains("would shuffle at least"), error)
      }
      assertEquals(0L, local.record("longer").figures.mapsRun)
    }

  /** Tasks find their nodes through a static field, so it shares the other test's pool. */
  private def isRefusedWhileOthersHoldEveryPlace(local: InProcessPool): Unit =
    local.withDriver(new LocalTaskLauncher(_.contains("job=endless"))) { driver =>
      driver.serve()
      val endless = (1 to Limits.jobsAtOnce(Runtime.getRuntime.maxMemory)).map("endless" + _)
      local.submit(endless.map(_ -> "SELECT id FROM t"): _*)
      TwoNodes.await(() => endless.forall(local.record(_).state == JobRecord.State.RUNNING))
      local.submit(
        "fitting" -> "SELECT /*+ REPARTITION(id) */ id FROM large WHERE id % 100 < 3",
        "spread" -> "SELECT /*+ REPARTITION(id) */ id FROM large",
        "sorted" -> "SELECT id FROM large ORDER BY id"
      )
      for (job <- Seq("spread", "sorted"); error = local.awaitEnd(job).error)
        assertTrue(s"$error".contains("but the tables leave only 9 MB"), error)
      assertEquals(JobRecord.State.QUEUED, local.record("fitting").state)
    }
}
