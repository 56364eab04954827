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
    val workload = new ChangingWorkload(random)
    import workload.{inTurn, tonight}
    def asJobs = tonight.map { case (name, sql) => new Job(name, Job.SQL, sql) }
    val faults = inTurn[() => Unit](
      () => random.shuffle(runFiles().sorted).take(4).foreach(Damage.All(random.nextInt(2)).strike),
      () => runFiles(node = Some(random.nextInt(2))).foreach(Files.delete),
      () => loseTheDriverOf(asJobs, at = "to files"),
      () => loseTheDriverOf(asJobs.map(Preparation.of), at = "(scans to hash")
    )
    val reused = for (night <- 0 to Integer.getInteger("nights.count", 8)) yield {
      if (night > 0) {
        workload.nextDay()
        faults.next()()
      }
      local.withDriver() { driver =>
        driver.serve()
        run(driver, tonight).values.map(tableMaps(_)._2).sum
      }
    }
    assertTrue(2 * reused.count(_ > 0) > reused.size, s"too few nights reused runs: $reused")
  }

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
