package carpool.spark.expression

import java.nio.file.Path

import carpool.spark.adaptive.LocalJobs
import carpool.spark.plan.{JobSettings, ToHolders}
import org.apache.spark.sql.execution.ExpandExec
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.io.TempDir

/** No expression is evaluated for a row that Spark spares it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GuardsTest {
  private var jobs: LocalJobs = _

  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    // Where `qty` is 0, `flag` is null. In shop 0 it is always 0.
    val orders =
      """SELECT *, if(qty = 0, NULL, true) flag, array(shop) tags, named_struct('s', shop) place,
        |  if(qty = 0, 'n/a', string(price)) code, timestamp_seconds(shop * 3600) at
        |FROM (SELECT id, id % 40 shop, id % 23 price, id % 40 % 5 qty,
        |  id / 10D a, 0.2D b, 0.3D c FROM range(8000))""".stripMargin
    AsInSpark.load(jobs, "t", orders, chunks = 8)
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def check(queries: String*) = AsInSpark.check(jobs)(queries: _*)

  private def over(limit: Int) = s"qty <> 0 AND price / qty > $limit"

  @Test def aFilterBeforeASort(): Unit = check(
    "SELECT id FROM t WHERE qty <> 0 AND price / qty BETWEEN 2 AND 5 SORT BY id",
    "SELECT id FROM t WHERE qty = 0 OR price / qty < 1 OR price / qty > 9 SORT BY id",
    "SELECT shop, median(id) FROM t WHERE code <> 'n/a' AND CAST(code AS INT) BETWEEN 3 AND 20 GROUP BY 1"
  )

  @Test def columnsAndSortKeys(): Unit = check(
    s"SELECT id, ${over(1)} FROM t SORT BY ${over(2)}",
    s"SELECT id, price, qty FROM t SORT BY ${over(1)}, ${over(2)}"
  )

  @Test def filterClauses(): Unit = check(
    Seq(
      s"count(*) FILTER (WHERE ${over(1)}), count(*) FILTER (WHERE ${over(5)})",
      s"sum(id) FILTER (WHERE ${over(1)} AND price / qty < 9)",
      s"sum(price DIV qty) FILTER (WHERE ${over(1)}), max(int(${over(2)}))",
      "count(*) FILTER (WHERE flag AND price / qty > 1)",
      "sum(price DIV qty) FILTER (WHERE flag), first(id) FILTER (WHERE flag AND int(code) < 0)",
      // The two sums of doubles round differently.
      "count(*) FILTER (WHERE a + b + c = a + 0.5), sum(id) FILTER (WHERE a + (b + c) = a + 0.5)"
    ).map(calls => s"SELECT shop, $calls FROM t GROUP BY shop"): _*
  )

  @Test def filterClausesOutsideWholeStageCode(): Unit = check(
    s"""SELECT shop, count(*) FILTER (WHERE ${over(1)}), sum(if(qty <> 0, price DIV qty, 0)),
       |  max(size(filter(tags, x -> x > 3))) FROM t GROUP BY shop""".stripMargin
  )

  @Test def longArgumentsWithCommonPartsCompileOutsideWholeStageCode(): Unit = {
    val quotient = "CAST(CAST(price AS DECIMAL(38, 20)) / qty AS BIGINT)"
    check(
      s"""SELECT shop, avg(int(qty = 0 OR $quotient < 1 OR $quotient > 11)),
         |  max(size(filter(tags, x -> x > 3))) FROM t WHERE qty > 0 GROUP BY shop""".stripMargin
    )
  }

  @Test def theResultsOfAnAggregate(): Unit = check(
    Seq("shop", "tags", "place", "window(at, '1 hour')").flatMap { key =>
      Seq(
        s"SELECT $key, sum(price) / sum(qty) FROM t GROUP BY $key HAVING sum(qty) <> 0",
        s"SELECT $key, avg(price) / sum(qty) FROM t GROUP BY $key HAVING sum(qty) <> 0",
        s"""SELECT sum(price) / sum(qty), 1 + sum(price) / sum(qty) FROM t GROUP BY $key
           |HAVING sum(qty) <> 0""".stripMargin,
        s"""SELECT sum(qty) <> 0 AND sum(price) / sum(qty) > 1,
           |  sum(qty) <> 0 AND sum(price) / sum(qty) > 5 FROM t GROUP BY $key""".stripMargin
      )
    }: _*
  )

  @Test def distinctValuesThatAreSentAsCombinations(): Unit = {
    val sql =
      s"SELECT id % 60, count(DISTINCT ${over(1)}), count(DISTINCT ${over(1)}.01) FROM t GROUP BY 1"
    val last = jobs.checked(sql).last
    assert(last.plan.exists(_.isInstanceOf[ExpandExec]), "the reducer makes the copies")
  }

  @Test def projectionsAroundAWindowWithAReply(): Unit = {
    val (low, high) = (over(1), over(5))
    val sql =
      s"""SELECT * FROM (
         |  SELECT id, low, $high AS high, n, rank() OVER (PARTITION BY shop ORDER BY n, id) r FROM (
         |    SELECT id, shop, price, qty, n, $low AS low,
         |      count(*) OVER (PARTITION BY shop ORDER BY n) m FROM (
         |      SELECT *, sum(id) OVER (PARTITION BY shop ORDER BY id) n FROM t)
         |  ) WHERE m > 1)
         |WHERE r < 99""".stripMargin
    val last = jobs.checked(sql, LocalJobs.NoBroadcasts + (JobSettings.RepliesKey -> "0")).last
    assert(last.lineage.exists(ToHolders.of(_).nonEmpty))
  }
}
