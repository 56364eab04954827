package carpool.spark.program.protocol

import java.io.IOException

import scala.util.{Random, Using}

import carpool.link.Digest
import org.apache.commons.lang3.SerializationUtils
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.Assertions.assertThrows
import org.junit.jupiter.api.Test

class LocalDataTest {
  private val parts = Vector(Random.nextBytes(600), Array.emptyByteArray, Random.nextBytes(300))

  @Test def whatExceedsTheMemoryStillReachesTasksWhole(): Unit =
    Using.resource(new LocalData(1000)) { data =>
      for (stage <- 0L until 5; (held, part) <- data.hold(new Digest(0, stage), parts).zip(parts)) {
        assertThat(SerializationUtils.clone(held).get).isEqualTo(part)
      }
    }

  @Test def aFileLastsUntilTheLastStageOfItsIdIsReleased(): Unit =
    Using.resource(new LocalData(0)) { data =>
      val stage = new Digest(0, 1)
      val first = data.hold(stage, parts).head
      data.hold(stage, parts)

      data.release(stage)
      assertThat(first.get).isEqualTo(parts.head)
      data.release(stage)
      assertThrows(classOf[IOException], () => first.get)
    }
}
