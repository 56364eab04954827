package carpool.spark.kept

import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.common.UserError
import carpool.metadata.jobs.{Job, JobRecord, Preparation}
import carpool.node.TwoNodes
import carpool.spark.driver.InProcessDriver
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

  @Test def anEditedJobThatRunsAloneReadsTheRunsOfItsSharedScan(): Unit = local.withDriver() {
    driver =>
      driver.serve()
      new Log("shared", days = 3)
      def lag(of: String) =
        s"SELECT lag($of) OVER (PARTITION BY parcel ORDER BY ts) AS x FROM shared"
      def reusedBy(query: String) = reusedChunks(run(driver, Seq("times" -> query))("times"))
      run(driver, Seq("times" -> lag("ts"), "texts" -> s"${lag("note")} WHERE hub = 3"))

      assertEquals(chunks("shared"), reusedBy(lag("ts, 2")))
      assertEquals(chunks("shared"), reusedBy(s"${lag("note, 2")} WHERE hub = 3"))
      // The runs have the notes of only one hub.
      assertEquals(0L, reusedBy(lag("note")))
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
