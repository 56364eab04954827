package carpool.spark.expression

import java.nio.file.Path

import carpool.spark.adaptive.LocalJobs
import carpool.spark.operators.{PagedRows, SortInputs}
import carpool.spark.plan.rules.Repeatable
import org.apache.spark.sql.execution.{
  ApplyColumnarRulesAndInsertTransitions,
  CollapseCodegenStages
}
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir

/** An expression sees the values of a table or a shuffle as Spark's unsafe rows would give them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ValuesTest {
  private var jobs: LocalJobs = _

  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder, "spark.sql.extensions" -> classOf[NullCounter].getName)
    val nested =
      """SELECT id, array(1, n, 3) a, map(2, n, 1, 7) m, named_struct('n', n, 'a', array(n)) s,
        |  array(array(n), NULL) aa, array(named_struct('n', n), NULL) pairs, map('k', string(n)) ms
        |FROM (SELECT id, nullif(int(id % 4), 1) n FROM range(300))""".stripMargin
    AsInSpark.load(jobs, "t", nested, chunks = 2)
    // The first chunk has only values that fit a long.
    val decimals =
      """SELECT id, CAST(if(id < 10, 0, id) AS DECIMAL(38, 20)) fee,
        |  CAST(if(id < 15, 0.999999999999999999, id * 1000) AS DECIMAL(38, 18)) nearly,
        |  CAST(0 AS DECIMAL(5, 2)) zero FROM range(20)""".stripMargin
    AsInSpark.load(jobs, "d", decimals, chunks = 2)
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def check(queries: String*) = AsInSpark.check(jobs)(queries: _*)

  @Test def lambdasBeforeASortSeeNulls(): Unit = check(
    "SELECT id, filter(a, x -> x IS NOT NULL), array_compact(a) FROM t SORT BY id",
    "SELECT id FROM t WHERE exists(a, x -> x IS NULL) SORT BY id",
    "SELECT id, map_filter(m, (k, v) -> v IS NULL), transform(s.a, x -> x + 1) FROM t SORT BY id",
    "SELECT id % 3, median(aggregate(a, 1, (p, x) -> p * coalesce(x, 5))) FROM t GROUP BY 1"
  )

  @Test def soDoesALambdaInASortKey(): Unit = {
    val sql = "SELECT id, a FROM t SORT BY exists(a, x -> x IS NULL) DESC, id"
    assert(jobs.run(sql).parts.head.head.startsWith("1|"))
  }

  @Test def soDoFunctionsWithGeneratedCode(): Unit = check(
    (for {
      value <- Seq(
        "map_concat(m, map(9, 9))",
        "map_from_arrays(array(1, 2, 3), a)",
        "map_from_entries(map_entries(m))",
        "array_insert(a, 2, 9)",
        "concat(a, a)",
        "reverse(a)",
        "slice(a, 2, 2)",
        "array_union(aa, aa)",
        "array_distinct(pairs)",
        "array_except(aa, array(array(0)))",
        "flatten(array(a))",
        "to_json(s)",
        "string(m)",
        "hash(a, s)",
        "arrays_zip(a, aa)",
        "string(to_variant_object(s))",
        "sort_array(pairs)",
        "array_max(aa)",
        "map_values(ms)",
        "pairs.n",
        "array_repeat(s, 2)",
        "map(s, m)"
      )
      rows <- Seq("t", "(SELECT /*+ REPARTITION(3, id) */ * FROM t)")
    } yield s"SELECT id, $value FROM $rows"): _*
  )

  @Test def soDoesCodeThatReadsAMapAsHivesFunctionsDo(@TempDir folder: Path): Unit = {
    val session = jobs.session
    val files = folder.resolve("t").toString
    session.table("t").write.parquet(files)
    session.read.parquet(files).createTempView("lake")
    for (
      sql <- Seq(
        "SELECT id, nulls_in_map(m) FROM lake",
        "SELECT id, nulls_in_map(m) FROM lake SORT BY id"
      )
    ) {
      val sparks = session.sql(sql).queryExecution.sparkPlan
      val transitions = ApplyColumnarRulesAndInsertTransitions(Nil, outputsColumnar = false)
      val ours =
        CollapseCodegenStages()(PagedRows.within(transitions(SortInputs(Repeatable(sparks)))))
      assertEquals(75, ours.executeCollect().map(_.getInt(1)).sum, sql)
    }
  }

  /** Stock Spark is wrong here: it puts the maps that have a null with those that have a 0. */
  @Test def aMapByWhichRowsAreGroupedKeepsItsNulls(): Unit = {
    val reordered = "SELECT if(id % 3 = 0, map(1, 7, 2, s.n), m) m FROM t"
    val groups = Seq("0", "2", "3", "null").map(value => s"$value|75")
    for (
      sql <- Seq(
        s"SELECT m[2], n FROM (SELECT m, count(*) n FROM ($reordered) GROUP BY m)",
        s"SELECT k.m[2], n FROM (SELECT struct(m) k, count(*) n FROM ($reordered) GROUP BY k)",
        s"SELECT k[0][2], n FROM (SELECT array(m) k, count(*) n FROM ($reordered) GROUP BY k)"
      )
    ) assertEquals(groups, jobs.run(sql).sorted, sql)
    check("SELECT ms, count(*) FROM t GROUP BY ms")
  }

  /** Stock Spark computes only one of each pair. */
  @Test def sumsOfDoublesKeepTheirBrackets(): Unit = {
    jobs.load("numbers", "SELECT 1 k, 1e300D a, -1e300D b, 1D c, 0D z", chunks = 1)
    for (
      (sql, row) <- Seq(
        "SELECT max((a + b) + c), min(a + (b + c)) FROM numbers GROUP BY k" -> "1.0|0.0",
        "SELECT sum((a + b) + c), sum(a + (b + c)) FROM numbers" -> "1.0|0.0",
        "SELECT a + b + c x, a + c + b y FROM numbers DISTRIBUTE BY x" -> "1.0|0.0",
        "SELECT a + b + c + 1, max(a + c + b) FROM numbers GROUP BY a + b + c" -> "2.0|0.0",
        "SELECT a * a * z, a * (a * z) FROM numbers" -> "NaN|0.0"
      )
    ) assertEquals(Seq(row), jobs.run(sql).sorted, sql)
  }

  @Test def wideDecimalsAreCastAsInSpark(): Unit = check(
    "SELECT id, CAST(fee AS BIGINT), CAST(fee AS INT) FROM d",
    "SELECT id, CAST(nearly AS INT) FROM d",
    "SELECT id, sum(CAST(CAST(zero * zero AS DECIMAL(38, 20)) AS BIGINT)) FROM d GROUP BY id"
  )
}
