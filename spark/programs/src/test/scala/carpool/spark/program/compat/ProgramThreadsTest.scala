package carpool.spark.program.compat

import java.util.concurrent.atomic.AtomicInteger

import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class ProgramThreadsTest {
  @Test def itWaitsForAChainOfThreadsOfWhichEachStartsTheNextAndEnds(): Unit = {
    val left = new AtomicInteger(2000)
    def next(): Unit = if (left.decrementAndGet() > 0) new Thread(() => next()).start()

    ProgramThreads.runToTheirEnd(next())

    assertEquals(0, left.get)
  }
}
