package carpool.spark.plan

import scala.annotation.nowarn
import scala.jdk.CollectionConverters._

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
    "8 ${other:HOME}",
    answer("""SET hivevar:least = 3;
      |DECLARE factor = 2;
      |CREATE TEMPORARY FUNCTION scaled(n BIGINT, k INT) RETURNS BIGINT RETURN n * k;
      |DROP VIEW IF EXISTS numbers;
      |CREATE TEMP VIEW five(n) AS SELECT id FROM range(5);
      |CREATE OR REPLACE TEMP VIEW numbers AS SELECT n FROM five WHERE n > ${least};
      |CACHE TABLE large AS SELECT * FROM numbers;
      |CACHE TABLE numbers;
      |SELECT concat(scaled(n, factor), ' ${other:HOME}') FROM large""".stripMargin)
  )

  @Test def onlySettingsThatShapeAnswersNameAStage(): Unit = {
    def id(settings: String) = {
      val plan = planOf(s"$settings SELECT id FROM range(3)")
      plan.session.withActive(JobPlan.stagesOf(plan, "").id)
    }
    val tuning = "SET spark.sql.adaptive.enabled=false; SET spark.larkspur.depot=7;"
    assertEquals(id(""), id(tuning))
    assertNotEquals(id(""), id("SET spark.sql.mapKeyDedupPolicy=LAST_WIN;"))
  }

  @Test def aSettingThatWouldHaveNoEffectIsRefused(): Unit = Seq(
    "spark.executor.memory=8g" -> "share the pool's executors",
    "spark.sql.adaptive.enabled=true" -> "keeps it at false",
    "spark.sql.adaptive.skewJoin.enabled=true" -> "adaptive execution",
    "spark.sql.parquet.compression.codec=gzip" -> "zstd",
    "spark.sql.extensions=a.B" -> "only as it starts",
    "spark.sql.session.timezone=CET" -> "no such setting",
    "spark.sql.shuffle.partitions=0" -> "from 1 to"
  ).foreach { case (setting, reason) =>
    val refusal = assertThrows(classOf[Exception], () => planOf(s"SET $setting; SELECT 1"))
    assertThat(refusal.getMessage).contains(setting.takeWhile(_ != '='), reason)
  }

  @Test def aJobChoosesItsNumberOfPartitions(): Unit = {
    def partitions(prefix: String, settings: (String, String)*) = {
      val text = s"$prefix SELECT id FROM range(100) ORDER BY -id"
      val job = new Job("j", Job.SQL, text, settings.toMap.asJava, java.util.List.of())
      val plan = JobPlan(spark.session, job, Nil, _ => new Decisions(2, "", java.util.Map.of()))
      plan.stages.inputs.head.partitions
    }
    assertEquals(2, partitions(""))
    assertEquals(5, partitions("", "spark.sql.shuffle.partitions" -> "5"))
    assertEquals(7, partitions("SET mapred.reduce.tasks=7;", "spark.sql.shuffle.partitions" -> "5"))
  }

  @Test def randomSeedsAndTheClockAreTheSameInEveryAttemptOfANight(): Unit = {
    def plan(columns: String, seed: Long, micros: Long) = {
      val decisions = new Decisions(2, "", java.util.Map.of(), new Decisions.Clock("night", micros))
      val job = new Job("j", Job.SQL, s"SELECT $columns FROM range(3)")
      JobPlan(spark.session, job, Nil, _ => decisions, Some(seed))
    }
    val random = Seq(
      "rand()",
      "random()",
      "randn()",
      "randstr(3)",
      "uniform(0, 9)",
      "uuid()",
      "shuffle(array(id, 7))"
    )
    val timed =
      Seq("now()", "current_timestamp", "current_date", "localtimestamp()", "unix_timestamp()")
    for (call <- random ++ timed) {
      val ids = Seq(1L, 1L, 1L << 50).map(night => plan(call, night, night).stages.id)
      assertEquals(Seq(true, false), ids.tail.map(_ == ids.head), call)
      assertEquals(false, plan(call, 1, 1).isRepeatable, call)
    }
    assertEquals(plan("rand(5)", 1, 1).stages.id, plan("rand(5)", 2, 2).stages.id)
    val values = plan("rand() = rand(), string(now()), string(current_date)", 1, 86400000000L)
    assertEquals(
      "[false,1970-01-02 00:00:00,1970-01-02]",
      spark.rows(values.physical).head.toSeq(values.physical.schema).mkString("[", ",", "]")
    )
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
    assertThat(refusal("SELECT '${env:HOME}'")).contains("${env:HOME}", "not SET")
    assertThat(refusal("-- nothing")).contains("no query")
    assertThat(refusal("SELECT 1 /* ; SELECT 2")).contains("never closed")
    assertThat(refusal("\nSELECT 1; SELECT 2")).contains("line 2")
    assertThat(refusal("CREATE VIEW v AS SELECT 1; SELECT 2")).contains("temporary views")
    assertThat(refusal("INSERT INTO t SELECT 1")).contains("carpool get")
    assertThat(refusal("SET a=b;\n\nSELEC 1")).contains("line 3")
  }

  private def planOf(text: String) = {
    val session = spark.session.newSession().asInstanceOf[SparkSession]
    session.experimental.extraStrategies = Seq(CachedTables.Strategy)
    session.withActive {
      session.sessionState.executePlan(new SqlScript(session, Nil).prepare(text)).executedPlan
    }
  }

  private def answer(text: String) = planOf(text).executeCollect().map(_.getString(0)).mkString
}
