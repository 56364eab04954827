package carpool.spark.app

import scala.annotation.nowarn

import carpool.spark.plan.LocalSpark
import org.apache.spark.sql.catalyst.expressions.Literal
import org.apache.spark.sql.catalyst.parser.NamedParameterContext
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Sample}
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals}

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@nowarn("cat=lint-missing-interpolator")
class ProgramSeedsTest {
  private val spark = new LocalSpark
  private val parser = spark.session.sessionState.sqlParser

  @AfterAll def stop(): Unit = spark.close()

  @Test def aSampleWithoutASeedGetsOne(): Unit = {
    val parsed = parser.parsePlan("SELECT * FROM t TABLESAMPLE (50 PERCENT)")
    assertNotEquals(seedsOf(parsed), seedsOf(ProgramSeeds.seedSamples(parsed)))
  }

  @Test def aSampleKeepsItsOwnSeedBesideVariables(): Unit = {
    spark.session.conf.set("source", "t")
    spark.session.conf.set("own", "repeatable (7)")
    for (clause <- Seq("REPEATABLE (7)", "${own}")) {
      val text = "SELECT * FROM ${source} TABLESAMPLE (50 PERCENT) " + clause
      assertEquals(Seq(7L), seedsOf(ProgramSeeds.seedSamples(parser.parsePlan(text))), text)
    }
  }

  @Test def aSampleKeepsItsOwnSeedBesideParameters(): Unit = {
    val text = "SELECT :the_depot FROM t TABLESAMPLE (50 PERCENT) repeatable (7)"
    val values = NamedParameterContext(Map("the_depot" -> Literal(1)))
    val parsed = parser.parsePlanWithParameters(text, values)
    assertEquals(Seq(7L), seedsOf(ProgramSeeds.seedSamples(parsed)))
  }

  private def seedsOf(plan: LogicalPlan) = plan.collect { case sample: Sample => sample.seed }
}
