package carpool.spark.driver

import scala.concurrent.{Await, Future}
import scala.concurrent.duration.DurationInt
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.driver.WideDriver.isLarkspur
import carpool.spark.plan.ToHolders
import carpool.spark.stage.{StageOptions, StageRuns}
import carpool.spark.stage.job.JobRun
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test

/**
 * A [[WideDriver]] runs a job whose reply would have over [[ToHolders.MaxPieces]] pieces if it were not
 * sent in shares. One large node dies between the request and the reply, and another while the output
 * is written.
 */
class WideReplyTest {
  private val chunks: Int = Integer.getInteger("carpool.scale.chunks", 5000)
  private val patience = if (isLarkspur) 15.minutes else 3.minutes
  private val taskMillis = if (isLarkspur) 10000L else 1000L

  @Test def aVeryLargeReplyGoesInSharesAndOutlivesTwoNodes(): Unit =
    Using.resource(new WideDriver(Map("t" -> chunks), taskMillis, patience)) { driver =>
      import driver.{cores, podContext, simulated}
      import podContext.onLoop
      def ask[T](question: => T) = Await.result(Future(question), patience)
      val plan = driver.plan(
        "SET spark.carpool.replies.minRows = 0; " +
          "SELECT *, lag(stops) OVER (PARTITION BY id ORDER BY size(stops)) FROM t",
        0
      )
      val reply = plan.stages.inputs.head
      val request = reply.inputs.head
      assertTrue(ToHolders.of(reply).nonEmpty)
      assertTrue(request.partitions.toLong * reply.partitions > ToHolders.MaxPieces)
      val victims = Seq(driver.nodes.size - 1, driver.nodes.size - 4)

      val probe = new LoopProbe(podContext)
      val context = new WithSimulatedStore(podContext)
      val options = StageOptions(0, 0, false, 4, driver.prices, Seq("j0"))
      val runs = ask(new StageRuns(context))
      val ended = Future.delegate {
        val job = new JobRun(context, runs, plan, plan.stages, _ => options, isClaimed = true)
        runs.claim(plan.stages.lineage.init, _ => options)
        job.start()
        job.output
      }
      driver.await(ask(runs.isReady(request)) || ended.isCompleted)
      assertFalse(ask(runs.isReady(reply)))
      driver.kill(victims(0))
      driver.await(simulated.partsWritten.get >= cores / 2 || ended.isCompleted)
      assertFalse(ended.isCompleted, s"${ended.value}")
      driver.kill(victims(1))
      val files = Await.result(ended, patience).files.asScala

      val shares = ask(runs.run(reply).ready.value.get.get.shares)
      println(s"$chunks chunks in ${shares.count} shares took ${simulated.partsWritten} writes.")
      println(probe.report())
      assertTrue(shares.count < chunks / 8, s"${shares.count} shares")
      assertEquals((0 until chunks).map(_.toLong), files.map(_.digest.low))
      for (file <- files)
        assertTrue(file.holders.asScala.count(!victims.contains(_)) >= 2, s"$file")
    }
}
