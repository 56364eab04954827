package carpool.spark.adaptive

import java.nio.file.Path

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Random

import carpool.metadata.common.UserError
import carpool.spark.adaptive.LocalJobs.{NoBroadcasts, SplitAll}
import carpool.spark.plan.JobSettings
import carpool.spark.plan.jobs.{AdaptivePlanner, Choices}
import carpool.spark.task.Choice
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, BeforeAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertThrows, assertTrue}
import org.junit.jupiter.api.io.TempDir

/** Every query's rows are compared with stock Spark's. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SplitJoinsTest {
  private var jobs: LocalJobs = _

  private val Kinds = Seq("INNER", "LEFT", "RIGHT", "FULL", "LEFT SEMI", "LEFT ANTI")

  @BeforeAll def start(@TempDir folder: Path): Unit = {
    jobs = new LocalJobs(folder)
    // Key 7 has 40% of the rows, and 20% have no key.
    jobs.load(
      "hot",
      "SELECT id, CASE WHEN id % 5 < 2 THEN 7 WHEN id % 5 > 2 THEN id % 997 END AS k FROM range(4000)"
    )
    jobs.load("even", "SELECT id, id % 900 AS k, id % 11 AS shop FROM range(900)")
    jobs.load("pair", "SELECT id, IF(id % 2 = 0, 7, id) AS k FROM range(200)")
  }

  @AfterAll def stop(): Unit = jobs.close()

  @Test def aHotKeyAndNullsAreSpreadEvenlyForEveryKindOfJoin(): Unit =
    for (kind <- Kinds; (left, right) <- Seq("hot" -> "even", "even" -> "hot", "pair" -> "pair")) {
      val result = check(s"SELECT * FROM $left a $kind JOIN $right b ON a.k = b.k")
      // Only the left side's rows of a semi-join need be dealt, and its output shows them alone.
      if (!kind.contains(" ") || left == "hot")
        assertTrue(result.unevenness < 1.4, s"$left $kind JOIN $right: ${result.unevenness}")
      assertEquals(1, result.choices(Choice.SkewSplits).size, s"$left $kind JOIN $right")
    }

  @Test def aKeptSideIsNotRepeatedIfTheJoinTestsMoreThanItsKeys(): Unit = {
    val result = check("SELECT * FROM pair a FULL JOIN hot b ON a.k = b.k AND a.id > b.id")

    assertThat(result.choices(Choice.Unsplit).flatMap(_.values).mkString).startsWith("7: about")
    assertEquals(Nil, result.choices(Choice.SkewSplits))
  }

  @Test def aKeyGetsAsManyLanesAsItNeeds(): Unit = {
    val sql = "SELECT a.id FROM hot a JOIN even b ON a.k = b.k"
    assertThat(check(sql, partitions = 200).choices(Choice.SkewSplits).head.values.asJava)
      .containsExactly("7: about 1603 rows in 200 task(s)")
  }

  @Test def aSampleOfManyPartitionsReadsOnlySomeOfThem(): Unit = {
    jobs.load("large", "SELECT id, IF(id % 5 < 2, 7, id % 997) AS k FROM range(20000)")
    val sql = """SELECT * FROM (SELECT *, count(*) OVER (PARTITION BY id) AS n FROM large) a
                |JOIN even b ON a.k = b.k""".stripMargin
    val result = jobs.checked(sql, NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "2048"), 256)
    val s"7: about $rows rows$_" = result.choices(Choice.SkewSplits).head.values.head: @unchecked
    assertEquals(8000, rows.toDouble, 800)
    assertTrue(result.probes.exists(_.plan.exists(_.isInstanceOf[SomeInputsExec])))
  }

  @Test def whatFollowsOnTheSameKeyIsShuffledAgain(): Unit = {
    val joined = "(SELECT a.id, a.k, shop FROM hot a LEFT JOIN even b ON a.k = b.k) j"
    Seq(
      s"SELECT k, count(*), count(DISTINCT id), sum(shop) FROM $joined GROUP BY k",
      s"SELECT k, sort_array(collect_list(id)) FROM $joined GROUP BY k",
      s"SELECT id, lag(id) OVER (PARTITION BY k ORDER BY id) FROM $joined",
      s"SELECT DISTINCT k, shop FROM $joined",
      s"SELECT * FROM $joined FULL JOIN even c ON j.k = c.k",
      s"SELECT * FROM $joined JOIN (SELECT k, count(*) FROM hot GROUP BY k) c ON j.k = c.k"
    ).foreach(sql => assertTrue(check(sql).choices(Choice.SkewSplits).nonEmpty, sql))
  }

  @Test def aDistributionThatTheJobAsksForIsKept(): Unit =
    for (layout <- Seq("DISTRIBUTE BY k", "CLUSTER BY k")) {
      val result = check(s"SELECT a.k, a.id FROM hot a JOIN even b ON a.k = b.k $layout")
      assertEquals(1, result.parts.count(_.exists(_.startsWith("7|"))), layout)
    }

  @Test def aKeyThatOnlyAnEarlierShuffleMakesHotIsFound(): Unit = {
    val settings = NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "4096")
    jobs.load("large", "SELECT id, id % 50000 AS k FROM range(100000)")
    Seq(
      "SELECT a.id, b.k AS key FROM large a LEFT JOIN even b ON a.k = b.id",
      "SELECT k AS id, IF(k % 2 = 0, count(*), k) AS key FROM large GROUP BY k",
      "SELECT id, IF(row_number() OVER (PARTITION BY k ORDER BY id) = 1, 0, id) AS key FROM large"
    ).foreach { rows =>
      val result = check(s"SELECT * FROM ($rows) r LEFT JOIN even c ON r.key = c.k", settings)
      assertTrue(result.unevenness < 1.4, s"$rows: ${result.unevenness}")
    }
  }

  @Test def evenKeysKeepThePlanAndCostOneSampleOfEachTable(): Unit = {
    val settings = NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "1000")
    val sql =
      "SELECT * FROM hot a JOIN even b ON a.id = b.id JOIN hot c ON b.k = c.id WHERE a.k > 1"
    val result = check(sql, settings)

    assertEquals(jobs.plan(sql, settings).stages.id, result.last.id)
    assertEquals(Nil, result.probes.flatMap(_.inputs))
    assertEquals(3, result.probes.distinctBy(_.id).size)
  }

  @Test def onlySomeOfALargeTablesChunksAreSampled(): Unit = {
    jobs.load("sorted", "SELECT id, IF(id < 24000, 7, id) AS k FROM range(60000)", chunks = 1200)
    val settings = NoBroadcasts + (JobSettings.MinRowsToSplitKey -> "8192")
    val counts = mutable.Buffer.empty[Int]
    val plan = jobs.plan("SELECT a.id FROM sorted a JOIN even b ON a.k = b.k", settings)
    val last = AdaptivePlanner(plan.stages).await { probe =>
      counts ++= probe.scans.map(_.snapshot.chunks.size)
      jobs.newReference().fetch(probe)
    }

    assertEquals(300, counts.max)
    assertThat(Choices.explain(last).mkString).containsPattern("7: about 2[2-5]\\d{3} rows")
  }

  @Test def theHintLowersTheLimit(): Unit = {
    val sql = "SELECT /*+ SKEW */ a.id FROM hot a JOIN even b ON a.k = b.k"
    assertEquals(1, check(sql, NoBroadcasts).choices(Choice.SkewSplits).size)
  }

  @Test def aLimitThatIsNoNumberIsRefused(): Unit = {
    val settings = Map(JobSettings.MinRowsToSplitKey -> "many")
    val refusal = assertThrows(classOf[UserError], () => jobs.plan("SELECT 1", settings): Unit)
    assertThat(refusal.getMessage).contains("a number of rows, not 'many'")
  }

  @Test def smallTablesAreNotSampled(): Unit =
    assertEquals(Nil, check("SELECT * FROM hot JOIN even USING (k)", NoBroadcasts).probes)

  @Test def aJobHasTheSameRowsInTheSameFilesWhateverItSharesWith(): Unit = {
    def rankedBy(order: String) =
      s"SELECT k, rank() OVER (PARTITION BY id ORDER BY $order) AS n FROM hot"
    val sql = s"SELECT * FROM (${rankedBy("k")}) r JOIN even USING (k)"
    val others = Seq(rankedBy("-k"), "SELECT * FROM hot JOIN even USING (k)")
    val (alone, shared) = (check(sql), jobs.runWith((sql +: others).map(jobs.plan(_))))

    assertEquals(alone.parts, shared.parts)
    assertEquals(alone.choices(Choice.SkewSplits), shared.choices(Choice.SkewSplits))
    assertTrue(alone.choices(Choice.SkewSplits).nonEmpty && alone.last.id != shared.last.id)
  }

  /** A sum of doubles rounds by the order of its rows, which a split changes. */
  @Test def aJoinThatASubqueryRepeatsGivesBothTheSameValue(): Unit = {
    val total = "SELECT sum(1 / (a.id + 0.1d)) AS total FROM hot a JOIN pair b ON a.k = b.k"
    assertEquals(Seq("true"), jobs.run(s"SELECT total = ($total) FROM ($total)").sorted)
  }

  @Test def keysWithTheSameHashEachMeetTheirOwnRows(): Unit = {
    val Array(twins) = jobs.session
      .sql(
        "SELECT min(k), max(k) FROM (SELECT xxhash64(id) AS k FROM range(300000)) " + "GROUP BY hash(k, 1) HAVING count(*) > 1"
      )
      .take(1): @unchecked
    val (one, other) = (twins.getLong(0), twins.getLong(1))
    jobs.load("few", s"SELECT id, IF(id < 20, $one, $other) * 1L AS k, 1 AS n FROM range(40)", 1)
    jobs.load("many", s"SELECT id, IF(id = 77, $other, $one) * 1L AS k, 1 AS n FROM range(300)", 1)
    for (kind <- Kinds) check(s"SELECT * FROM few $kind JOIN many USING (k, n)")
  }

  @Test def randomJoinsGiveStockSparksRows(): Unit = {
    val firstSeed = Integer.getInteger("joins.seed", 1).toInt
    val splits = (firstSeed until firstSeed + Integer.getInteger("joins.count", 40)).count { seed =>
      val random = new Random(seed)
      def pick[T](options: T*) = options(random.nextInt(options.size))
      val asKey = pick("%s", "string(%s)", "named_struct('n', %s)", "double(%s) * -0.5")
      for (table <- Seq("a", "b", "c")) {
        val draw = s"pmod(hash(id, ${random.nextInt()}), 100)"
        val key = s"CASE WHEN $draw < ${pick(0, 10, 40, 100)} THEN ${pick(0, 1)} " +
          s"WHEN $draw < ${pick(0, 50)} THEN 2 WHEN $draw < ${pick(70, 100)} THEN id % 50 END"
        val rows = if (table == "c") pick(1, 30) else pick(0, 3, 60, 200)
        val sql = s"SELECT id, ${asKey.format(key)} AS k, nullif(id % 3, 2) AS m FROM range($rows)"
        jobs.load(table, sql, chunks = pick(1, 2, 7))
      }
      def on(other: String) = s"ON a.k ${pick("=", "=", "<=>")} $other.k" +
        pick("", "", s" AND a.m = $other.m", s" AND a.id % 7 > $other.id % 5")
      val hint = pick("", "", "/*+ SHUFFLE_HASH(a) */", "/*+ SHUFFLE_HASH(b) */")
      val from = s"a ${pick(Kinds: _*)} JOIN b ${on("b")}"
      val sql = pick(
        s"SELECT $hint * FROM $from",
        s"SELECT $hint * FROM $from ${pick(Kinds: _*)} JOIN c ${on("c")}",
        s"SELECT $hint count(*), sum(a.id) FROM $from GROUP BY a.k",
        s"SELECT * FROM a WHERE id = 1 OR EXISTS (SELECT 1 FROM b WHERE ${on("b").drop(3)})"
      )
      val settings = SplitAll + ("spark.sql.codegen.wholeStage" -> pick("true", "true", "false"))
      check(s"$sql -- seed $seed", settings, pick(2, 5, 16)).choices(Choice.SkewSplits).nonEmpty
    }
    assertThat(splits).isGreaterThan(Integer.getInteger("joins.count", 40) / 2)
  }

  private def check(
      sql: String,
      settings: Map[String, String] = SplitAll,
      partitions: Int = 8
  ): LocalJobs.Result = jobs.checked(sql, settings, partitions)
}
