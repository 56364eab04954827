package carpool.spark.driver

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.spark.driver.WideDriver.isLarkspur
import carpool.spark.stage.{StageOptions, StageRuns}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test

/**
 * A [[WideDriver]] plans and shuffles one stage, or `carpool.scale.stages` at once. One large node dies
 * during the maps, and another while frames are sent. With `-Dcarpool.scale=larkspur` it is Larkspur's
 * largest stage, and the figures that it prints are those of `benchmarks/bin/larkspur-stage`.
 */
class WideSchedulerTest {
  private val chunks: Int = Integer.getInteger("carpool.scale.chunks", 5000)
  private val stageCount: Int = Integer.getInteger("carpool.scale.stages", 1)
  private val r: Int = Integer.getInteger("carpool.scale.r", 4)

  /** At Larkspur's size a task has 33 chunks, and would really take ten times as long. Many stages have shorter tasks. */
  private val taskMillis = if (isLarkspur) (30000L / stageCount).max(10000) else 400L

  private val patience = if (isLarkspur) (4 + stageCount).minutes else 2.minutes

  @Test def aWideStageIsShuffledAlthoughNodesDie(): Unit = {
    Using.resource(new WideDriver(Map("t" -> chunks), taskMillis, patience)) { driver =>
      import driver.{await, cores, kill, nodes, podContext, prices, simulated}
      import podContext.onLoop
      // With a reply, the first input would no longer be the shuffle of the whole table.
      val sql = "SET spark.carpool.replies.minRows = never; " +
        "SELECT *, lag(at) OVER (PARTITION BY id ORDER BY at) FROM t"
      val stages = (0 until stageCount).map(driver.plan(sql, _).stages.inputs.head)
      val (first, second) = (nodes.size - 1, nodes.size - 4)

      val probe = new LoopProbe(podContext)
      val ready = Future.delegate {
        val runs = new StageRuns(podContext)
        runs.claim(stages, it => StageOptions(stages.indexOf(it), 0, false, r, prices, Seq("j")))
        Future.traverse(stages)(runs.run(_).ready)
      }
      await(simulated.tasksRun.get >= cores / 4)
      kill(first)
      await(simulated.sending.isDone)
      kill(second)
      val shuffled = Await.result(ready, patience).head.exchange

      println(
        s"${simulated.tasksRun} tasks mapped $stageCount x $chunks inputs on ${nodes.size} nodes at r=$r."
      )
      println(probe.report())
      val holders = Future((0 until cores / 16).flatMap(shuffled.holders(_).asScala).toSet)
      assertFalse(Await.result(holders, 1.minute).exists(Set(first, second).contains(_)))
      val decided = podContext.attempt.decided(s"0-${shuffled.id.hex}").orElseThrow
      assertEquals(chunks, decided.length / Digest.BYTES)
    }
  }
}
