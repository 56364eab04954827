package carpool.spark.adaptive

import java.nio.file.Path

import scala.util.Random

import carpool.spark.adaptive.LocalJobs.Result
import carpool.spark.plan.{JobSettings, RunOrder, Stage, ToHolders}
import carpool.spark.task.BlockSource
import org.junit.jupiter.api._
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.io.TempDir

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class NeighbourKeysTest {
  private val Sampled = Map(JobSettings.MinRowsToSplitKey -> "900")
  private val Unsampled = Map(JobSettings.MinRowsToSplitKey -> s"${Long.MaxValue}")
  private val WithReplies = Map(JobSettings.RepliesKey -> "0")

  private val Resent =
    "SELECT hub, count(*), max(n) FROM (SELECT event, hub, count(*) n FROM t GROUP BY 1, 2) GROUP BY 1"

  private var jobs: LocalJobs = _

  /** Events ascend, but one row in 50 repeats an event of another chunk, and some have none. */
  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    jobs.load(
      "t",
      """SELECT id, if(id % 997 = 0, NULL, e * 3 - 100000) AS event, int(e) AS small, string(e) AS text,
        |  pmod(hash(e), 5) AS hub, if(id % 2 = 0, id DIV 2, id * 1000000007) AS clumped,
        |  pmod(hash(id), 1000) / 7D AS x
        |FROM (SELECT id, if(id % 50 = 0, id DIV 3, id) AS e FROM range(96000))""".stripMargin,
      chunks = 8
    )
  }

  @AfterAll def stop(): Unit = jobs.close()

  @Test def anAggregateThatIsRegroupedSendsFewerBytes(): Unit = {
    val result = checked(Resent)
    val (near, scattered) = (bytes(first(result)), bytes(first(jobs.run(Resent, Unsampled))))
    assertTrue(keepsNeighbours(result))
    assertTrue(near.sum < 0.7 * scattered.sum, s"$near, and before $scattered")
    assertTrue(near.max < 1.5 * near.sum / near.size, s"$near")
  }

  @Test def distinctCountsAndWindowsKeepNeighboursToo(): Unit = for (
    sql <- Seq(
      "SELECT count(DISTINCT event) FROM t",
      "SELECT hub = 1, count(DISTINCT event), count(DISTINCT small) FROM t GROUP BY 1",
      "SELECT n, count(*) FROM (SELECT count(*) n FROM t GROUP BY small, text) GROUP BY 1",
      "SELECT hub, max(gap) FROM (SELECT hub, id - lag(id) OVER (PARTITION BY small ORDER BY hub) gap FROM t) GROUP BY 1"
    )
  ) assertTrue(keepsNeighbours(checked(sql)), sql)

  @Test def aRequestKeepsNeighboursAndIsStillReadFromSortedRuns(): Unit = {
    val sql = """SELECT id, text, x FROM (
                |  SELECT *, row_number() OVER (PARTITION BY event ORDER BY hub) n FROM t) WHERE n = 1"""
    val result = checked(sql.stripMargin, WithReplies)
    val reply = result.last.lineage.find(ToHolders.of(_).nonEmpty).get
    assertTrue(keepsNeighbours(result))
    assertTrue(new RunOrder(first(result)).helps(reply))
  }

  @Test def aShuffleStaysIfItsPartitionsShowInTheOutput(): Unit = for (
    sql <- Seq(
      "SELECT event, count(*) FROM t GROUP BY 1",
      "SELECT hub, sum(x) FROM (SELECT event, hub, max(x) x FROM t GROUP BY 1, 2) GROUP BY 1",
      "SELECT n, first(event) FROM (SELECT event, count(*) n FROM t GROUP BY 1) GROUP BY 1",
      "SELECT p, count(*) FROM (SELECT spark_partition_id() p FROM (SELECT DISTINCT event FROM t)) GROUP BY 1",
      "SELECT *, row_number() OVER (PARTITION BY hub ORDER BY hub) FROM (SELECT DISTINCT event, hub FROM t)"
    )
  ) assertFalse(keepsNeighbours(jobs.run(sql, Sampled)), sql)

  @Test def aShuffleStaysIfItsKeysHaveNoOrderOrLieInAClump(): Unit = for (
    sql <- Seq(
      "SELECT max(n) FROM (SELECT count(*) OVER (PARTITION BY xxhash64(id)) n FROM t)",
      "SELECT count(DISTINCT clumped) FROM t WHERE id % 2 = 1 OR id % 10 < 8"
    )
  ) {
    val result = checked(sql)
    assertEquals(2, result.probes.count(_.plan.isInstanceOf[ValueStepsExec]), sql)
    assertFalse(keepsNeighbours(result), sql)
  }

  @Test def aShuffleThatIsSharedStaysShared(): Unit = {
    val window = "SELECT hub, lag(id) OVER (PARTITION BY event ORDER BY id) AS before FROM t"
    for (sql <- Seq(Resent, s"SELECT hub, max(before) FROM ($window) GROUP BY 1"))
      assertFalse(keepsNeighbours(jobs.runWith(Seq(sql, window).map(jobs.plan(_, Sampled)))), sql)
  }

  @Test def randomQueriesGiveSparksRowsInTheSameFiles(): Unit = {
    val random = new Random(Integer.getInteger("neighbours.seed", 1).longValue)
    def pick(values: String*) = values(random.nextInt(values.size))
    val changed = Seq.fill(12) {
      val keys = pick("event", "small", "hub, event", "event, text", "-id", "id DIV 3, hub")
      val rows = pick("t", "t WHERE hub > 0", "t WHERE event IS NOT NULL")
      val inner = pick(
        s"SELECT min(hub) g, ${pick("count(*)", "max(id)", "count(DISTINCT x)")} v FROM $rows GROUP BY $keys",
        s"SELECT hub g, ${pick("lag(id)", "id * row_number()")} OVER (PARTITION BY $keys ORDER BY hub) v FROM $rows"
      )
      keepsNeighbours(checked(s"SELECT count(v), sum(v) FROM ($inner) ${pick("", "GROUP BY g")}"))
    }
    assertTrue(changed.count(identity) >= 6, s"$changed")
  }

  /** Fails unless it gives stock Spark's rows, in the files and the order that it gives unsampled. */
  private def checked(sql: String, settings: Map[String, String] = Map.empty): Result = {
    val result = jobs.checked(sql, Sampled ++ settings)
    assertTrue(jobs.run(sql, Unsampled ++ settings).parts == result.parts, sql)
    result
  }

  private def first(result: Result): Stage = result.last.lineage.head

  private def keepsNeighbours(result: Result): Boolean =
    result.last.lineage.exists(_.toString.contains("shiftright"))

  /** By partition. */
  private def bytes(stage: Stage): Seq[Int] = {
    val reference = jobs.newReference()
    (0 until stage.partitions).map(reference.partition(stage, _)).map { source: BlockSource =>
      scala.util.Using.resource(source.open())(_.readAllBytes().length)
    }
  }
}
