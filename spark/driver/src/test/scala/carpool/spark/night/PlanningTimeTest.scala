package carpool.spark.night

import scala.concurrent.ExecutionContext.Implicits.global
import scala.concurrent.duration._
import scala.concurrent.{Await, Future}

import carpool.metadata.common.UserError
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.Test

class PlanningTimeTest {
  @Test def aJobThatIsNeverPlannedFailsAndHoldsUpNoOther(): Unit = {
    val endless = CrashLoopGuard.within[String](20.millis, Future.never)
    val other = CrashLoopGuard.within(1.hour, endless.failed.map(_ => "planned"))

    val failure = assertThrows(classOf[UserError], () => Await.result(endless, 1.minute))
    assertEquals("it was still being planned after 20 milliseconds: split it", failure.getMessage)
    assertEquals("planned", Await.result(other, 1.minute))
  }
}
