package carpool.spark.driver

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.spark.driver.WideDriver.isLarkspur
import carpool.spark.stage.{StageOptions, StageRuns}
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}

/**
 * A [[WideDriver]] plans and shuffles a window over one table, or `carpool.scale.stages` of them at
 * once. One large node dies during the maps, and another while frames are sent.
 */
private object WideShuffle {
  private val chunks: Int = Integer.getInteger("carpool.scale.chunks", 5000)
  private val stageCount: Int = Integer.getInteger("carpool.scale.stages", 1)
  private val r: Int = Integer.getInteger("carpool.scale.r", 4)

  /** At Larkspur's size a task has 33 chunks, and would really take ten times as long. Many stages have shorter tasks. */
  private val taskMillis = if (isLarkspur) (30000L / stageCount).max(10000) else 400L

  private val patience = if (isLarkspur) (4 + stageCount).minutes else 2.minutes

  /** @param shuffles how many each job must have with these settings */
  def assertOutlivesTwoNodes(settings: String, shuffles: Int): Unit = {
    Using.resource(new WideDriver(Map("t" -> chunks), taskMillis, patience)) { driver =>
      import driver.{await, cores, kill, nodes, podContext, prices, simulated}
      import podContext.onLoop
      val sql = settings + "SELECT *, lag(at) OVER (PARTITION BY id ORDER BY at) FROM t"
      val jobs = (0 until stageCount).map(driver.plan(sql, _).stages.lineage.init)
      assertEquals(shuffles, jobs.head.size)
      val stages = jobs.flatten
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
      val ofFirstJob = Await.result(ready, patience).take(shuffles)
      val shuffled = ofFirstJob.head.exchange

      println(
        s"${simulated.tasksRun} tasks mapped $stageCount x $chunks inputs on ${nodes.size} nodes at r=$r."
      )
      println(probe.report())
      val holders = Future((0 until cores / 16).flatMap(shuffled.holders(_).asScala).toSet)
      assertFalse(Await.result(holders, 1.minute).exists(Set(first, second).contains(_)))
      def decidedInputs(id: Digest) =
        podContext.attempt.decided(s"0-${id.hex}").orElseThrow.length / Digest.BYTES
      assertEquals(chunks, decidedInputs(shuffled.id))

      // A reply is addressed to its chunk's holder even if that is down, so that a later attempt can
      // reuse it. Another holder of the chunk must then be able to fetch it.
      for (reply <- ofFirstJob.tail) {
        assertEquals(stages.head.partitions, decidedInputs(reply.id))
        val files = podContext.pool.catalog.table("t").orElseThrow.chunks.asScala.toVector
        val delivered = Future.delegate {
          val byReader = files.indices.groupBy { chunk =>
            val ofChunk = files(chunk).holders.asScala.map(_.toInt)
            assertEquals(Nil, reply.holders(chunk).diff(ofChunk))
            (reply.holders(chunk) ++ ofChunk).filterNot(Set(first, second)).head
          }
          Future.traverse(byReader.toSeq) { case (node, its) => reply.deliver(node, its).asScala }
        }
        Await.result(delivered, 1.minute)
      }
    }
  }
}
