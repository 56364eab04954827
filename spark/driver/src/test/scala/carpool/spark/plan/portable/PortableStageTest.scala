package carpool.spark.plan.portable

import java.nio.file.Files

import scala.collection.mutable

import carpool.link.Digest
import carpool.metadata.index.TableIndex
import carpool.metadata.jobs.SparkSettings
import carpool.spark.adaptive.LocalJobs
import carpool.spark.plan._
import carpool.spark.plan.jobs.{AdaptivePlanner, JobCatalog, JobPlan, PlanRules}
import carpool.spark.plan.sharing.Indexes
import org.apache.spark.sql.DataFrame
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.functions.{col, expr, udf}
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PortableStageTest {
  private val jobs = new LocalJobs(Files.createTempDirectory("portable"))
  jobs.load(
    "trips",
    """SELECT id, id % 50 AS bus, if(id % 3 = 0, 0, id % 7) AS stop, CAST(id / 7 AS DECIMAL(9, 2)) AS fare,
      |concat('route ', id % 11) AS route, timestamp_seconds(id * 999) AS at FROM range(900)""".stripMargin
  )
  jobs.load("stops", "SELECT id AS stop, concat('stop ', id) AS name FROM range(6)")

  private val Gaps =
    "SELECT id, id - lag(id) OVER (PARTITION BY bus ORDER BY id) FROM trips WHERE stop > 1"
  private val Takings = "SELECT id, sum(fare) OVER (PARTITION BY bus ORDER BY id) FROM trips"

  private val NotAnsi = Map("spark.sql.ansi.enabled" -> "false")

  @AfterAll def stop(): Unit = jobs.close()

  private def pack(stage: Stage) = PortableStage.pack(stage, query = stage)

  /** As a driver would have it, with a session and snapshots of its own. */
  private def inDriver(stage: Stage, known: mutable.Map[Digest, Stage] = mutable.Map.empty): Stage =
    known.getOrElse(
      stage.id, {
        val packed = pack(stage).getOrElse(fail(s"not portable: ${stage.plan}"))
        val tables = packed.tables.map(it => new Snapshot(it.table))
        val session = packed.stage.newSession(jobs.session)
        known(stage.id) =
          packed.stage.open(session, tables, packed.earlier.map(inDriver(_, known)), "driver")
        known(stage.id)
      }
    )

  private def queryOf(sql: String, settings: Map[String, String]): SparkPlan =
    jobs.plan(sql, settings).stages.asInstanceOf[LastStage].draft.get.executed

  private def bytesOf(last: SparkPlan): Seq[Byte] = last.session.withActive {
    jobs.newReference().fetch(new StageCutter(PlanRules, "", _ => None).gather(last)).toSeq
  }

  private def onIndex(sql: String, settings: Map[String, String]): Stage = {
    val query = queryOf(sql, settings)
    query.session.withActive {
      val physical = PlanRules.beforeCutting(query)
      val demand = Indexes.demands("job", physical).head
      val columns = java.util.List.copyOf(demand.widths.keySet)
      val index = TableIndex.founded(demand.table, demand.key, demand.routing, columns, 0)
      JobPlan.stagesOf(
        query,
        sql,
        Indexes.shortcutsOfProgram(physical, Seq(index), runsOnce = true)(_ => false)
      )
    }
  }

  @Test def theDriversStagesGiveTheScriptsBytes(): Unit = for {
    settings <- Seq(
      LocalJobs.SplitAll,
      Map("spark.sql.session.timeZone" -> "Asia/Tokyo", "spark.sql.ansi.enabled" -> "false")
    )
    sql <- Seq(
      Gaps,
      "SELECT stop, count(DISTINCT bus), count(DISTINCT route), avg(fare), max(hour(at)) FROM trips GROUP BY ROLLUP (stop)",
      "SELECT name, percentile(fare, 0.5), sort_array(collect_set(bus)) FROM trips JOIN stops USING (stop) GROUP BY name ORDER BY name",
      "SELECT bus, sum(n) FROM trips LATERAL VIEW explode(transform(sequence(0, stop), x -> x * 2)) AS n WHERE route RLIKE '[1-5]$' GROUP BY bus",
      "SELECT DISTINCT date_format(at, 'EEE'), regexp_replace(route, 'e', '') FROM trips WHERE fare > (SELECT avg(fare) FROM trips) AND bus IN (1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12)",
      "SELECT * FROM (SELECT id, rank() OVER (PARTITION BY stop ORDER BY fare DESC) AS place FROM trips) WHERE place < 4",
      "SELECT stop, max(from_json(to_json(struct(bus)), 'bus INT').bus) FROM trips WHERE stop NOT IN (SELECT stop FROM stops) GROUP BY stop UNION SELECT stop, 0 FROM stops"
    )
  } {
    val last = AdaptivePlanner(jobs.plan(sql, settings).stages).await(jobs.newReference().fetch)
    val whole =
      last.plan.session.withActive(new StageCutter(PlanRules, "", _ => None).gather(last.plan))
    assertArrayEquals(
      jobs.newReference().fetch(whole),
      jobs.newReference().fetch(inDriver(whole)),
      sql
    )
  }

  @Test def aSettingThatOnlyTasksReadKeepsStagesApart(): Unit = {
    def idWith(settings: (String, String)*) = inDriver(
      jobs.plan(Gaps, settings.toMap).stages.inputs.head
    ).id
    assertNotEquals(idWith(), idWith("spark.sql.mapKeyDedupPolicy" -> "LAST_WIN"))
    assertEquals(idWith(), idWith("spark.sql.sources.partitionOverwriteMode" -> "dynamic"))
  }

  @Test def whatMayGiveOtherRowsTomorrowStaysCode(): Unit =
    for (
      key <- Seq("rand()", "to_timestamp(route)", "reflect('java.lang.System', 'getenv', route)")
    ) {
      val sql = s"SELECT k, count(*) FROM (SELECT $key AS k FROM trips) GROUP BY k"
      val plan = jobs.plan(sql, Map(carpool.metadata.jobs.CodeInSql.SETTING -> "true"))
      assertEquals(None, pack(plan.stages.inputs.head), key)
    }

  @Test def aJobWithAJvmZoneOfItsOwnKeepsOnlyZonedFunctionsAsCode(): Unit = {
    def isPacked(key: String) = {
      val sql = s"SELECT k, count(*) FROM (SELECT $key AS k FROM trips) GROUP BY k"
      val stage = jobs.plan(sql).stages.inputs.head
      stage.plan.session.conf.set(SparkSettings.JVM_TIME_ZONE, "Europe/Oslo")
      try pack(stage).nonEmpty
      finally stage.plan.session.conf.unset(SparkSettings.JVM_TIME_ZONE)
    }
    assertTrue(isPacked("CAST(bus AS INT)"))
    assertFalse(isPacked("date_format(at, 'EEE')"))
  }

  @Test def neitherAnAccumulatorNorAClassOfTheJobIsEncoded(): Unit = {
    val ofTheJob = java.lang.reflect.Proxy
      .newProxyInstance(
        new java.net.URLClassLoader(Array.empty),
        Array(classOf[Runnable]),
        (_, _, _) => null
      )
    for (part <- Seq(jobs.session.sparkContext.longAccumulator, ofTheJob.getClass))
      assertThrows(classOf[java.io.NotSerializableException], () => PlanCodec.encode(Some(part)))
  }

  @Test def runsAreSortedOnlyIfTheQueryGainsAndCannotTell(): Unit = {
    def wantsSorted(sql: String) = {
      val last = jobs.plan(sql).stages
      PortableStage.pack(last.inputs.head, last).get.stage.wantsSortedRuns
    }
    assertTrue(wantsSorted(Takings))
    assertFalse(wantsSorted("SELECT /*+ REPARTITION(bus) */ id, bus FROM trips"))
  }

  @Test def aPlanThatComesOutOtherwiseIsRefused(): Unit = {
    val packed = pack(jobs.plan(Gaps).stages.inputs.head).get
    val other = pack(jobs.plan(Takings).stages.inputs.head).get
    val changed = packed.stage.copy(plan = other.stage.plan)
    assertThrows(
      classOf[IllegalArgumentException],
      () => changed.open(jobs.session, packed.tables, Nil, "")
    )
    val foreign = PlanCodec.encode(Some(new java.io.File("x")))
    assertThrows(classOf[java.io.InvalidClassException], () => PlanCodec.decode[AnyRef](foreign))
  }

  @Test def queriesThatArePlannedApartArriveAtOneIndexStageAndKeepTheirBytes(): Unit = {
    val ids =
      for ((sql, settings) <- Seq(Gaps -> Map.empty[String, String], Takings -> NotAnsi)) yield {
        val last = onIndex(sql, settings)
        assertEquals(bytesOf(jobs.plan(sql, settings).stages.plan), bytesOf(last.plan))
        assertInstanceOf(classOf[IndexStage], inDriver(last.inputs.head)).id
      }
    assertEquals(ids.head, ids.last)
  }

  @Test def aSplitJoinReadsAnIndexWithCutsAndKeepsItsBytes(): Unit = {
    val sql = "SELECT id, name FROM trips JOIN stops USING (stop) WHERE bus > 3"
    def adapted(last: Stage) = AdaptivePlanner(last).await(jobs.newReference().fetch)
    val last = adapted(onIndex(sql, LocalJobs.SplitAll))
    assertEquals(bytesOf(adapted(jobs.plan(sql).stages).plan), bytesOf(last.plan))
    val read = assertInstanceOf(classOf[IndexStage], inDriver(last.inputs.head))
    assertFalse(read.index.routing.cuts.isEmpty)
  }

  @Test def aFilterPaysForAnIndexOnlyIfItWasSeenToPassManyRows(): Unit = {
    val physical = jobs.plan(Gaps).physical
    def sentRows(part: Option[Double]) =
      Indexes.measuredDemands("job", physical)((_, _, _) => part).map(_.sentRows)
    assertEquals(Seq(0L, 0L, 450L), Seq(None, Some(0.01), Some(0.5)).flatMap(sentRows))
  }

  @Test def aFunctionRunsAboveAnIndexUnlessItCountsOrWouldRunTwice(): Unit = {
    val count = jobs.session.sparkContext.longAccumulator
    def readsTheIndex(function: Long => Long)(query: DataFrame => DataFrame) = {
      val session = jobs.plan(Gaps).physical.session
      val rows = session
        .table("trips")
        .select(col("bus"), udf(function).apply(col("id")).as("n"))
        .withColumn("total", expr("sum(n) OVER (PARTITION BY bus ORDER BY n)"))
      session.withActive {
        val stored = JobCatalog.withStoredTables(query(rows).queryExecution.analyzed)
        val planned = session.sessionState.executePlan(stored).executedPlan
        val physical = PlanRules.beforeCutting(planned)
        Indexes.demands("job", physical).nonEmpty
      }
    }
    assertTrue(readsTheIndex(_ + 1)(identity))
    assertFalse(readsTheIndex(id => { count.add(1); id })(identity))
    assertFalse(readsTheIndex(_ + 1)(_.orderBy("total")))
    assertFalse(readsTheIndex(_ + 1)(rows => rows.union(rows)))
  }
}
