package carpool.spark.night

import java.nio.file.Path

import scala.concurrent.{Await, Future, Promise}
import scala.concurrent.duration._
import scala.util.{Failure, Success, Try}

import carpool.metadata.jobs.{Decisions, JobAssignment, JobRecord, Output}
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.metrics.StageReport
import carpool.shuffle.health.{Setback, StageFailure}
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.spark.driver.InProcessPool
import carpool.spark.stage.Run
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.io.TempDir

/** What the journal says after each way in which a run can end. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SubmissionTest {
  private val written =
    new Output("fingerprint", java.util.List.of(), "{}", java.util.Map.of(), null)
  private var local: InProcessPool = _

  @BeforeAll def start(@TempDir dir: Path): Unit = local = new InProcessPool(dir)

  @AfterAll def stop(): Unit = local.close()

  @Test def dataIsDeletedOnlyOnceTheOutputIsCommitted(): Unit = {
    val run = follow("committed", Success(written))
    assertEquals(State.COMPLETE, run.recordAtDeletion.state)
    assertEquals("fingerprint", run.recordAtDeletion.output.fingerprint)
    assertFalse(run.keptData)
  }

  @Test def aFailedJobHasItsErrorAndKeepsItsData(): Unit = {
    val run = follow("failed", Failure(new StageFailure(FailureKind.FINAL, "it divides by zero")))
    assertEquals(State.FAILED, run.recordAtDeletion.state)
    assertEquals("it divides by zero", run.recordAtDeletion.error)
    assertTrue(run.keptData)
  }

  @Test def aJobWhoseLostRowsCameOutDifferentlyStartsAgainWithOtherStages(): Unit = {
    val run = follow("random", Failure(new StageFailure(FailureKind.IRREPRODUCIBLE, "other rows")))
    assertEquals(State.QUEUED, run.recordAtDeletion.state)
    assertNotEquals(run.decisions.salt, run.recordAtDeletion.decisions.salt)
    assertFalse(run.keptData)
  }

  @Test def aJobThatWasCancelledMeanwhileIsNotCommitted(): Unit = {
    val run = follow(
      "cancelled",
      Success(written),
      local.pool.journal.cancel(java.util.List.of("cancelled"))
    )
    assertEquals(State.CANCELLED, run.recordAtDeletion.state)
    assertNull(run.recordAtDeletion.output)
  }

  /** @param meanwhile happens after the driver has read the job's record */
  private def follow(job: String, outcome: Try[Output], meanwhile: => Any = ()): ScriptedRun =
    local.withDriver() { driver =>
      val night = local.submit(job -> "SELECT 1")
      local.pool.journal.post(
        java.util.Map.of(local.record(job), new JobAssignment(0, 1, 0, java.util.List.of()))
      )
      val submission = new Submission(driver, new JobPlanner(driver), local.record(job), night)
      val run = new ScriptedRun(job, outcome)
      meanwhile
      val journalled = driver.ask(submission.follow(run))
      driver.ask(submission.start())
      Await.result(journalled, 2.minutes)
      run
    }

  /** Ends with `outcome` as soon as it is started. */
  private final class ScriptedRun(job: String, outcome: Try[Output]) extends Run {
    private val result = Promise[Output]()

    var keptData = false
    var recordAtDeletion: JobRecord = _

    override val decisions = new Decisions(2, "first", java.util.Map.of())
    override def output: Future[Output] = result.future
    override def start(): Unit = result.complete(outcome)
    override def progress: String = ""
    override def cancel(): Unit = ()
    override def takePrinted(): Seq[String] = Nil
    override def isRepeatable: Boolean = true
    override def evictionNotes: Seq[String] = Nil
    override def takeSetbacks(): Seq[Setback] = Nil
    override def partsAdopted: Int = 0
    override def deleteData(): Unit = recordAtDeletion = local.record(job)

    override def close(keepData: Boolean): Seq[StageReport] = {
      keptData = keepData
      Nil
    }
  }
}
