package carpool.spark.program.compat

import scala.concurrent.duration._
import scala.util.Using

import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test

class ProcessTreeGuardTest {
  @Test def theWatchdogSaysThatItWasTheKiller(): Unit = Using.resource(new ProcessTreeGuard) {
    guard =>
      val program = startUnder(guard)
      guard.killAfterSilence(1.second, beat = 1.hour)
      assertEquals(137, program.waitFor())
      assertTrue(guard.killedForAStall)
  }

  @Test def anotherKillIsNotPutDownToAStall(): Unit = {
    val guard = new ProcessTreeGuard
    val program = startUnder(guard)
    guard.killIfWeStallFor(1.hour)
    guard.close()
    assertEquals(137, program.waitFor())
    assertFalse(guard.killedForAStall)
  }

  /** Returns once the process has its tag. */
  private def startUnder(guard: ProcessTreeGuard): Process = {
    val program = new ProcessBuilder(guard.guarded(Seq("sh", "-c", "echo; sleep 600")): _*).start()
    program.getInputStream.read()
    program
  }
}
