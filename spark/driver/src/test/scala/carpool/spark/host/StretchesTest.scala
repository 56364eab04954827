package carpool.spark.host

import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future, Promise}

import carpool.spark.program.protocol.Request.StretchBytes
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class StretchesTest {
  private val cancelled = Promise[Unit]()

  @Test def allResultsAreRead(): Unit = assertEquals(10, stretchesRead(Long.MaxValue)(()))

  @Test def resultsThatAreTooLargeAreReadOnlyUntilThatShows(): Unit =
    assertEquals(3, stretchesRead(2L * StretchBytes)(()))

  @Test def nothingIsReadAfterACancel(): Unit =
    assertEquals(1, stretchesRead(Long.MaxValue)(cancelled.trySuccess(())))

  private def stretchesRead(mostBytes: Long)(meanwhile: => Unit): Int = {
    val offsets = mutable.Set.empty[Long]
    Stretches.readAhead(() => 10L * StretchBytes, mostBytes, cancelled.future) { offset =>
      offsets += offset
      Future.successful(meanwhile)
    }(ExecutionContext.parasitic)
    offsets.size
  }
}
