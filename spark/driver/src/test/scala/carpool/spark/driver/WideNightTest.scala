package carpool.spark.driver

import scala.concurrent.{Await, Future}
import scala.concurrent.duration.DurationInt
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.driver.WideDriver.isLarkspur
import carpool.spark.kept.{Family, SliceCover}
import carpool.spark.plan.{Stage, ToHolders}
import carpool.spark.stage._
import carpool.spark.stage.job.JobRun
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

/**
 * A [[WideDriver]] runs whole jobs at once, as on a night after the first: the nodes keep the runs of a
 * hundred appends, and one more is shuffled. Another job ends with a reply.
 * A large node dies while the outputs are written.
 */
class WideNightTest {
  private val KeptSlices = 100
  private val ReplyChunks: Int = Integer.getInteger("carpool.scale.replyChunks", 320)
  private val Sql = "SELECT *, lag(stops) OVER (PARTITION BY id ORDER BY size(stops)) FROM "

  private val chunks: Int = Integer.getInteger("carpool.scale.chunks", 5050)
  private val jobCount: Int = Integer.getInteger("carpool.scale.stages", 1)
  private val patience = if (isLarkspur) (4 + jobCount).minutes else 3.minutes
  private val taskMillis = if (isLarkspur) 10000L else 1000L

  @Test def jobsOnKeptRunsAndRepliesEndAlthoughANodeDies(): Unit =
    Using.resource(new WideDriver(Map("t" -> chunks, "u" -> ReplyChunks), taskMillis, patience)) {
      driver =>
        import driver.{cores, podContext, simulated}
        import podContext.onLoop
        val plans = (0 until jobCount).map(
          driver.plan(s"SET spark.carpool.replies.minRows=never; ${Sql}t", _)
        ) :+
          driver.plan(s"SET spark.carpool.replies.minRows=0; ${Sql}u", jobCount)
        assertTrue(plans.last.stages.lineage.exists(ToHolders.of(_).nonEmpty))
        val keptChunks = keepRuns(driver, plans.head.stages.inputs.head)
        val victim = driver.nodes.last.id

        val probe = new LoopProbe(podContext)
        val context = new WithSimulatedStore(podContext)
        val ended = Future.delegate {
          val runs = new StageRuns(context)
          Future.traverse(plans.zipWithIndex) { case (plan, number) =>
            val keeping =
              Option.when(number < jobCount)(KeptStage.Options(s"$number", mayReuse = true))
            val options =
              StageOptions(number, 0, false, 4, driver.prices, Seq(s"j$number"), keeping = keeping)
            val job = new JobRun(context, runs, plan, plan.stages, _ => options, isClaimed = true)
            runs.claim(plan.stages.lineage.init, _ => options)
            job.start()
            job.output.map(_ -> runs.release(plan.stages.lineage.init, keepData = true)._1)
          }
        }
        driver.await(simulated.partsWritten.get >= cores / 2 || ended.isCompleted)
        driver.kill(victim)
        val results = Await.result(ended, patience)

        println(
          s"${plans.size} jobs ran ${simulated.tasksRun} tasks, and wrote ${simulated.partsWritten} parts."
        )
        println(probe.report())
        assertEquals(Seq.fill(jobCount)(cores) :+ ReplyChunks, results.map(_._1.files.size))
        for ((output, reports) <- results.init) {
          assertEquals(keptChunks.toLong, reports.head.keptRuns.reusedChunks.toLong)
          output.files.forEach(file =>
            assertThat(file.holders.asScala.count(_ != victim)).isGreaterThan(1)
          )
        }
    }

  /** Both partners keep their pair's partitions. Gives the number of chunks that are kept. */
  private def keepRuns(driver: WideDriver, stage: Stage): Int = {
    val named = Family.of(stage, null, _ => Array.empty, Nil, "").chunks
    val appends = named.grouped(chunks / (KeptSlices + 1)).take(KeptSlices).toVector
    val slices = appends.map(SliceCover.of(_, Nil, Long.MaxValue).head.slice)
    driver.podContext.refreshPairs()
    val owners = ShareRules.of(driver.podContext).deal(stage.partitions)
    val owned = owners.indices.groupBy(owners(_))
    val partitionsByNode = driver.podContext.pod.pairs.asScala.flatMap { pair =>
      val partners = pair.asScala.toSeq.map(_.toInt)
      partners.map(_ -> partners.flatMap(owned).sorted)
    }
    driver.simulated.keep(slices, partitionsByNode.toMap)
    slices.map(_.chunks).sum
  }
}
