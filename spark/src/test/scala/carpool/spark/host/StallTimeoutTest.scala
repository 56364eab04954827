package carpool.spark.host

import java.util.concurrent.CountDownLatch
import java.util.concurrent.atomic.AtomicInteger

import scala.concurrent.duration._

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class StallTimeoutTest {
  private val steps = new AtomicInteger

  @Test def workThatMakesProgressIsAwaitedBeyondTheLimit(): Unit = {
    StallTimeout.await("slow", 5.seconds) { step =>
      for (_ <- 1 to 60) {
        Thread.sleep(100)
        steps.incrementAndGet()
        step()
      }
    }
    assertEquals(60, steps.get)
  }

  @Test def workThatHangsIsLeftBehind(): Unit = {
    val answer = new CountDownLatch(1)
    StallTimeout.await("hung", 100.millis) { _ =>
      answer.await()
      steps.incrementAndGet()
    }
    assertEquals(0, steps.get)
    answer.countDown()
  }
}
