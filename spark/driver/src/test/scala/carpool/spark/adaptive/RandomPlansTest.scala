package carpool.spark.adaptive

import scala.jdk.CollectionConverters._
import scala.util.Random

import carpool.metadata.jobs.JobRecord
import carpool.spark.kept.NightAfterNight
import carpool.spark.plan.JobSettings.{MinRowsToSplitKey, RepliesKey}
import carpool.spark.task.Choice
import org.junit.jupiter.api.{BeforeAll, Test}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}

/**
 * Draws queries above rows that one rule lays out otherwise, and runs each alone and in a night. Both
 * runs must give DuckDB's rows and the reference's bytes. `-Dplans.seed=7` draws other queries.
 */
class RandomPlansTest extends NightAfterNight {
  import RandomPlansTest._

  @BeforeAll def loadTables(): Unit = {
    def load(table: String, rows: String, options: String = "") = {
      sql(s"CREATE TABLE $table AS $rows")
      sql(s"COPY $table TO '${root.resolve(table)}' (FORMAT parquet $options)")
      local.load(table, root.resolve(table), "--chunk-bytes", "12000")
    }
    load(
      "scans",
      """SELECT i AS id, nullif((hash(i) % 3000)::BIGINT, 7) AS parcel, i % 5 AS leg,
        |  if(i % 2 = 0, 0, i % 50) AS hub, 'n' || i % 997 AS note, i // 3000 AS day
        |FROM range(24000) t(i)""".stripMargin,
      ", PARTITION_BY day"
    )
    load("legs", "SELECT i // 3 AS parcel, i % 3 AS leg, i % 89 AS km FROM range(9000) t(i)")
    load("parcels", "SELECT i AS parcel, i % 500 AS client FROM range(3000) t(i)")
    // The queries that draw values have the same result for any values.
    sql("CREATE MACRO rand(seed) AS 0.5")
  }

  @Test def aboveAJoinWithAReply(): Unit = above(
    "SELECT id, parcel AS k, leg AS j, km AS n, note FROM scans JOIN legs USING (parcel, leg)",
    s"SET $RepliesKey = 0; $NoBroadcasts"
  )(stagesOf(_).exists(_.endsWith("as a reply")))

  @Test def aboveAJoinWithAHotKey(): Unit = above(
    "SELECT id, hub AS k, leg AS j, client AS n, note FROM scans JOIN parcels p ON hub = p.parcel"
  )(stagesOf(_).contains("scans to lanes(scans.hub)"))

  @Test def aboveAJoinWithASmallSide(): Unit = above(
    "SELECT id, parcel AS k, leg AS j, hub AS n, note FROM scans JOIN parcels USING (parcel) WHERE client < 4",
    s"$Thresholds SET spark.sql.autoBroadcastJoinThreshold = 1000;"
  )(made(Choice.Broadcasts))

  @Test def aboveAJoinThatKeepsItsPartitions(): Unit = above(
    "SELECT id, parcel AS k, leg AS j, km + client AS n, note " +
      "FROM scans JOIN parcels USING (parcel) JOIN legs USING (parcel, leg)"
  )(stagesOf(_).contains("legs to hash(legs.parcel)"))

  @Test def aboveAWindowWithAHotKey(): Unit = above(
    "SELECT id, hub AS k, place % 5 AS j, place % 89 AS n, note " +
      "FROM (SELECT *, rank() OVER (PARTITION BY hub ORDER BY id) AS place FROM scans) WHERE place % 7 > 0"
  )(made(Choice.SplitWindows))

  @Test def aboveAPrunedScan(): Unit = above(
    "SELECT id, parcel AS k, leg AS j, hub AS n, note FROM scans WHERE day = (SELECT max(leg) FROM legs)"
  )(made(Choice.PrunedScans))

  /** @param rows has the columns `k`, `j`, `n` and `note`, and a unique `id` */
  private def above(rows: String, settings: String = Thresholds + NoBroadcasts)(
      hasFired: JobRecord => Boolean
  ): Unit = local.withDriver() { driver =>
    driver.serve()
    val random = new Random(java.lang.Long.getLong("plans.seed", 1L) ^ rows.hashCode)
    val jobs = queries(random).map { case (name, rest) =>
      name -> s"$settings WITH v AS ($rows) $rest"
    }
    for (job @ (name, text) <- jobs) {
      println(text)
      val alone = run(driver, Seq(job), again = true)(name)
      assertEquals(name != DrawnTwice, hasFired(alone), s"$text had ${stagesOf(alone)}")
    }
    val beside = Seq("parcel", "hub").map { key =>
      s"by_$key" -> s"$settings SELECT id, leg, hub, note, lag(id) OVER (PARTITION BY $key ORDER BY id) AS x FROM scans"
    }
    val night = run(driver, jobs ++ beside, again = true)
    assertTrue(jobs.exists(job => night(job._1).stages.asScala.exists(_.sharedBy > 1)))
  }

  private def stagesOf(job: JobRecord) = job.stages.asScala.map(_.description)

  private def made(kind: String)(job: JobRecord) = !job.output.choices.ofKind(kind).isEmpty
}

private object RandomPlansTest {
  private val NoBroadcasts = "SET spark.sql.autoBroadcastJoinThreshold = -1;"

  /** From 1,024 rows on, the samples of joins are thinned. */
  private val Thresholds = s"SET $MinRowsToSplitKey = 1100; SET spark.sql.shuffle.partitions = 6;"

  /** The job beneath which no rule may change anything. */
  private val DrawnTwice = "drawn_twice"

  /** By name, the rest of a query that begins by defining the view `v`. */
  private def queries(random: Random): Seq[(String, String)] = {
    def any(choices: String*) = choices(random.nextInt(choices.size))
    val ranking = any(
      "rank() OVER (PARTITION BY k ORDER BY j)",
      "dense_rank() OVER (PARTITION BY k ORDER BY j)"
    )
    val sets = any("ROLLUP (j)", "CUBE (k, j)", "GROUPING SETS ((k), (k, j))")
    val counted = any("CASE WHEN n > 9 THEN note END", "n % 7", "id + n")
    Seq(
      "ranking" ->
        s"SELECT * FROM (SELECT *, $ranking AS r FROM v) WHERE r ${any("= 1", "<= 2", "< 4")}",
      "sort_aggregate" ->
        s"SELECT k, ${any("min", "max")}(note) AS a, sum(n) AS b FROM v GROUP BY ${any("k", "k, j")}",
      "grouping_sets" ->
        s"SELECT j, count(DISTINCT $counted) AS a, ${any("count(*)", "max(note)", "count(DISTINCT n)")} AS b FROM v GROUP BY $sets",
      "two_readers" -> any(
        "SELECT id, note FROM v WHERE n < 9 UNION ALL SELECT id + n, 'other' FROM v WHERE j = 1",
        "SELECT id, note, most FROM v JOIN (SELECT j, max(n) AS most FROM v GROUP BY j) USING (j)"
      ),
      DrawnTwice -> (s", d AS (SELECT *, rand(${random.nextInt(99)}) AS x FROM v) " + any(
        "SELECT count(note) > 0 AS found FROM d WHERE x = (SELECT max(x) FROM d)",
        "SELECT /*+ COALESCE(1) */ id FROM d WHERE x < 0.8 UNION ALL SELECT id FROM d WHERE x >= 0.8"
      ))
    )
  }
}
