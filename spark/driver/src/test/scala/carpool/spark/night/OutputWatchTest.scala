package carpool.spark.night

import java.nio.file.{Files, Path}

import scala.concurrent.Await
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.{Job, JobRecord, Night}
import carpool.metadata.jobs.JobRecord.State
import carpool.metadata.journal.Recomputation
import carpool.metadata.metrics.FaultCost
import carpool.node.TwoNodes
import carpool.spark.driver.{InProcessPool, LocalTaskLauncher}
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** No client waits for these nights. Each loses its first output while its second job is held up. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class OutputWatchTest {
  private var local: InProcessPool = _

  @BeforeAll def start(@TempDir dir: Path): Unit = local = new InProcessPool(dir)

  @AfterAll def stop(): Unit = local.close()

  @Test def aLostOutputIsMadeAgainOnceWhileItsNightRuns(): Unit = {
    val tasks = new LocalTaskLauncher(_.contains("job=held"))
    local.withDriver(tasks) { driver =>
      driver.serve(OutputWatch.Limits(betweenAudits = Duration.Zero))
      local.submit("sum" -> "SELECT sum(id) AS total FROM t", "held" -> "SELECT id FROM t")
      lose(local.awaitEnd("sum"))

      TwoNodes.await(() => local.record("sum").faults.asScala.exists(isLostOutput))

      val remade = local.record("sum")
      assertEquals(Seq("5050"), local.rowsOf(remade.output))
      assertTrue(remade.hasSucceeded)
      assertEquals(2, tasks.titles.count(it => it.contains("job=sum") && it.contains("to files")))
      assertEquals(State.RUNNING, local.record("held").state)
      local.pool.journal.cancel(Seq("held").asJava)
    }
  }

  @Test def aNightWithAnOutputThatCannotBeMadeAgainNeverSucceeds(): Unit = {
    loseWhileHeld("random" -> "SELECT uuid() AS id", "second" -> "SELECT id + 1 FROM t")

    // This driver does not lead, so only the last job's commit can notice.
    local.withDriver() { driver =>
      new NightRunner(driver).serve()
      assertEquals(State.COMPLETE, local.awaitEnd("second").state)
      assertFalse(local.record("random").hasSucceeded)
    }
    local.withDriver() { driver =>
      driver.serve(OutputWatch.Limits(waitForHolders = Duration.Zero))
      TwoNodes.await(() => local.record("random").recomputation == Recomputation.LOST)
      assertThat(local.record("random").notes.asScala.mkString).contains("another run would differ")
    }
  }

  @Test def anOutputThatComesBackIsNoLongerMissing(): Unit = {
    val files = loseWhileHeld("stamp" -> "SELECT rand() AS r", "third" -> "SELECT id + 2 FROM t")

    local.withDriver() { driver =>
      driver.serve()
      local.awaitEnd("third")
      assertFalse(local.record("stamp").hasSucceeded)
      files.foreach { case (path, bytes) => Files.write(path, bytes) }

      TwoNodes.await(() => local.record("stamp").hasSucceeded)
    }
  }

  /** It need not wait for the leader, which may have just been lost too. */
  @Test def aJobThatNeedsALostOutputHasItMadeAgainByItself(): Unit = {
    val source = new Job("source", Job.SQL, "SELECT max(id) AS top FROM t")
    val reader = new Job("reader", Job.SQL, "SELECT top FROM source")
      .withNeeds(Map("source" -> "source").asJava)
    val complete = local.withDriver(new LocalTaskLauncher(_.contains("job=reader"))) { driver =>
      driver.serve()
      val jobs = Seq(source, reader).asJava
      local.pool.journal.submit(new Night("chain", jobs, 1, true, false, System.currentTimeMillis))
      local.awaitEnd("source")
    }
    lose(complete)

    // This driver does not lead, and so watches no output.
    local.withDriver() { driver =>
      val verdict = driver.ask(new LostInputRecovery(driver).restore("reader", Nil))
      assertEquals(LostInputRecovery.Coming, Await.result(verdict, 1.minute))
      assertEquals(Recomputation.QUEUED, local.record("source").recomputation)
      driver.serve()
      assertEquals(Seq("100"), local.rowsOf(local.awaitEnd("reader").output))
    }
  }

  private def isLostOutput(cost: FaultCost) =
    cost.kind == FaultCost.Kind.OUTPUT && cost.repeated > 0

  private def loseWhileHeld(lost: (String, String), held: (String, String)) = {
    val complete = local.withDriver(new LocalTaskLauncher(_.contains(s"job=${held._1}"))) {
      driver =>
        driver.serve()
        local.submit(lost, held)
        local.awaitEnd(lost._1)
    }
    lose(complete)
  }

  /** Returns the files that it has deleted. */
  private def lose(job: JobRecord): Seq[(Path, Array[Byte])] = {
    val copies = for {
      file <- job.output.files.asScala.toSeq
      node <- file.holders.asScala
    } yield local.pool.spec.node(node).blob(file.digest)
    assertTrue(copies.size >= 2)
    val saved = copies.map(path => path -> Files.readAllBytes(path))
    copies.foreach(Files.delete)
    saved
  }
}
