package carpool.spark.driver

import scala.concurrent.{Await, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.stage.{StageOptions, StageRuns}
import org.apache.commons.lang3.reflect.MethodUtils
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test

/** Spark's scheduler stands still in the middle of a stage, while the driver's loop goes on. */
class BusySchedulerTest {
  private val Chunks = 2000

  @Test def noNodeIsBlamedAndNoMapIsRepeated(): Unit =
    Using.resource(new WideDriver(Map("t" -> Chunks), 400, 2.minutes)) { driver =>
      import driver.{podContext, simulated}
      import podContext.onLoop
      val stage = driver.plan("SELECT DISTINCT * FROM t", 0).stages.inputs.head
      val ready = Future.delegate {
        val runs = new StageRuns(podContext)
        runs.claim(Seq(stage), _ => StageOptions(0, 0, false, 4, driver.prices, Seq("j")))
        runs.run(stage).ready
      }
      driver.await(simulated.tasksRun.get >= driver.cores / 4)

      MethodUtils.invokeMethod(podContext.session.sparkContext, "taskScheduler").synchronized {
        Thread.sleep(15000)
        assertFalse(ready.isCompleted)
      }

      Await.result(ready, 2.minutes)
      val blamed = Future(podContext.pod.faultLog.since(Long.MinValue).asScala.map(_.reason))
      assertEquals(Nil, Await.result(blamed, 1.minute))
      assertEquals(4 * Chunks, simulated.mapsRun.get)
    }
}
