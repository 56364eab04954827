package carpool.spark.driver

import java.util.concurrent.{CountDownLatch, Executors}

import scala.collection.mutable

import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.Test

class StallLoggerTest {
  @Test def aBusyLoopIsReportedWithWhereItWas(): Unit = {
    val loop = Executors.newSingleThreadExecutor()
    try {
      val reports = mutable.Buffer.empty[String]
      new StallLogger(loop, 60000, reports += _).check()
      assertEquals(Nil, reports.toList)

      val stalls = new StallLogger(loop, 10, reports += _)
      val (checker, isBusy) = (Thread.currentThread(), new CountDownLatch(1))
      loop.execute(() => stayBusyUntilSeenBy(checker, isBusy))
      isBusy.await()
      stalls.check()
      assertTrue(reports.head.contains("stayBusyUntilSeenBy"), reports.head)
    } finally loop.shutdown()
  }

  /** Once it has looked at the loop, the checker waits with no time limit. */
  private def stayBusyUntilSeenBy(checker: Thread, isBusy: CountDownLatch): Unit = {
    isBusy.countDown()
    def isWaitingInCheck = checker.getStackTrace.exists(_.getMethodName == "check") &&
      checker.getState == Thread.State.WAITING
    while (!isWaitingInCheck) Thread.sleep(1)
  }
}
