package carpool.spark.kept

import java.nio.file.Files

import scala.util.Random

import carpool.metadata.jobs.{Job, Preparation}
import carpool.node.TwoNodes
import carpool.spark.driver.LocalTaskLauncher
import carpool.spark.scratch.Damage
import org.junit.jupiter.api.Assertions.assertTrue
import org.junit.jupiter.api.Test

/**
 * A seed draws each night's jobs, its changes to the tables and its faults. It does not fix the order
 * of the threads. `-Dnights.seed=7 -Dnights.count=50` tries others.
 */
class RandomNightsTest extends NightAfterNight {
  private val random = new Random(java.lang.Long.getLong("nights.seed", 1L).longValue)

  @Test def everyNightIsRightWhateverCameBefore(): Unit = {
    val log = new Log("scans", days = 5)
    var (firstDay, least) = (1, 0)
    loadHubs("'a'")
    val changes = inTurn(
      () => log.restate(firstDay + 1),
      () => { log.dropDay(firstDay); firstDay += 1 },
      () => loadHubs(s"'h${random.nextInt(99)}'"),
      () => least += 1
    )
    def jobs = Seq(
      "gaps" -> s"SELECT ts - lag(ts) OVER (PARTITION BY parcel ORDER BY ts) + $least AS gap FROM scans",
      "notes" -> "SELECT lag(note) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM scans WHERE hub < 5",
      "recent" -> s"SELECT hub, count(*) AS n FROM scans WHERE day > $firstDay GROUP BY hub",
      "named" -> "SELECT ts, rank() OVER (PARTITION BY name ORDER BY ts) AS n FROM scans JOIN hubs USING (hub)"
    )
    var tonight = jobs
    def asJobs = tonight.map { case (name, sql) => new Job(name, Job.SQL, sql) }
    val faults = inTurn(
      () => random.shuffle(runFiles().sorted).take(4).foreach(Damage.All(random.nextInt(2)).strike),
      () => runFiles(node = Some(random.nextInt(2))).foreach(Files.delete),
      () => loseTheDriverOf(asJobs, at = "to files"),
      () => loseTheDriverOf(asJobs.map(Preparation.of), at = "(scans to hash")
    )
    val reused = for (night <- 0 to Integer.getInteger("nights.count", 8)) yield {
      if (night > 0) {
        log.addDay()
        changes.next()()
        tonight = random.shuffle(jobs).drop(random.nextInt(2))
        faults.next()()
      }
      local.withDriver() { driver =>
        driver.serve()
        run(driver, tonight).values.map(tableMaps(_)._2).sum
      }
    }
    assertTrue(2 * reused.count(_ > 0) > reused.size, s"too few nights reused runs: $reused")
  }

  /** Each comes once in every round, in a random order. */
  private def inTurn(steps: (() => Unit)*): Iterator[() => Unit] =
    Iterator.continually(random.shuffle(steps)).flatten

  /** The next driver finds these jobs begun, up to the tasks whose titles have `at`. */
  private def loseTheDriverOf(jobs: Seq[Job], at: String): Unit = {
    val tasks = new LocalTaskLauncher(_.contains(at))
    local.withDriver(tasks) { driver =>
      driver.serve()
      local.submitJobs(again = false, jobs)
      TwoNodes.await(() => tasks.titles.exists(_.contains(at)) && tasks.isIdle)
    }
  }
}
