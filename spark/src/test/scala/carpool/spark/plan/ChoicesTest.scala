package carpool.spark.plan

import java.nio.charset.StandardCharsets.UTF_8

import scala.util.Using

import carpool.metadata.common.Json
import carpool.metadata.jobs.PlanChoices
import carpool.spark.common.Settings
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse}
import org.junit.jupiter.api.Test

/** The builds up to 2b87f7e had known wrong answers. */
class ChoicesTest {
  @Test def theirRecordedPlansAreStillValid(): Unit =
    assertEquals("Spark 4.1.3, format 1a1c8718", Choices.Engine)

  @Test def choicesWithoutARevisionAreThoseOfTheFirst(): Unit = {
    val json = """{"engine": "e", "partitions": 4, "rangeBounds": [], "skewSplits": []}"""
    val old = Json.fromBytes(json.getBytes(UTF_8), classOf[PlanChoices])
    val choice = java.util.List.of(new PlanChoices.Choice("a join", java.util.List.of("left")))
    val others = java.util.Map.of("broadcasts", choice)
    val now = new PlanChoices("e", 1, 4, old.rangeBounds, old.skewSplits, others)

    assertEquals(0, old.revision)
    assertEquals(now, Json.fromBytes(Json.toBytes(now), classOf[PlanChoices]))
    assertEquals("broadcasts", old.differenceFrom(now).get)
  }

  @Test def theirMapOutputsAreNotReused(): Unit = Using.resource(new LocalSpark()) { spark =>
    val plan = spark.session.range(3).queryExecution.executedPlan
    val theirs =
      Seq(Settings.Identity, "", plan.schema.json) ++ JobSettings.of(plan.session).identity

    assertFalse(Fingerprint.of(plan, theirs).startsWith(new Stage(plan, None, None, "").id.hex))
  }
}
