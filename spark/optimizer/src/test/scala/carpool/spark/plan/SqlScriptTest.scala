package carpool.spark.plan

import scala.annotation.nowarn
import scala.jdk.CollectionConverters._

import carpool.metadata.jobs.{Decisions, Job}
import carpool.spark.plan.jobs.{JobPlan, SqlScript}
import carpool.spark.plan.text.SeedsAndClock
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

  /** No other test reads this one, and Spark declares it only when it is first read. */
  @Test def aSettingIsKnownBeforeSparkHasReadIt(): Unit = {
    val key = "spark.sql.collation.allowInMapKeys"
    assertEquals("true", planOf(s"SET $key=true; SELECT 1").session.conf.get(key))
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
      JobPlan(spark.session, job, Nil, _ => decisions, Some(seed), Some(decisions.clock))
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

  private def planAt(script: String, night: Long) = {
    val decisions = new Decisions(2, "", java.util.Map.of(), new Decisions.Clock("night", night))
    val job = new Job("j", Job.SQL, script)
    JobPlan(spark.session, job, Nil, _ => decisions, Some(night), Some(decisions.clock))
  }

  @Test def samplesLiteralsVariablesAndCachesAreTheSameInEveryAttemptAndAreNoted(): Unit = {
    val ids = "CREATE TEMP VIEW t AS SELECT * FROM range(99);"
    val sample = "t TABLESAMPLE (50 PERCENT)"
    val scripts = Seq(
      s"$ids SELECT '\uD83D\uDE9A\uD83D\uDE9A', * FROM $sample /* REPEATABLE (1) */",
      s"$ids SELECT * FROM t TABLESAMPLE (BUCKET 1 OUT OF 2)",
      s"$ids CREATE TEMP VIEW v AS SELECT * FROM $sample; SELECT * FROM v UNION ALL SELECT * FROM v",
      s"$ids SELECT * FROM t WHERE id IN (SELECT id FROM $sample)",
      s"$ids CREATE TEMP FUNCTION f() RETURNS LONG RETURN SELECT max(id) FROM $sample; SELECT f()",
      "DECLARE cutoff = now(); SELECT cutoff",
      "DECLARE cutoff TIMESTAMP; SET VAR cutoff = now(); SELECT cutoff",
      "DECLARE cutoff = now(); SET VAR cutoff = DEFAULT; SELECT cutoff",
      "CACHE TABLE c AS SELECT now() AS at, id FROM range(9) LIMIT 3; SELECT * FROM c",
      "CREATE TEMP VIEW v AS SELECT TIMESTAMP 'now' AS at; SELECT * FROM v",
      "SELECT * FROM VALUES (TIMESTAMP 'now')",
      "SELECT DATE 'today'",
      "SELECT CAST('now' AS TIMESTAMP)",
      "SELECT to_date('yesterday')",
      "SELECT timestamp(nvl(NULL, 'now'))",
      "SELECT * FROM range(unix_date(current_date), unix_date(current_date) + 1)",
      "SELECT to_timestamp(id || ':30') FROM range(3)",
      "SET spark.sql.timeType.enabled=true; SELECT string(current_time())"
    )
    // A setting's name has only one case.
    for (script <- scripts ++ scripts.filterNot(_.startsWith("SET")).map(_.toLowerCase)) {
      val plans = Seq(1L, 1L, 1L << 50).map(planAt(script, _))
      assertEquals(Seq(true, false), plans.tail.map(_.stages.id == plans.head.stages.id), script)
      assertEquals(false, plans.head.isRepeatable, script)
    }
    for (
      script <- Seq(
        s"$ids SELECT * FROM $sample REPEATABLE (7)",
        s"$ids SELECT * FROM $sample repeatable (7)",
        "SELECT DATE 'epoch', 'now'"
      )
    ) {
      assertEquals(planAt(script, 1).stages.id, planAt(script, 2).stages.id, script)
      assertEquals(true, planAt(script, 1).isRepeatable, script)
    }
    val modes =
      Seq("id", "binary(string(id))", "map(id, id)").map(key => s"SELECT mode($key) FROM range(9)")
    assertEquals(Seq(true, false, false), modes.map(planAt(_, 1).isRepeatable))
  }

  @Test def whatMayGiveTodaysDateToATimeOfDayIsNotKeptForAnotherNight(): Unit = {
    def plans(query: String) = Seq(1L, 1L, 2L).map(
      planAt(s"CREATE TEMP VIEW t AS SELECT id, id || ':30' AS at FROM range(9); $query", _)
    )
    val format = "'timestampFormat', 'HH:mm'"
    val dated = Seq(
      "from_json(at, 'a ARRAY<TIMESTAMP>')",
      "from_json(at, 'MAP<STRING, TIMESTAMP>')",
      "from_csv(at, 'a TIMESTAMP').a",
      "string(from_csv(at, 'a VARIANT').a)",
      s"from_csv(at, 'a TIMESTAMP', map($format, 'enableDateTimeParsingFallback', 'true'))",
      "from_xml(at, 'a TIMESTAMP')",
      "CAST(split(at, ',') AS ARRAY<TIMESTAMP>)",
      "CAST(map(at, 1) AS MAP<TIMESTAMP, INT>)",
      "try_cast(struct(id, at) AS STRUCT<id: INT, at: TIMESTAMP>)",
      "parse_json(at)::TIMESTAMP",
      "try_variant_get(parse_json(at), '$.a', 'ARRAY<TIMESTAMP>')",
      "(SELECT max(from_csv(at, 'a TIMESTAMP').a) FROM t)"
    ).map(value => s"SELECT $value AS v FROM t") ++ Seq(
      "SELECT id FROM t DISTRIBUTE BY from_csv(at, 'a TIMESTAMP')",
      "CACHE TABLE c AS SELECT from_csv(at, 'a TIMESTAMP') AS v FROM t; SELECT * FROM c"
    )
    val undated = Seq(
      "from_json(at, 'a DATE, b TIMESTAMP_NTZ')",
      s"from_csv(at, 'a TIMESTAMP', map($format))",
      "CAST(struct(at, timestamp(id)) AS STRUCT<a: INT, b: TIMESTAMP>)",
      "TIMESTAMP '2027-01-04' < CAST('2027-01-05' AS TIMESTAMP)"
    ).map(value => s"SELECT $value AS v FROM t")
    for (query <- dated ++ undated) {
      val (nights, isKept) = (plans(query), undated.contains(query))
      assertEquals(Seq(true, isKept), nights.tail.map(_.stages.id == nights.head.stages.id), query)
      assertEquals(isKept, nights.head.isRepeatable, query)
    }
  }

  @Test def theSpecialDatesAreThoseOfTheNightInTheJobsTimeZone(): Unit = {
    val expected = Seq(
      "TIMESTAMP 'now'" -> "1970-01-02 08:00:00.000001",
      "TIMESTAMP_NTZ ' NOW '" -> "1970-01-02 08:00:00.000001",
      "TIMESTAMP_NTZ 'today'" -> "1970-01-02 00:00:00",
      "TIMESTAMP_LTZ 'tomorrow'" -> "1970-01-03 00:00:00",
      "DATE \"now\"" -> "1970-01-02",
      "CAST('yesterday' AS DATE)" -> "1970-01-01",
      "CAST('to' || 'day' AS TIMESTAMP_NTZ)" -> "1970-01-02 00:00:00",
      "to_timestamp('now')" -> "1970-01-02 08:00:00.000001",
      "TIMESTAMP '08:30'" -> "1970-01-02 08:30:00",
      "CAST('T1:02:03.4Z' AS TIMESTAMP)" -> "1970-01-01 10:02:03.4",
      "transform(array('8:30', '2027-01-04 8:30', '25:00'), it -> try_to_timestamp(it))" ->
        "[1970-01-02 08:30:00, 2027-01-04 08:30:00, null]",
      "'\uD83D\uDE9A' || DATE 'today'" -> "\uD83D\uDE9A1970-01-02",
      "\"DATE 'today'\"" -> "DATE 'today'"
    )
    val columns = expected.map { case (value, _) => s"string($value)" }.mkString(", ")
    val plan =
      planAt(s"SET spark.sql.session.timeZone=+09:00; SELECT $columns", 23 * 3600000000L + 1)
    val row = spark.rows(plan.physical).head.toSeq(plan.physical.schema)
    assertEquals(expected.map(_._2), row.map(_.toString))
  }

  @Test def whatSparksAnalyserEvaluatesSeesTheNightsTime(): Unit = {
    val views = "CREATE TEMP VIEW v19700103 AS SELECT id + 2 AS c19700103 FROM range(1);"
    val days = "(SELECT id, date_from_unix_date(int(id)) AS day FROM range(0, 5, 1, 1))"
    for (
      today <- Seq("current_date", "CURRENT_DATE()", "date(now())", "'today'::date");
      day = s"date_format($today, 'yyyyMMdd')";
      range = s"range(unix_date($today), (unix_date($today) + 1))";
      query <- Seq(
        s"SELECT /* \uD83D\uDE9A */ * FROM IDENTIFIER('v' || $day)",
        s"WITH c AS (SELECT identifier('c' || $day) FROM v19700103) SELECT * FROM c",
        s"CREATE TEMP VIEW w AS SELECT * FROM $range; SELECT * FROM w",
        s"CREATE TEMP FUNCTION f() RETURNS TABLE (id LONG) RETURN SELECT * FROM $range; SELECT * FROM f()",
        s"CREATE TEMP FUNCTION f(c19700103 INT) RETURNS INT RETURN IDENTIFIER('c' || $day); SELECT f(2)",
        s"SELECT * FROM $days PIVOT (sum(id) FOR day IN ($today AS tonight))"
      )
    ) {
      val plan = planAt(views + query, 2 * 86400000000L)
      assertEquals(
        "2",
        spark.rows(plan.physical).flatMap(_.toSeq(plan.physical.schema)).mkString,
        query
      )
      assertEquals(false, plan.isRepeatable, query)
    }
    assertEquals(
      true,
      planAt(s"$views SELECT * FROM IDENTIFIER('v' || 19700103), range(1 + 1)", 1).isRepeatable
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
      session.sessionState
        .executePlan(
          new SqlScript(session, Nil, new SeedsAndClock(session, 1, java.time.Instant.now))
            .prepare(text)
        )
        .executedPlan
    }
  }

  private def answer(text: String) = planOf(text).executeCollect().map(_.getString(0)).mkString
}
