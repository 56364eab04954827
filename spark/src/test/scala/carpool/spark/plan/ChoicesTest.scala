package carpool.spark.plan

import scala.util.Using

import carpool.spark.common.Settings
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test

/** The builds up to 2b87f7e had known wrong answers. */
class ChoicesTest {
  @Test def theirRecordedPlansAreStillValid(): Unit =
    assertEquals("Spark 4.1.3, format 1a1c8718", Choices.Engine)

  @Test def theirMapOutputsAreNotReused(): Unit = Using.resource(new LocalSpark()) { spark =>
    val plan = spark.session.range(3).queryExecution.executedPlan
    val theirs =
      Seq(Settings.Identity, "", plan.schema.json) ++ JobSettings.of(plan.session).identity

    assertFalse(Fingerprint.of(plan, theirs).startsWith(new Stage(plan, None, None, "").id.hex))
  }
}
