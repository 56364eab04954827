package carpool.spark.night

import java.nio.file.Path

import scala.concurrent.Await
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.jobs.{Decisions, Job, Night}
import carpool.metadata.jobs.JobRecord.State
import carpool.node.TwoNodes
import carpool.planner.Prices
import carpool.shuffle.health.StageFailure
import carpool.spark.driver.{InProcessDriver, InProcessPool, LocalTaskLauncher}
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.stage.{StageOptions, StageRuns}
import carpool.spark.stage.job.JobRun
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** The real runner, stages and shuffle run SQL jobs, with no process but the test's own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NightRunnerTest {
  private var local: InProcessPool = _

  @BeforeAll def start(@TempDir dir: Path): Unit = local = new InProcessPool(dir)

  @AfterAll def stop(): Unit = local.close()

  @Test def aJobIsCommittedOnTwoNodesAndItsShuffleIsDeleted(): Unit = local.withDriver() { driver =>
    driver.serve()
    local.submit("sums" -> "SELECT k, sum(id) AS total FROM t GROUP BY k")

    val done = local.awaitEnd("sums")
    assertEquals(State.COMPLETE, done.state, done.error)
    assertEquals(Seq("0,1683", "1,1717", "2,1650"), local.rowsOf(done.output))
    assertEquals(Set(2), done.output.files.asScala.map(_.holders.size).toSet)
    val shuffle = done.stages.get(0).id
    TwoNodes.await(() => local.mapOutputsOf(shuffle) == 0)
    TwoNodes.await(() => !driver.stageJournal.stages().contains(Digest.parse(shuffle)))
  }

  @Test def jobsShareAShuffleAndOneThatCannotBePlannedFailsAlone(): Unit = local.withDriver() {
    driver =>
      driver.serve()
      def where(rank: String) = s"SELECT id FROM (SELECT id, $rank AS n FROM t) WHERE n IS NULL"
      local.submit(
        "firsts" -> where("lag(id) OVER (PARTITION BY k ORDER BY id)"),
        "lasts" -> where("lead(id) OVER (PARTITION BY k ORDER BY id)"),
        "typo" -> "SELECT idd FROM t"
      )

      val (firsts, lasts) = (local.awaitEnd("firsts"), local.awaitEnd("lasts"))
      assertEquals(Seq("1", "2", "3"), local.rowsOf(firsts.output))
      assertEquals(Seq("100", "98", "99"), local.rowsOf(lasts.output))
      assertEquals(firsts.stages.get(0).id, lasts.stages.get(0).id)
      assertEquals(chunks, firsts.figures.mapsRun + lasts.figures.mapsRun)
      assertThat(local.awaitEnd("typo").error).contains("idd")
  }

  @Test def aRetrySeesTheTimeAndTheRandomValuesOfItsFirstAttempt(): Unit = local.withDriver() {
    driver =>
      driver.serve()
      val job = new Job("stamped", Job.SQL, "SELECT unix_micros(now()) AS at, uuid() AS id")
      def valuesOf(id: String, runId: String) = {
        local.pool.journal.submit(
          new Night(
            id,
            Seq(job).asJava,
            1,
            true,
            false,
            System.currentTimeMillis,
            "",
            0,
            null,
            false,
            runId,
            null
          )
        )
        local.rowsOf(local.awaitEnd("stamped").output).flatMap(_.split(","))
      }
      val first = valuesOf("first", "monday")

      assertEquals(first, valuesOf("retry", "monday"))
      assertEquals(Nil, first.intersect(valuesOf("next", "tuesday")))
  }

  @Test def aFailedJobKeepsItsShuffleForTheCorrectedOne(): Unit = local.withDriver() { driver =>
    driver.serve()
    def dividedBy(offset: Int) = s"SELECT k, 66 div (count(id) - $offset) AS n FROM t GROUP BY k"
    local.submit("ratio" -> dividedBy(33))
    assertThat(local.awaitEnd("ratio").error).contains("DIVIDE_BY_ZERO")

    local.submit("ratio" -> dividedBy(32))
    val done = local.awaitEnd("ratio")
    assertEquals(Seq("0,66", "1,33", "2,66"), local.rowsOf(done.output))
    assertEquals((0L, chunks), (done.figures.mapsRun, done.figures.mapsReused))
  }

  @Test def aFailedJobFindsTheScanThatItSharedWhenItRunsAlone(): Unit = local.withDriver() {
    driver =>
      driver.serve()
      def inverse(offset: Int) =
        s"SELECT 6 div (rank() OVER (PARTITION BY k ORDER BY id) - $offset) AS n FROM t WHERE id < 7"
      def alone(offset: Int) = {
        local.submit("inverse" -> inverse(offset))
        local.awaitEnd("inverse")
      }
      val other = "SELECT lag(id) OVER (PARTITION BY k ORDER BY id) AS n FROM t"
      local.submit("inverse" -> inverse(1), "other" -> other)
      assertThat(local.awaitEnd("inverse").error).contains("DIVIDE_BY_ZERO")
      val shared = local.awaitEnd("other").stages.get(0).id

      assertThat(alone(2).error).contains("DIVIDE_BY_ZERO")
      val mended = alone(0)
      assertEquals(Seq("3", "3", "3", "6", "6", "6"), local.rowsOf(mended.output))
      assertEquals((0L, chunks), (mended.figures.mapsRun, mended.figures.mapsReused))
      assertEquals(shared, mended.stages.get(0).id)
      // That stage is gone now, and is not made again for one job.
      assertThat(alone(-1).stages.get(0).id).isNotEqualTo(shared)
  }

  @Test def aFailedJobFindsTheScanThatItSharedUnderEachLaterDriver(): Unit = {
    def underANewDriver(offset: Int, others: (String, String)*) = local.withDriver() { driver =>
      driver.serve()
      val ranks =
        s"SELECT 6 div (rank() OVER (PARTITION BY k ORDER BY id) - $offset) FROM t WHERE id < 6"
      local.submit(("mended" -> ranks) +: others: _*)
      others.foreach(other => local.awaitEnd(other._1))
      local.awaitEnd("mended")
    }
    val other =
      "companion" -> "SELECT lag(id) OVER (PARTITION BY k ORDER BY id) FROM t WHERE id > 9"
    val failed = underANewDriver(1, other)
    assertThat(failed.error).contains("DIVIDE_BY_ZERO")
    val failedAgain = underANewDriver(2)
    assertEquals((State.FAILED, 0L), (failedAgain.state, failedAgain.figures.mapsRun))

    val mended = underANewDriver(0)
    assertEquals(Seq("3", "3", "6", "6", "6"), local.rowsOf(mended.output))
    assertEquals((0L, chunks), (mended.figures.mapsRun, mended.figures.mapsReused))
    assertThat(underANewDriver(-1).stages.get(0).id).isNotEqualTo(failed.stages.get(0).id)
  }

  @Test def theNextDriverReusesTheMapsOfOneThatWasLost(): Unit = {
    // Only the first launch, which is that of the maps, starts its tasks.
    lazy val onlyMaps: LocalTaskLauncher = new LocalTaskLauncher(_ != onlyMaps.titles.head)
    local.withDriver(onlyMaps) { lost =>
      lost.serve()
      local.submit("highest" -> "SELECT k, max(id) AS highest FROM t GROUP BY k")
      TwoNodes.await(() => onlyMaps.titles.distinct.size == 2)
    }

    local.withDriver() { next =>
      next.serve()
      val done = local.awaitEnd("highest")
      assertEquals(Seq("0,99", "1,100", "2,98"), local.rowsOf(done.output))
      assertEquals((0L, chunks), (done.figures.mapsRun, done.figures.mapsReused))
    }
  }

  @Test def aJobRunKeepsItsShuffleUntilItIsToldToDeleteIt(): Unit = local.withDriver() { driver =>
    val run = jobRun(driver, "SELECT k, min(id) AS lowest FROM t GROUP BY k")
    assertEquals(("0 of 2 stages", 0.0), driver.ask((run.progress, run.workDone)))
    driver.ask(run.start())

    assertEquals(Seq("0,3", "1,1", "2,2"), local.rowsOf(Await.result(run.output, 2.minutes)))
    val shuffle = driver.ask(run.close(keepData = false)).head.id
    assertEquals(
      Some(chunks),
      driver.stageJournal.checksums(Digest.parse(shuffle)).map(_.size.toLong)
    )
    assertTrue(local.mapOutputsOf(shuffle) > 0)
    driver.ask(run.deleteData())
    TwoNodes.await(() => local.mapOutputsOf(shuffle) == 0)
  }

  @Test def aJobRunThatWasCancelledLaunchesNoTask(): Unit = {
    val tasks = new LocalTaskLauncher
    local.withDriver(tasks) { driver =>
      val run = jobRun(driver, "SELECT DISTINCT k FROM t")
      driver.ask(run.cancel())
      driver.ask(run.start())

      assertThrows(classOf[StageFailure], () => Await.result(run.output, 2.minutes))
      assertEquals(Nil, driver.ask(run.close(keepData = true)))
      assertEquals(Nil, tasks.titles)
    }
  }

  private def chunks: Long = local.pool.catalog.table("t").get.chunks.size.toLong

  private def jobRun(driver: InProcessDriver, sql: String): JobRun = {
    val plan = JobPlan(
      driver.session,
      new Job("j", Job.SQL, sql),
      local.pool.catalog.tables.asScala.toSeq,
      read => new Decisions(2, "", JobPlan.segmentsOf(read))
    )
    val stageOptions = StageOptions(0, 0, false, 1, new Prices(1e8, driver.cores), Seq("j"))
    driver.ask(new JobRun(driver, new StageRuns(driver), plan, plan.stages, _ => stageOptions))
  }
}
