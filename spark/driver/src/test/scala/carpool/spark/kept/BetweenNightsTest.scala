package carpool.spark.kept

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.index.Routing
import carpool.metadata.jobs.{Job, JobRecord, Preparation}
import carpool.node.TwoNodes
import carpool.spark.driver.{InProcessDriver, LocalTaskLauncher}
import carpool.spark.load.LoadCommands
import carpool.spark.runs.RunOnDisk
import carpool.spark.scratch.Damage
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.Test

/** What users do by day, and what that does to the kept runs. */
class BetweenNightsTest extends NightAfterNight {
  @Test def aNightThatWasPreparedMapsNoChunkOfTheLog(): Unit = local.withDriver() { driver =>
    driver.serve()
    val log = new Log("ready", days = 3)
    val jobs = Seq(
      "gaps" -> "SELECT lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM ready",
      "notes" -> "SELECT lag(note) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM ready",
      "counts" -> "SELECT hub, count(*) AS n FROM ready GROUP BY hub"
    )
    prepare(driver, jobs)
    val first = run(driver, jobs)
    val old = chunks("ready")
    assertEquals(Set(old), first.values.map(reusedChunks).toSet)

    log.addDay()
    assertEquals(Set(old), prepare(driver, jobs).map(reusedChunks).toSet)
    assertEquals(first("gaps").output, local.record("gaps").completeOutput)
    assertThrows(classOf[UserError], () => local.record("gaps@prepare").completeOutput)
    val second = run(driver, jobs).values
    assertEquals(Set(chunks("ready") -> 0), second.map(it => reusedChunks(it) -> remakes(it)).toSet)
  }

  @Test def jobsInASweepShareTheirReadsAndStillFindDamage(): Unit = local.withDriver() { driver =>
    driver.serve()
    val (_, others) = (new Log("swept", days = 3), runFiles())
    def night(first: Int) = {
      val jobs = (first until first + 4).map { rows =>
        s"lag$rows" -> s"SELECT lag(ts, $rows) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM swept"
      }
      run(driver, jobs).values
    }
    def bytesOf(jobs: Iterable[JobRecord]) = jobs.map(_.figures.runBytes).reduce(_ plus _)
    val apart = bytesOf(night(1))
    assertEquals(apart.taken, apart.fromFiles)
    System.setProperty("carpool.sweep.min.bytes", "0")
    try {
      runFiles().diff(others).foreach(Damage.Truncation.strike)
      assertTrue(night(5).map(remakes).sum > 0)
      val swept = bytesOf(night(9))
      assertTrue(swept.fromFiles < swept.taken, s"$swept")
    } finally System.clearProperty("carpool.sweep.min.bytes")
  }

  @Test def aNightOnAnOlderSnapshotLeavesTheRunsOfLaterChunks(): Unit = {
    val log = new Log("growing", days = 3)
    val routing = Routing.hash(local.pool.spec.nodes.asScala.map(_.cores).sum)
    local.pool.indexes.declare(
      "growing",
      Seq("parcel").asJava,
      routing,
      Seq("parcel", "ts").asJava,
      0
    )
    def lag(rows: Int) =
      s"SELECT lag(ts, $rows) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM growing"
    val needs = java.util.Map.of("gate", "gate")
    val late = new Job("late", Job.SQL, lag(1), java.util.Map.of(), java.util.List.of(), needs)
    local.withDriver(new LocalTaskLauncher(neverStarts = _.contains("gate"))) { driver =>
      driver.serve()
      local.submitJobs(again = false, Seq(new Job("gate", Job.SQL, "SELECT id FROM t"), late))
      log.addDay()
      prepare(driver, Seq("next" -> lag(2)))
    }
    local.withDriver() { driver =>
      driver.serve()
      assertEquals(9000, local.rowsOf(local.awaitEnd("late").output).size)
      assertEquals(chunks("growing"), reusedChunks(run(driver, Seq("next" -> lag(2)))("next")))
    }
  }

  @Test def aDroppedTablesRunsGoAndOthersStay(): Unit = local.withDriver() { driver =>
    driver.serve()
    def runOn(table: String) = {
      new Log(table, days = 2)
      val query = s"SELECT lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM $table"
      run(driver, Seq(table -> query))
      runFiles().toSet
    }
    val others = runOn("staying")
    assertTrue(runOn("dropped").size > others.size)
    local.pool.catalog.drop("dropped")
    TwoNodes.await(() => Try(runFiles().toSet).toOption.contains(others))
  }

  @Test def aDroppedDaysRunsGoAndOtherDaysStay(): Unit = local.withDriver() { driver =>
    driver.serve()
    val (source, others) = (root.resolve("forgotten"), runFiles())
    val columns = "range AS id, range % 70 AS parcel, if(range < 900, range // 100, 9) AS day"
    sql(s"CREATE TABLE forgotten AS SELECT $columns FROM range(9000)")
    sql(s"COPY forgotten TO '$source' (FORMAT parquet, PARTITION_BY (day))")
    local.load("forgotten", source)
    def job(value: String) = Seq(
      "forgetting" -> ("SET spark.sql.shuffle.partitions = 2; " +
        s"SELECT lag($value) OVER (PARTITION BY parcel ORDER BY id) AS x FROM forgotten WHERE day != 1")
    )
    def keptRows = Try(runFiles().diff(others).distinctBy(_.getFileName).map(RunOnDisk(_).rows).sum)
    run(driver, job("id"))
    assertEquals(8900L, keptRows.get)

    // The first slice has the days 0, 2, 3, 4 and 5.
    LoadCommands.drop(local.pool, "forgotten", "day=3")
    sql("DELETE FROM forgotten WHERE day = 3")
    TwoNodes.await(() => keptRows.toOption.exists(_ <= 8400L))
    assertEquals(8400L, keptRows.get)
    assertTrue(reusedChunks(run(driver, job("id, 2"))("forgetting")) > 0)
  }

  @Test def jobsForOtherFoldersOfTheSameChunksKeepTheirOwnRuns(): Unit = local.withDriver() {
    driver =>
      driver.serve()
      val source = root.resolve("regions")
      sql(
        "CREATE TABLE regions AS SELECT range AS id, range % 700 AS parcel, range // 250 AS day, range % 8 AS region FROM range(8000)"
      )
      sql(s"COPY regions TO '$source' (FORMAT parquet, PARTITION_BY (day, region))")
      local.load("regions", source, "--chunk-bytes", "100000")
      assertTrue(chunks("regions") <= 128, s"256 folders are in ${chunks("regions")} chunks")
      def reusedBy(parity: Int, least: Int, again: Boolean = false) = {
        val query =
          s"SELECT parcel, max(id) + $least AS x FROM regions WHERE region % 2 = $parity GROUP BY 1"
        reusedChunks(run(driver, Seq("half" -> query), again)("half"))
      }
      assertEquals((0L, 0L), (reusedBy(0, 1), reusedBy(1, 1)))

      assertEquals(chunks("regions"), reusedBy(0, 2))
      assertEquals(0L, reusedBy(0, 2, again = true))
      assertEquals(chunks("regions"), reusedBy(1, 2))
  }

  @Test def runsThatAreAllDamagedCostOnlyAFewShuffles(): Unit = local.withDriver() { driver =>
    driver.serve()
    val (log, others) = (new Log("damaged", days = 20), runFiles())
    val query = "SET spark.sql.shuffle.partitions = 10; " +
      "SELECT lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM damaged"
    run(driver, Seq("sound" -> query))
    runFiles().diff(others).foreach(Damage.Truncation.strike)
    log.addDay()

    val count = remakes(run(driver, Seq("sound" -> query))("sound"))
    assertTrue(1 <= count && count <= 4, s"$count shuffles in place of kept runs")
  }

  private def prepare(driver: InProcessDriver, jobs: Seq[(String, String)]): Seq[JobRecord] = {
    val all = jobs.map { case (name, sql) => Preparation.of(new Job(name, Job.SQL, sql)) }
    local.submitJobs(again = false, all)
    val done = all.map(job => local.awaitEnd(job.name))
    done.foreach(it => assertEquals(JobRecord.State.COMPLETE, it.state, it.error))
    TwoNodes.await(() => driver.stageJournal.stages().isEmpty)
    done
  }

  private def reusedChunks(done: JobRecord): Long =
    done.stages.asScala.flatMap(it => Option(it.keptRuns)).map(_.reusedChunks.toLong).sum
}
