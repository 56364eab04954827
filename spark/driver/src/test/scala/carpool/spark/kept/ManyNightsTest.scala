package carpool.spark.kept

import java.io.RandomAccessFile
import java.nio.file.Files

import scala.util.{Try, Using}

import carpool.metadata.jobs.JobRecord
import carpool.node.TwoNodes
import carpool.spark.driver.InProcessDriver
import carpool.spark.scratch.Damage
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

/** Nineteen nights in a row, with every kind of change to the tables, the jobs and the nodes. */
class ManyNightsTest extends NightAfterNight {
  private var log: Log = _
  private var (since, least, zone) = (1, 0, "UTC")

  private def jobs = Seq(
    "gaps" -> s"SELECT parcel, ts - lag(ts) OVER (PARTITION BY parcel ORDER BY ts) + $least AS gap FROM scans",
    "latest" -> "SELECT parcel, note FROM (SELECT *, row_number() OVER (PARTITION BY parcel ORDER BY ts DESC) AS n FROM scans) WHERE n = 1",
    "recent" -> s"SELECT hub, count(*) AS n, max(note) AS last FROM scans WHERE day >= $since GROUP BY hub",
    "named" -> "SELECT name, ts, rank() OVER (PARTITION BY name ORDER BY ts) AS n FROM scans JOIN hubs USING (hub)",
    "spread" -> s"SET TIME ZONE '$zone'; SELECT /*+ REPARTITION(note) */ note, ts FROM scans WHERE ts % 7 > $least"
  )

  @Test def theyAreRightAndShuffleOnlyWhatIsNew(): Unit = {
    local.withDriver() { implicit driver =>
      driver.serve()
      changeTablesAndJobs()
      loseRuns()
    }
    local.nodes.addNode()
    local.withDriver() { implicit driver =>
      driver.serve()
      night()
      assertTrue(runFiles(node = Some(2)).nonEmpty, "the new node keeps no runs")
      fillADisk()
      levelOff()
      assertEquals(Set(0L), run(driver, jobs, again = true).values.map(tableMaps(_)._2).toSet)
    }
  }

  private def changeTablesAndJobs()(implicit driver: InProcessDriver): Unit = {
    log = new Log("scans", days = 8)
    loadHubs("'a'")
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
  }

  private def loseRuns()(implicit driver: InProcessDriver): Unit = {
    runFiles().zipWithIndex.foreach { case (file, index) =>
      if (index % 23 == 0) Damage.All(index % 2).strike(file)
    }
    assertTrue(night().values.exists(remakes(_) > 0), "no damage was found")
    runFiles(node = Some(1)).foreach(Files.delete)
    assertTrue(night().values.exists(remakes(_) > 0), "no loss was found")
    local.nodes.replaceNode(1)
    assertEquals(Nil, runFiles(node = Some(1)))
    assertTrue(night().values.exists(remakes(_) > 0), "the replaced node's runs were not missed")
  }

  /** The node is full for a whole night. */
  private def fillADisk()(implicit driver: InProcessDriver): Unit = {
    val node = local.pool.spec.node(1)
    val spill = Files.createDirectories(node.scratch.resolve("executor")).resolve("spill")
    Using.resource(new RandomAccessFile(spill.toFile, "rw"))(_.setLength(node.diskBytes))
    TwoNodes.await(() => driver.store.stats(node.id).join().freeBytes == 0)
    // It evicts the last night's runs once the driver's next sweep has said that they are unused.
    TwoNodes.await(() => Try(runFiles(Some(node.id))).toOption.contains(Nil))
    night()
    assertEquals(Nil, runFiles(Some(node.id)))
    Files.delete(spill)
    night()
  }

  private def levelOff()(implicit driver: InProcessDriver): Unit = {
    val bytes = for (day <- 2 to 6) yield {
      log.dropDay(day)
      val done = night()
      isIncremental(done)
      assertEquals(Set(0), done.values.map(remakes).toSet)
      runFiles().map(Files.size).sum
    }
    assertTrue(bytes.last < 1.15 * bytes.head, s"the disks' use does not level off: $bytes")
  }

  private def night()(implicit driver: InProcessDriver) = {
    log.addDay()
    since += 1
    run(driver, jobs)
  }

  private def isIncremental(done: Map[String, JobRecord], but: String*): Unit =
    for ((name, record) <- done if !Set("gaps", "latest")(name) || but.isEmpty) {
      val (run, reused) = tableMaps(record)
      if (but.contains(name)) assertEquals(0L, reused, name)
      else assertTrue(reused > 1.5 * run, s"$name mapped $run chunks, and reused $reused")
    }
}
