package carpool.spark.plan

import java.nio.charset.StandardCharsets.UTF_8
import java.time.zone.ZoneRulesProvider

import scala.util.Using

import carpool.metadata.common.Json
import carpool.metadata.jobs.PlanChoices
import carpool.spark.common.Settings
import carpool.spark.plan.jobs.Choices
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.Test

/** The releases up to 0.4.0 had known wrong answers. */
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
    val plan = spark.stockPlan("SELECT id FROM range(3)")
    def isNamedWith(generation: String*) = {
      val rest = Seq("", plan.schema.json) ++ JobSettings.of(plan.session).identity
      val name = Fingerprint.of(plan, Settings.Identity +: generation ++: rest)
      name.startsWith(new Stage(plan, None, None, "").id.hex)
    }

    assertTrue(isNamedWith(Settings.StageGeneration))
    assertFalse(isNamedWith())
    assertFalse(isNamedWith("generation 2"))
    val zoneRules = ZoneRulesProvider.getVersions("UTC").lastKey
    assertTrue(Settings.StageGeneration.endsWith(s"Java ${Runtime.version.feature}, $zoneRules"))
  }

  @Test def aKeyThatIsCutInsideAnEmojiEqualsItsStoredForm(): Unit = {
    val key = ("thanks " + Character.toString(0x1f4e6)).init
    val cuts = java.util.List.of(new PlanChoices.Choice("a window", java.util.List.of(s"$key: 9")))
    val none = java.util.List.of[PlanChoices.Choice]()
    val made = new PlanChoices("e", 3, 4, none, none, java.util.Map.of("splitWindows", cuts))
    val stored = new String(Json.toBytes(made), UTF_8).replace("\\uD83D", "?").getBytes(UTF_8)

    assertFalse(Json.fromBytes(stored, classOf[PlanChoices]).differenceFrom(made).isPresent)
  }
}
