package carpool.spark.host

import java.util.concurrent.CountDownLatch
import java.util.concurrent.atomic.AtomicInteger

import scala.concurrent.duration._

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class StallTimeoutTest {
  private val steps = new AtomicInteger

  @Test def workThatMakesProgressIsAwaitedBeyondTheLimit(): Unit = {
    val timeout = new StallTimeout(5.seconds, 1.hour)
    timeout.await("slow") {
      for (_ <- 1 to 60) {
        Thread.sleep(100)
        steps.incrementAndGet()
        timeout.step()
      }
    }
    assertEquals(60, steps.get)
  }

  @Test def workThatHangsIsLeftBehind(): Unit = {
    val answer = new CountDownLatch(1)
    new StallTimeout(100.millis, 1.hour).await("hung") {
      answer.await()
      steps.incrementAndGet()
    }
    assertEquals(0, steps.get)
    answer.countDown()
  }

  @Test def workThatHangsIsLeftBehindEvenIfItsFileSystemAnswers(): Unit = {
    val (answer, timeout) = (new CountDownLatch(1), new StallTimeout(100.millis, 1.second))
    assertEquals(false, timeout.await("hung")(timeout.asking(() => ())(answer.await())))
    answer.countDown()
  }
}
