package carpool.spark.plan.rules

import java.nio.file.Path

import carpool.spark.adaptive.LocalJobs
import org.junit.jupiter.api.{AfterAll, BeforeAll, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir
import org.junit.jupiter.params.ParameterizedTest
import org.junit.jupiter.params.provider.ValueSource

/** Stock Spark gets these wrong, so the expected rows are its rows for the intervals as text. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class IntervalKeysTest {
  private val Interval = "if(b, make_interval(0, g, 0, id % 2, 0, 0, g), null)"
  private var jobs: LocalJobs = _

  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    jobs.load(
      "t",
      "SELECT int(id) id, pmod(hash(id), 13) g, hash(id, 1) > 0 b FROM range(3000)"
    )
  }

  @AfterAll def stop(): Unit = jobs.close()

  @ParameterizedTest
  @ValueSource(strings =
    Array(
      "SELECT min(id), count(*) FROM v GROUP BY struct(i, g)",
      "SELECT string(i), g, count(*), count(i) FROM v GROUP BY i, g",
      "SELECT string(a), string(m) FROM (SELECT array(s, null) a, map(g, s) m FROM v GROUP BY 1, 2)",
      "SELECT string(s) FROM (SELECT DISTINCT s FROM v)",
      "SELECT string(s.i), count(*) FROM v GROUP BY ROLLUP (s, b)",
      "SELECT count(*) FROM v GROUP BY struct(i, if(id % 3 = 0, -0D, 0D))",
      "SELECT g, count(DISTINCT s), size(collect_list(DISTINCT s)) FROM v GROUP BY g",
      "SELECT count(DISTINCT s), count(DISTINCT i), count(DISTINCT g) FROM v",
      "SELECT g, count(DISTINCT i), size(collect_set(s)), string(mode(s)) FROM (SELECT /*+ REPARTITION(2) */ * FROM v) GROUP BY g",
      "SELECT string(s) FROM (SELECT s FROM v EXCEPT ALL SELECT s FROM v WHERE id > 40)",
      "SELECT string(s) FROM (SELECT /*+ REPARTITION(2) */ s FROM (SELECT s FROM v UNION SELECT s FROM v))"
    )
  )
  def equalKeysWithNullIntervalsAreOneGroup(query: String): Unit = {
    def over(value: String) =
      s"WITH v AS (SELECT *, struct(i, g) s FROM (SELECT *, $value i FROM t)) $query"
    assertEquals(jobs.onStockSpark(over(s"string($Interval)")), jobs.run(over(Interval)).sorted)
  }
}
