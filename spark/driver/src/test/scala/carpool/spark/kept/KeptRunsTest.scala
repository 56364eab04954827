package carpool.spark.kept

import java.nio.file.Files
import java.util.concurrent.ConcurrentHashMap

import scala.jdk.CollectionConverters._

import carpool.node.TwoNodes
import carpool.planner.Limits
import carpool.spark.driver.LocalTaskLauncher
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class KeptRunsTest extends NightAfterNight {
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
    // A job that comes by itself keeps its runs only if others read the table too.
    local.withDriver() { driver =>
      driver.serve()
      run(driver, Seq("counting" -> "SELECT count(*) AS n FROM wide"))
    }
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
