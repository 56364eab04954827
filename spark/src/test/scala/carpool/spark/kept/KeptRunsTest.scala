package carpool.spark.kept

import java.nio.file.Files
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.JobRecord
import carpool.node.TwoNodes
import carpool.planner.Limits
import carpool.spark.driver.LocalTaskLauncher
import carpool.spark.scratch.Damage
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class KeptRunsTest extends NightAfterNight {
  @Test def fourteenNightsAreRightAndShuffleOnlyWhatIsNew(): Unit = local.withDriver() { driver =>
    driver.serve()
    val log = new Log("scans", days = 8)
    loadHubs("'a'")
    var (since, least, zone) = (1, 0, "UTC")
    def jobs = Seq(
      "gaps" -> s"SELECT parcel, ts - lag(ts) OVER (PARTITION BY parcel ORDER BY ts) + $least AS gap FROM scans",
      "latest" -> "SELECT parcel, note FROM (SELECT *, row_number() OVER (PARTITION BY parcel ORDER BY ts DESC) AS n FROM scans) WHERE n = 1",
      "recent" -> s"SELECT hub, count(*) AS n, max(note) AS last FROM scans WHERE day >= $since GROUP BY hub",
      "named" -> "SELECT name, ts, rank() OVER (PARTITION BY name ORDER BY ts) AS n FROM scans JOIN hubs USING (hub)",
      "spread" -> s"SET TIME ZONE '$zone'; SELECT /*+ REPARTITION(note) */ note, ts FROM scans WHERE ts % 7 > $least"
    )
    def isIncremental(done: Map[String, JobRecord], but: String*): Unit =
      for ((name, record) <- done if !Set("gaps", "latest")(name) || but.isEmpty) {
        val (run, reused) = tableMaps(record)
        if (but.contains(name)) assertEquals(0L, reused, name)
        else assertTrue(reused > 1.5 * run, s"$name mapped $run chunks, and reused $reused")
      }
    def night() = {
      log.addDay()
      since += 1
      run(driver, jobs)
    }

    assertEquals(Set(0L), run(driver, jobs).values.map(tableMaps(_)._2).toSet)
    isIncremental(night())
    log.restate(day = 5)
    isIncremental(night())
    log.dropDay(1)
    isIncremental(night())
    loadHubs("'b'")
    isIncremental(night(), but = "named")
    least = 1
    isIncremental(night(), but = "spread")
    zone = "Asia/Tokyo"
    isIncremental(night(), but = "spread")
    runFiles().zipWithIndex.foreach { case (file, index) =>
      if (index % 23 == 0) Damage.All(index % 2).strike(file)
    }
    assertTrue(night().values.exists(remakes(_) > 0), "no damage was found")
    runFiles(node = Some(1)).foreach(Files.delete)
    assertTrue(night().values.exists(remakes(_) > 0), "no loss was found")
    val bytes = for (day <- 2 to 6) yield {
      log.dropDay(day)
      val done = night()
      isIncremental(done)
      assertEquals(Set(0), done.values.map(remakes).toSet)
      runFiles().map(Files.size).sum
    }
    assertTrue(bytes.last < 1.15 * bytes.head, s"the disks' use does not level off: $bytes")
    assertEquals(Set(0L), run(driver, jobs, again = true).values.map(tableMaps(_)._2).toSet)
  }

  @Test def aSortReadsTheKeptRunsOfAWindowOnItsLeadingKey(): Unit = local.withDriver() { driver =>
    driver.serve()
    val log = new Log("archive", days = 4)
    val jobs = Seq(
      "ordered" -> "SELECT parcel, ts, note FROM archive ORDER BY parcel, ts",
      "beside" -> "SELECT lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM archive"
    ).map { case (name, query) => name -> s"SET spark.carpool.stripes.minRows = 0; $query" }
    def night() = {
      val done = run(driver, jobs)("ordered")
      assertTrue(done.output.files.size > done.decisions.partitions)
      done -> done.stages.asScala.find(_.description == "archive to stripes(parcel)").get
    }
    assertEquals(2, night()._2.sharedBy)
    val before = chunks("archive")
    val others = runFiles()
    log.addDay()
    assertEquals(before, night()._2.keptRuns.reusedChunks.toLong)
    Files.delete(runFiles().diff(others).head)
    log.addDay()
    assertEquals(1, remakes(night()._1))
  }

  @Test def theNextDriverChoosesTheSameStripesForAJobThatHadNotStarted(): Unit = {
    new Log("queued", days = 2)
    val window = "SELECT lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM queued"
    val tooMany = Limits.jobsAtOnce(Runtime.getRuntime.maxMemory) + 1
    val queries = "SELECT parcel, ts FROM queued ORDER BY parcel, ts" +: Seq.fill(tooMany)(window)
    val jobs = queries.zipWithIndex.map { case (query, at) =>
      s"queued$at" -> s"SET spark.carpool.stripes.minRows = 0; $query"
    }
    def decided = jobs.flatMap(job => Option(local.record(job._1).decisions))
    local.withDriver(new LocalTaskLauncher(_ => true)) { lost =>
      lost.serve()
      local.submit(jobs: _*)
      TwoNodes.await(() => decided.nonEmpty)
    }
    assertTrue(decided.size < jobs.size)
    local.withDriver() { next => next.serve(); jobs.foreach(job => local.awaitEnd(job._1)) }
    assertEquals(jobs.map(_ => "parcel"), decided.map(_.stripedKey.column))
    check(local.record("queued0"))
  }

  @Test def aRequestIsKeptThoughItsChunksChangePlaces(): Unit = local.withDriver() { driver =>
    driver.serve()
    val log = new Log("copies", days = 4)
    val ranked = "SELECT *, row_number() OVER (PARTITION BY parcel ORDER BY ts) AS n FROM copies"
    def night() = {
      val query = s"SET spark.carpool.replies.minRows = 0; SELECT * FROM ($ranked) WHERE n <= 9"
      val done = run(driver, Seq("first" -> query))("first")
      assertTrue(done.stages.asScala.exists(_.description.endsWith("as a reply")))
      done
    }
    def reused() =
      night().stages.asScala.flatMap(it => Option(it.keptRuns)).head.reusedChunks.toLong
    assertEquals(0L, reused())
    val (before, others) = (chunks("copies"), runFiles())
    log.addDay()
    assertEquals(before, reused())
    log.dropDay(1)
    assertTrue(2 * reused() > chunks("copies"))
    Files.delete(runFiles().diff(others).head)
    log.addDay()
    assertEquals(1, remakes(night()))
  }

  @Test def aJobOnAnUnchangedTableMapsNoChunk(): Unit = local.withDriver() { driver =>
    driver.serve()
    new Log("same", days = 3)
    def job(offset: Int) =
      Seq(
        "edited" -> s"SELECT lag(ts, $offset) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM same"
      )
    run(driver, job(1))
    val edited = run(driver, job(2))("edited")
    assertEquals(chunks("same"), edited.figures.mapsReused)
    assertEquals(chunks("same"), edited.stages.get(0).keptRuns.reusedChunks.toLong)
  }

  @Test def theNextDriverMapsNothingAgainThoughSomeRunsAreKeptAndOthersLost(): Unit = {
    val log = new Log("resumed", days = 4)
    val query = "SELECT lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM resumed"
    val jobs = Seq("resumed" -> query, "stuck" -> query.replace("lag", "lead"))
    local.withDriver() { driver => driver.serve(); run(driver, jobs) }
    log.addDay()
    val before = runFiles()
    local.withDriver(new LocalTaskLauncher(_.startsWith("job=stuck "))) { lost =>
      lost.serve()
      local.submit(jobs: _*)
      local.awaitEnd("resumed")
    }
    Files.delete(runFiles().diff(before).head)
    local.withDriver() { next =>
      next.serve()
      check(local.awaitEnd("stuck"))
      assertEquals(0L, local.record("stuck").figures.mapsRun)
    }
  }

  @Test def aLateReaderThatNeedsTheOrderOfTheChunksGetsIt(): Unit = {
    val log = new Log("late", days = 3)
    val rows = "(SELECT /*+ REPARTITION(parcel) */ parcel, ts FROM late)"
    val sorted =
      "sorted" -> s"SELECT parcel, lag(ts) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM $rows"
    local.withDriver() { driver => driver.serve(); run(driver, Seq(sorted)) }
    log.addDay()
    val tasks = new LocalTaskLauncher(title =>
      title.startsWith("job=sorted ") && title.contains("to files")
    )
    local.withDriver(tasks) { driver =>
      driver.serve()
      local.submit(sorted)
      TwoNodes.await(() => tasks.titles.exists(_.contains("to files")))
      local.submit("unsorted" -> s"SELECT * FROM $rows")
      val done = local.awaitEnd("unsorted")
      check(done)
      assertEquals((2, 1), (done.stages.get(0).sharedBy, remakes(done)))
    }
    local.withDriver() { driver => driver.serve(); check(local.awaitEnd("sorted")) }
  }

  /** The table has enough rows for shares of several partitions, and the node divides them whole. */
  @Test def shufflingOnePartitionAgainKeepsNoEmptyRunsForTheOthersOfItsShare(): Unit = {
    val file = root.resolve("wide.parquet")
    val columns = "(hash(range) >> 1)::BIGINT AS id, (hash(-range) % 50000)::INT AS parcel"
    sql(s"CREATE TABLE wide AS SELECT $columns FROM range(1100000)")
    sql(s"COPY wide TO '$file'")
    local.load("wide", file, "--chunk-bytes", "64000")
    def job(least: Int) = Seq(
      "wide" -> s"""SET spark.sql.shuffle.partitions = 32; SET spark.carpool.hotKeys.minRows = 99999999;
        SELECT count(*) AS n, max(x) AS most
        FROM (SELECT lag(id) OVER (PARTITION BY parcel ORDER BY id) AS x FROM wide) WHERE x > $least"""
    )
    val before = runFiles()
    def own = runFiles().diff(before)
    val seen = ConcurrentHashMap.newKeySet[String]
    // The other runs are lost just after the shuffle of the first one's partition has been planned.
    val tasks = new LocalTaskLauncher({ title =>
      if (title.contains("(wide to hash") && seen.add(title) && seen.size == 3)
        own.foreach(Files.delete)
      false
    })
    System.setProperty("carpool.share.bytes", "1")
    try
      local.withDriver(tasks) { driver =>
        driver.serve()
        run(driver, job(1))
        Files.delete(own.head)
        assertTrue(remakes(run(driver, job(2))("wide")) > 1)
      }
    finally System.clearProperty("carpool.share.bytes")
  }
}
