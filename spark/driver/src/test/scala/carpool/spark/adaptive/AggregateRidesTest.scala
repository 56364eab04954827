package carpool.spark.adaptive

import java.nio.file.Path

import carpool.spark.plan.JobSettings
import carpool.spark.task.RowsBroadcast
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.junit.jupiter.api._
import org.junit.jupiter.api.Assertions.{assertEquals, assertFalse, assertTrue}
import org.junit.jupiter.api.io.TempDir

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AggregateRidesTest {
  private val Settings = LocalJobs.NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "200")
  private val Daily =
    "SELECT truck, id DIV 16000 AS day, min(speed), count(*) AS n FROM t GROUP BY 1, 2"

  private var jobs: LocalJobs = _

  /** Each of 16 chunks has one row of each of 2,000 trucks. In `hot`, one truck has half of all. */
  @BeforeAll def load(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    def pings(truck: String) =
      s"""SELECT id, $truck AS truck, id % 2000 + 7 AS driver, id DIV 16000 AS cell,
         |  nullif(pmod(hash(id), 100), 3) / 4D AS speed FROM range(32000)""".stripMargin
    jobs.load("t", pings("nullif(id % 2000, 5)"), chunks = 16)
    jobs.load("hot", pings("if(id % 2 = 0, 0, id % 2000)"), chunks = 16)
  }

  @AfterAll def stop(): Unit = jobs.close()

  @Test def anAggregateThatShrinksOnlyByTheSharedKeyRides(): Unit = for (
    sql <- Seq(
      Daily,
      s"SELECT * FROM ($Daily) ORDER BY 1, 2 LIMIT 100",
      s"SELECT d.*, t.id FROM ($Daily) d JOIN t ON t.driver = d.truck AND t.cell = d.day",
      "SELECT truck + 1, max(id) FROM t WHERE speed > 2 GROUP BY 1",
      "SELECT cell, count(DISTINCT truck), count(DISTINCT driver) FROM t GROUP BY 1"
    )
  ) assertTrue(rides(sql), sql)

  @Test def othersKeepTheirOwnShuffle(): Unit = for (
    sql <- Seq(
      "SELECT truck, id, count(*) FROM t GROUP BY 1, 2",
      "SELECT cell, max(truck) FROM t GROUP BY 1",
      "SELECT truck, cell, sum(speed) FROM t GROUP BY 1, 2",
      "SELECT truck, cell, max(id) FROM t WHERE id > (SELECT 5 + min(id) FROM hot) GROUP BY 1, 2"
    )
  ) assertFalse(rides(sql), sql)

  @Test def noneRidesOnAShuffleThatLacksRowsOrColumns(): Unit = {
    assertFalse(rides(Daily, window("t WHERE truck IS NOT NULL"), window("t WHERE truck > 9")))
    assertFalse(rides(Daily, window("t", "driver"), window("t WHERE cell = 1")))
    assertFalse(rides(Daily, window("t", "driver"), window("t", "cell")))
    assertFalse(rides(Daily, window("hot"), window("hot")))
  }

  @Test def noneRidesOnAShuffleWithAHotKey(): Unit =
    assertFalse(rides(Daily.replace("FROM t", "FROM hot"), window("hot"), window("hot")))

  @Test def ofManyPartitionsOnlyAFewAreSampled(): Unit =
    for (
      (sql, shrinks) <- Seq(
        Daily -> true,
        "SELECT truck, id, count(*) FROM t GROUP BY 1, 2" -> false
      )
    ) {
      val queries = Seq(sql, window("t"), window("t", "speed"))
      val shared = jobs.runWith(queries.map(jobs.plan(_, Settings, partitions = 256)))
      val sample = shared.probes.find(_.inputs.nonEmpty).get
      val groups = RowsBroadcast.decode(jobs.newReference().fetch(sample), sample.schema)
      assertEquals(16, groups.count(_.getLong(1) > 0))
      assertEquals(shrinks, shared.last.inputs.head.scans.isEmpty, sql)
      assertEquals(jobs.onStockSpark(sql), shared.sorted)
    }

  private def window(rows: String, columns: String = "*") =
    s"SELECT $columns, lag(id) OVER (PARTITION BY truck ORDER BY id) AS before FROM $rows"

  private def rides(sql: String): Boolean = rides(sql, window("t"), window("t", "speed"))

  /** Fails unless the job has stock Spark's rows, in the files and the order that it has alone. */
  private def rides(sql: String, first: String, second: String): Boolean = {
    val shared = jobs.runWith(Seq(sql, first, second).map(jobs.plan(_, Settings)))
    assertEquals(jobs.checked(sql, Settings).parts, shared.parts, sql)
    !shared.last.lineage.exists { stage =>
      stage.scans.nonEmpty && stage.partitions > 1 && stage.plan.exists(
        _.isInstanceOf[BaseAggregateExec]
      )
    }
  }
}
