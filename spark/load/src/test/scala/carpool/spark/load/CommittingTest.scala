package carpool.spark.load

import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows}
import org.junit.jupiter.api.Test

import carpool.metadata.common.{UnavailableException, UserError}

class CommittingTest {
  private val silentPool: AutoCloseable = () => throw new UnavailableException("no answer", null)

  @Test def aPoolThatFallsSilentAfterTheCommitDoesNotFailIt(): Unit = {
    val line = Committing { use =>
      use(silentPool)
      "appended"
    }
    assertEquals("appended", line)
  }

  @Test def theWorksOwnFailureStands(): Unit = {
    def work(): String = Committing { use =>
      use(silentPool)
      throw new UserError("refused")
    }
    assertEquals("refused", assertThrows(classOf[UserError], () => work()).getMessage)
  }
}
