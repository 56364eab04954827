package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.expression.AsInSpark
import carpool.spark.plan.JobSettings
import carpool.spark.plan.jobs.JobPlan
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.io.TempDir

/** The rows of a folder that Spark prunes reach no expression. The codes of day 1 are no numbers. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RejectedFoldersTest {
  private var jobs: LocalJobs = _
  private var root: Path = _

  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    root = folder
    val events =
      """SELECT id, if(id < 200, 'n/a', string(id % 100)) code, array(id) a,
        |  date_add(DATE '2026-01-01', int(id DIV 200)) day FROM range(0, 1000, 1, 1)""".stripMargin
    val calendar =
      """SELECT *, date_add(day, 1) next, timestamp(day) midnight FROM (
        |  SELECT date_add(DATE '2026-01-01', int(id)) day, if(id = 0, 'old', 'new') era, id + 60 n
        |  FROM range(5))""".stripMargin
    // A chunk of `events` has several folders, and a chunk of `daily` has one.
    jobs.load("events", events, chunks = 2, folderColumn = "day")
    jobs.load("daily", events, chunks = 5, folderColumn = "day")
    jobs.load("calendar", calendar, chunks = 1)
    // Stock Spark reads real folders, and reuses a broadcast to prune them.
    jobs.session.conf.set("spark.sql.exchange.reuse", true)
    jobs.session.conf.set("spark.sql.optimizer.dynamicPartitionPruning.enabled", true)
    val (files, days) = (folder.resolve("events").toString, folder.resolve("calendar").toString)
    jobs.session.sql(events).write.partitionBy("day").parquet(files)
    jobs.session.sql(calendar).write.parquet(days)
    for ((name, path) <- Seq("events" -> files, "daily" -> files, "calendar" -> days))
      jobs.session.read.parquet(path).createOrReplaceTempView(name)
  }

  @AfterAll def stop(): Unit = jobs.close()

  private def check(queries: String*) =
    AsInSpark.check(jobs)(queries ++ queries.map(_.replace("events", "daily")): _*)

  private val Later = "day >= DATE '2026-01-02'"

  @Test def aFilterTestsFoldersFirst(): Unit = check(
    Seq(
      s"int(code) > 50 AND $Later AND rand(1) + id > -1",
      s"floor(rand(1)) + int(code) > 51 AND $Later",
      "(int(code) > 1 AND day = '2026-01-02') OR (int(code) < 9 AND day = '2026-01-03')",
      s"int(code) BETWEEN 5 AND 50 AND exists(a, x -> x > 0) AND $Later",
      "int(code) > 50 AND day > (SELECT min(day) FROM calendar)",
      "(int(code) > 1 AND day = '2026-01-02') OR (id > 9 AND day = (SELECT max(day) FROM calendar))"
    ).map(test => s"SELECT id FROM events WHERE $test"): _*
  )

  @Test def aFilterWithRandPrunesFolders(): Unit = {
    val plan = jobs.plan(s"SELECT id FROM daily WHERE $Later AND rand(1) < 0.1")
    assert(plan.stages.scans.flatMap(_.snapshot.places) == (1 to 4))
  }

  @Test def noReplyHidesTheFoldersFromTheirJoin(): Unit = {
    jobs.load("orders", "SELECT id, sha2(string(id), 512) note FROM range(1000)")
    val large = "(SELECT * FROM events WHERE int(code) > 9)"
    for (rows <- Seq(large, s"(SELECT * FROM $large UNION ALL SELECT * FROM $large)")) {
      val sql =
        s"""SELECT /*+ BROADCAST(c), MERGE(o) */ o.id, e.code, o.note
           |FROM orders o JOIN $rows e USING (id) JOIN calendar c USING (day) WHERE era = 'new'""".stripMargin
      jobs.checked(sql, Map(JobSettings.RepliesKey -> "0"))
    }
  }

  @Test def aJoinTestsFoldersFirst(): Unit = {
    def joined(rows: String, on: String) =
      s"SELECT /*+ BROADCAST(c) */ e.* FROM ($rows) e JOIN calendar c ON $on WHERE era = 'new'"
    val large = "SELECT * FROM events WHERE int(code) > 50"
    check(
      joined(large, "e.day = c.day"),
      joined(large, "date_add(e.day, 1) = c.next"),
      joined(large, "e.day = date_sub(c.next, 1)"),
      joined(large, "e.day = c.midnight"),
      joined("SELECT * FROM events", "e.day = c.day AND int(e.code) = c.n"),
      joined(s"SELECT id, date_add(day, 1) d FROM ($large)", "e.d = c.next"),
      joined("SELECT day, sum(int(code)) FROM events GROUP BY day", "e.day = c.day"),
      joined("SELECT id, day, sum(int(code)) OVER (PARTITION BY day) FROM events", "e.day = c.day"),
      joined("SELECT day, explode(array(1, int(code))) FROM events", "e.day = c.day"),
      joined(s"$large UNION ALL $large", "e.day = c.day"),
      joined(s"$large AND exists(a, x -> x > 0) AND int(code) < 90", "e.day = c.day"),
      joined(
        """SELECT day, count(DISTINCT int(code)), count(DISTINCT id) FROM events GROUP BY day""",
        "e.day = c.day"
      ),
      s"SELECT id FROM ($large) WHERE day IN (SELECT day FROM calendar WHERE era = 'new')"
    )
  }

  @Test def soDoesOneAboveAnotherJoin(): Unit = check(
    Seq("e", "r").map { side =>
      s"""SELECT /*+ BROADCAST(c) */ j.id FROM (
         |  SELECT /*+ BROADCAST($side) */ e.* FROM events e JOIN range(60) r ON int(code) = r.id) j
         |JOIN calendar c USING (day) WHERE era = 'new'""".stripMargin
    }: _*
  )

  @Test def soDoesOneWhoseSideOnlySparkWouldBroadcast(): Unit =
    AsInSpark.check(jobs, Map("spark.sql.autoBroadcastJoinThreshold" -> "1"))(
      "SELECT id FROM events JOIN calendar USING (day) WHERE era = 'new' AND int(code) > 50"
    )

  @Test def soDoesOneThatCouldShareAShuffle(): Unit = {
    val sql =
      """SELECT /*+ BROADCAST(c) */ e.* FROM (SELECT id, day, sum(int(code)) FROM events GROUP BY 1, 2) e
        |JOIN calendar c USING (day) WHERE era = 'new'""".stripMargin
    val other = "SELECT id, day, code, rank() OVER (PARTITION BY id ORDER BY code) FROM events"
    val plans = Seq(sql, other, other).map(jobs.plan(_, Map(JobSettings.MinRowsToSplitKey -> "0")))
    assertEquals(jobs.onStockSpark(sql), jobs.runWith(plans).sorted)
  }

  /** As a program or a script on a lake plans it. */
  @Test def soDoesOneOfFilesThatAreReadInPlace(): Unit = for (
    threshold <- Seq("2m", "1");
    sql <- Seq(
      """SELECT id FROM events e JOIN calendar c ON e.day = c.day AND id % 100 = n
        |WHERE era = 'new' AND int(code) > 50""".stripMargin,
      "SELECT id FROM events JOIN calendar USING (day) WHERE era = 'new' AND int(code) > 50",
      """SELECT day, sum(int(code)) FROM events GROUP BY day
        |HAVING day IN (SELECT day FROM calendar WHERE era = 'new')""".stripMargin
    )
  ) {
    val expected = jobs.onStockSpark(sql)
    val program = jobs.session.newSession()
    program.conf.set("spark.sql.autoBroadcastJoinThreshold", threshold)
    for (name <- Seq("events", "calendar"))
      program.read.parquet(root.resolve(name).toString).createTempView(name)
    val query = program.sql(sql).queryExecution.executedPlan
    assertEquals(expected, program.withActive(jobs.run(JobPlan.stagesOf(query, ""))).sorted, sql)
  }

  /** Whichever day the limit picks, it has 200 rows. */
  @Test def theJoinGetsTheRowsByWhichFoldersWerePruned(): Unit = {
    val visits = "SELECT id, date_add(DATE '2026-01-01', int(id % 5)) day FROM range(0, 5000, 1, 1)"
    jobs.load("visits", visits)
    val settings =
      Map("spark.sql.autoBroadcastJoinThreshold" -> "2000", JobSettings.MinRowsToSplitKey -> "0")
    for (first <- 0 until 3) {
      val sql =
        s"""SELECT count(*) FROM daily JOIN (
           |  SELECT v.day FROM visits v JOIN visits w USING (id)
           |  WHERE w.id % 999 = $first AND w.day > DATE '2020-01-01' LIMIT 1) USING (day)""".stripMargin
      assertEquals(Seq("200"), jobs.run(sql, settings).sorted, sql)
    }
  }
}
