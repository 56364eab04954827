package carpool.spark.plan

import java.nio.file.Path

import carpool.spark.plan.ParcelTables.NoBroadcasts
import carpool.spark.plan.jobs.PlanRules
import carpool.spark.plan.rules.RuleLog
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** Each rule gives stock Spark's rows, and sends less where it should. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FewerExchangesTest {
  private var tables: ChunkedTables = _

  @BeforeAll def load(@TempDir dir: Path): Unit = {
    tables = new ChunkedTables(dir)
    ParcelTables.loadInto(tables)
    tables.load(
      "log",
      _.sql("SELECT id, sha2(string(id), 256) AS text FROM range(0, 50000, 1, 11)")
    )
  }

  @AfterAll def close(): Unit = tables.close()

  private def checked(sql: String): ChunkedTables.Run = {
    val run = tables.run(NoBroadcasts + sql)
    assertEquals(tables.stockRows(sql).sorted, run.rows.sorted, sql)
    assertTrue(run.rows.nonEmpty)
    run
  }

  private def asSparkPlansIt(sql: String) = {
    val rules = Seq("SmallerJoinsFirst", "EarlyLookups", "KeptPartitions", "FiltersAtHolders")
    tables.run(NoBroadcasts + ChunkedTables.without(rules: _*) + sql)
  }

  private val Windowed =
    "(SELECT *, max(at) OVER (PARTITION BY truck ORDER BY id ROWS 1 PRECEDING) AS latest FROM scans) s"

  @Test def aJoinUsesThePartitionsThatAWindowLeft(): Unit =
    for (kind <- Seq("INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI")) {
      val on = "ON p.at = s.latest AND p.truck = s.truck"
      assertEquals(
        2,
        checked(s"SELECT s.id, s.latest FROM $Windowed $kind JOIN pings p $on").shuffles
      )
      assertEquals(2, checked(s"SELECT p.speed FROM pings p $kind JOIN $Windowed $on").shuffles)
    }

  @Test def aLaterJoinOnAllThoseKeysStillMeetsItsRows(): Unit = checked(
    s"""SELECT s.id, p.speed, q.speed AS again FROM $Windowed
       |JOIN pings p ON p.truck = s.truck AND p.at = s.latest
       |JOIN pings q ON q.truck = s.truck AND q.at = s.latest""".stripMargin
  )

  @Test def aLargerTableIsNotShuffledByTheFewKeysOfASmallerOne(): Unit = {
    val sql = """SELECT s.id, p.n FROM scans s JOIN (SELECT *, count(*) OVER (PARTITION BY truck) n
                |FROM pings) p ON p.truck = s.truck AND p.at = s.at""".stripMargin
    assertEquals(3, checked(sql).shuffles)
  }

  @Test def aDimensionMeetsItsOwnLookupBeforeItMeetsTheFacts(): Unit =
    for (
      between <- Seq("", "LEFT JOIN pings t ON t.truck = s.truck AND t.at = s.at");
      kind <- Seq("INNER", "LEFT")
    ) {
      val sql =
        s"""SELECT s.note, p.label, c.since FROM scans s JOIN parcels p ON p.parcel = s.parcel
                   |$between $kind JOIN customers c ON c.customer = p.customer""".stripMargin
      val (run, before) = (checked(sql), asSparkPlansIt(sql))
      def withNotes(of: ChunkedTables.Run) =
        of.last.lineage.count(_.schema.exists(_.name == "note"))
      assertEquals(withNotes(before) - 1, withNotes(run), sql)
    }

  @Test def aLookupStaysAfterAnOuterJoinOrAFilterOfTheFacts(): Unit =
    for (from <- Seq("scans s LEFT", "(SELECT * FROM scans WHERE id < 90) s")) {
      val sql = s"""SELECT s.note, c.since FROM $from JOIN parcels p ON p.parcel = s.parcel
                   |LEFT JOIN customers c ON c.customer = p.customer""".stripMargin
      val log = new RuleLog
      log.watch(checked(sql))
      assertEquals(
        Nil,
        PlanRules.All.filter(it => it.changesBytes && !it.isRequired).filter(log.hasFired)
      )
    }

  @Test def aColumnWithTwoNamesIsSentOnce(): Unit = {
    val run = checked(
      """SELECT note AS a, note AS b, at AS later, 7 AS seven, upper(kind) AS c, upper(kind) AS d,
        |lag(at) OVER (PARTITION BY truck ORDER BY at, id) AS earlier FROM scans""".stripMargin
    )
    assertEquals(Set("a", "c", "at", "truck", "id"), run.last.inputs.head.schema.names.toSet)
  }

  @Test def rowsThatAFilterWillDropCarryOnlyWhatTheWindowReads(): Unit = {
    def where(test: String) = checked(
      s"""SELECT * FROM (SELECT id, kind, note, count(weight) OVER (PARTITION BY truck ORDER BY id) AS n
         |FROM scans) WHERE $test""".stripMargin
    )
    val all = where("kind > 'A'").shuffledBytes
    assertTrue(where("kind = 'LOST' AND n > 3").shuffledBytes < all / 2)
    assertEquals(all, where("kind = 'LOST' OR n > 3").shuffledBytes)
  }

  @Test def aShuffleThatTwoBranchesReadIsStillSentOnce(): Unit = {
    val sql =
      """WITH w AS (SELECT id, kind, note, count(weight) OVER (PARTITION BY truck ORDER BY id) AS n FROM scans)
        |SELECT * FROM w WHERE kind = 'IN' UNION ALL SELECT * FROM w WHERE kind = 'OUT'""".stripMargin
    assertEquals(1, checked(sql).shuffles)
    assertEquals(1, tables.run(s"SET ${JobSettings.RepliesKey} = 0; $sql").shuffles)
  }

  @Test def aCoalescedTableIsFilteredAtItsHoldersIntoTheSameFiles(): Unit =
    for (tasks <- Seq(1, 2, 4, 7)) {
      val sql = s"SELECT /*+ COALESCE($tasks) */ * FROM log WHERE id % 200 = 0"
      val run = checked(sql)
      assertTrue(run.last.scans.isEmpty)
      assertEquals(asSparkPlansIt(sql).rowsByFile, run.rowsByFile)
    }

  @Test def aCoalescedTableOfWhichMostIsLeftIsFetched(): Unit =
    assertTrue(
      tables.run("SELECT /*+ COALESCE(2) */ * FROM log WHERE id % 200 > 0").last.scans.nonEmpty
    )
}
