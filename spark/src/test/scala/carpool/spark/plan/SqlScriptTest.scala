package carpool.spark.plan

import scala.annotation.nowarn

import carpool.pool.{Decisions, Job}
import org.apache.spark.sql.classic.SparkSession
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals, assertThrows}

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@nowarn("cat=lint-missing-interpolator")
class SqlScriptTest {
  private val spark = new LocalSpark

  @AfterAll def stop(): Unit = spark.close()

  @Test def semicolonsInStringsAndCommentsEndNothing(): Unit =
    assertEquals("a;b", answer("\uFEFF-- it's; one\nselect /* ; */ 'a;b' `;`; -- done\n;"))

  @Test def aRawStringMayEndInABackslash(): Unit =
    assertEquals("a;\\b;", answer("select r'a;\\' || 'b;'"))

  @Test def viewsFunctionsAndVariablesPrepareTheQuery(): Unit = assertEquals(
    "8 ${env:HOME}",
    answer("""SET hivevar:least = 3;
      |DECLARE factor = 2;
      |CREATE TEMPORARY FUNCTION scaled(n BIGINT, k INT) RETURNS BIGINT RETURN n * k;
      |DROP VIEW IF EXISTS numbers;
      |CREATE TEMP VIEW numbers(n) AS SELECT id FROM range(5);
      |CREATE OR REPLACE TEMP VIEW numbers AS SELECT n FROM numbers WHERE n > ${least};
      |CACHE TABLE large AS SELECT * FROM numbers;
      |CACHE TABLE numbers;
      |SELECT concat(scaled(n, factor), ' ${env:HOME}') FROM large""".stripMargin)
  )

  @Test def onlySettingsThatShapeAnswersNameAStage(): Unit = {
    def id(settings: String) = {
      val plan = planOf(s"$settings SELECT id FROM range(3)")
      plan.session.withActive(JobPlan.stagesOf(plan, "").id)
    }
    val tuning = "SET spark.sql.adaptive.enabled=true; SET spark.executor.memory=8g;"
    assertEquals(id(""), id(tuning))
    assertNotEquals(id(""), id("SET spark.sql.mapKeyDedupPolicy=LAST_WIN;"))
  }

  @Test def aVariableThatReadsTheClockMakesAJobUnrepeatable(): Unit = {
    def isRepeatable(value: String) = {
      val job = new Job("j", Job.SQL, s"DECLARE day = $value; SELECT day")
      JobPlan(spark.session, job, Nil, _ => new Decisions(2, "", java.util.Map.of())).isRepeatable
    }
    assertEquals(Seq(true, false), Seq("DATE '2027-01-04'", "current_date()").map(isRepeatable))
  }

  @Test def whatAJobCannotDoIsExplained(): Unit = {
    def refusal(text: String) = assertThrows(classOf[Exception], () => planOf(text)).getMessage
    assertThat(refusal("-- nothing")).contains("no query")
    assertThat(refusal("SELECT 1 /* ; SELECT 2")).contains("never closed")
    assertThat(refusal("\nSELECT 1; SELECT 2")).contains("line 2")
    assertThat(refusal("CREATE VIEW v AS SELECT 1; SELECT 2")).contains("temporary views")
    assertThat(refusal("INSERT INTO t SELECT 1")).contains("carpool get")
    assertThat(refusal("SET a=b;\n\nSELEC 1")).contains("line 3")
  }

  private def planOf(text: String) = {
    val session = spark.session.newSession().asInstanceOf[SparkSession]
    session.withActive {
      session.sessionState.executePlan(new SqlScript(session).prepare(text)).executedPlan
    }
  }

  private def answer(text: String) = planOf(text).executeCollect().map(_.getString(0)).mkString
}
