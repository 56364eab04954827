package carpool.spark.kept

import scala.jdk.CollectionConverters._

import carpool.coding.{Layout, Member}
import carpool.link.Digest
import carpool.metadata.catalog.{PartitionFolder, Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.StoredFile
import carpool.spark.common.Settings
import carpool.spark.plan.{LocalSpark, RunOrder, Stage}
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.task.Router
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.types.StructType
import org.assertj.core.api.Assertions.assertThat
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions._

/** What a stage's runs are named by, when they may be kept, and which readers may have them sorted. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FamilyTest {
  private val spark = new LocalSpark(Settings.Sql.toSeq: _*)

  // Chunks of ten rows: the second has rows of two days.
  private val first = segment(1, "day=1" -> 15, "day=2" -> 15)
  private val second = segment(2, "day=3" -> 20)

  private val Lag = "lag(n) OVER (PARTITION BY k ORDER BY n)"
  private val Plain = s"SELECT $Lag FROM t"

  @AfterAll def stop(): Unit = spark.close()

  @Test def anAppendChangesNeitherTheFamilyNorTheOlderChunksNames(): Unit = {
    val (before, after) = (family(Plain, Seq(first)), family(Plain))
    assertEquals(before.id, after.id)
    assertEquals(before.chunks, after.chunks.take(3))
    assertEquals(5, after.chunks.map(_.name).distinct.size)
    assertEquals(after.id, family(s"SELECT 1 + $Lag AS other FROM t").id, "the reader was edited")
  }

  @Test def allThatShapesItsRowsIsInTheName(): Unit = {
    val joined = s"SELECT /*+ BROADCAST(s) */ $Lag, s.m FROM t JOIN s ON s.m = t.n"
    val filtered = s"$Plain WHERE n > (SELECT max(m) FROM s)"
    def bounds(bound: Int) = Router.ByRange(2, Nil, Array(InternalRow(bound)))
    val others = Seq(
      "nothing" -> family(Plain),
      "a setting" -> family(s"SET spark.sql.mapKeyDedupPolicy = LAST_WIN; $Plain"),
      "a filter" -> family(s"$Plain WHERE n > 1"),
      "its value" -> family(s"$Plain WHERE n > 2"),
      "a column" -> family(s"SELECT $Lag, x FROM t"),
      "the key" -> family("SELECT lag(k) OVER (PARTITION BY n ORDER BY k) FROM t"),
      "the partitions" -> family(Plain, partitions = 3),
      "the order" -> family(Plain, sortedBy = Seq(0)),
      "the scope" -> family(Plain, scope = "job"),
      "a range bound" -> family(Plain, router = bounds(1)),
      "another range bound" -> family(Plain, router = bounds(2)),
      "a broadcast" -> family(joined),
      "a broadcast's rows" -> family(joined, fetched = "changed"),
      "a subquery" -> family(filtered),
      "a subquery's value" -> family(filtered, fetched = "changed")
    )
    for (same <- others.groupMap(_._2.id)(_._1).values)
      assertEquals(1, same.size, s"a run's name leaves out one of: ${same.mkString(", ")}")
    assertEquals(family(joined).id, family(joined, small = second).id, "it was only loaded again")
  }

  @Test def aFilterOnFoldersIsInTheNamesOfOnlyTheChunksThatItCuts(): Unit = {
    def since(day: Int) = family(s"$Plain WHERE day >= $day AND (n > 0 OR day < 9)")
    assertEquals(since(1).id, since(2).id)
    assertEquals(since(1).chunks.drop(1).map(_.digest), since(2).chunks.map(_.digest))
    assertNotEquals(since(1).chunks(1).name, since(2).chunks(0).name, "it has rows of both days")
    assertEquals(since(1).chunks.drop(2), since(2).chunks.drop(1))

    def mixed(days: Int) = family(s"$Plain WHERE day >= n - $days").id
    assertNotEquals(mixed(1), mixed(2))
    val withoutFolders = new Segment("plain", second.layout, second.chunks)
    def partly(day: Int) = family(s"$Plain WHERE day >= $day", Seq(first, withoutFolders)).id
    assertNotEquals(partly(1), partly(2))
  }

  @Test def onlyWhatIsKnownToDependOnItsChunkAloneIsKept(): Unit = {
    def whyNot(rows: String) =
      Keepable.whyNot(shuffleOf(plan(s"SELECT *, $Lag FROM ($rows)"))).getOrElse("kept")
    assertEquals("kept", whyNot("SELECT k, n, explode(array(x, x)) FROM t WHERE n > 1"))
    assertEquals("kept", whyNot("SELECT /*+ BROADCAST(s) */ k, n, m FROM t LEFT JOIN s ON m = n"))
    for (value <- Seq("rand(1)", "spark_partition_id()", "monotonically_increasing_id()", "uuid()"))
      assertThat(whyNot(s"SELECT k, n, $value FROM t")).contains("random")
    assertThat(whyNot("SELECT k, n, CAST(CAST(n AS STRING) AS TIMESTAMP) FROM t")).contains("date")
    assertThat(whyNot("SELECT k, n FROM t TABLESAMPLE (50 PERCENT) REPEATABLE (1)")).contains(
      "Sample"
    )
    assertThat(Keepable.whyNot(shuffleOf(plan("SELECT * FROM t ORDER BY k"))).get).contains("sort")
    assertThat(whyNot("SELECT /*+ COALESCE(2) */ k, n FROM t")).contains("Coalesce")
    assertThat(whyNot("SELECT k, n FROM t UNION ALL SELECT m, m FROM s")).contains("more than one")
  }

  @Test def rowsAreSortedOnlyForAReaderThatCannotTell(): Unit = {
    def effect(sql: String) = {
      val job = plan(sql)
      val order = new RunOrder(shuffleOf(job))
      val reader = job.stages.lineage.find(_.inputs.exists(_.id == shuffleOf(job).id)).get
      if (order.helps(reader)) "helps"
      else if (order.isHarmlessTo(reader)) "harmless"
      else "changes"
    }
    val spread = "(SELECT /*+ REPARTITION(k) */ * FROM t)"
    assertEquals("helps", effect(Plain))
    assertEquals("helps", effect("SELECT * FROM t ORDER BY k, x"))
    assertEquals("helps", effect("SELECT /*+ MERGE(s) */ x FROM t JOIN s ON m = k"))
    assertEquals("helps", effect("SELECT k, sum(x) FROM t GROUP BY k"))
    assertEquals("harmless", effect("SELECT k, count(*) FROM t GROUP BY k"))
    assertEquals("harmless", effect(s"SELECT * FROM $spread SORT BY n, k"))
    assertEquals("changes", effect(s"SELECT * FROM $spread"))
    assertEquals("changes", effect(s"SELECT * FROM $spread SORT BY n"))
    assertEquals("changes", effect(s"SELECT sum(x) FROM $spread"))
    assertEquals("changes", effect(s"SELECT *, rand(1) AS r FROM $spread SORT BY k"))
    assertEquals("changes", effect("SELECT * FROM t ORDER BY k DESC"))
    assertEquals("changes", effect("SELECT lag(n) OVER (PARTITION BY x ORDER BY n) FROM t"))
  }

  private def family(
      sql: String,
      segments: Seq[Segment] = Seq(first, second),
      small: Segment = first,
      partitions: Int = 2,
      router: Router = Router.InTurn(2),
      fetched: String = "rows",
      sortedBy: Seq[Int] = Nil,
      scope: String = ""
  ): Family = {
    val stage = shuffleOf(plan(sql, segments, small, partitions))
    assertEquals(None, Keepable.whyNot(stage))
    Family.of(stage, router, _ => fetched.getBytes, sortedBy, scope)
  }

  private def shuffleOf(job: JobPlan): Stage =
    job.stages.lineage
      .find(it => Keepable.applies(it) && it.scans.head.snapshot.table.name == "t")
      .get

  private def plan(
      sql: String,
      segments: Seq[Segment] = Seq(first, second),
      small: Segment = first,
      partitions: Int = 2
  ): JobPlan = {
    val tables = Seq(
      new Table("t", StructType.fromDDL("k INT, n INT, x DOUBLE, day INT").json, segments.asJava),
      new Table("s", StructType.fromDDL("m INT").json, Seq(small).asJava)
    )
    val job = new Job("j", Job.SQL, sql)
    JobPlan(
      spark.session,
      job,
      tables,
      read => new Decisions(partitions, "", JobPlan.segmentsOf(read))
    )
  }

  private def segment(id: Int, folders: (String, Int)*): Segment = {
    val chunks = (0 until folders.map(_._2).sum / 10).map { i =>
      new StoredFile(s"row-${10 * i}", new Digest(id, i), 100, 10, List[Integer](0, 1).asJava)
    }
    val layout = Layout.complete(List(0, 1).map(new Member(_, 1)).asJava, 2)
    val listed = folders.map { case (path, rows) =>
      new PartitionFolder(path, rows, java.util.List.of())
    }
    new Segment(s"$id", List(layout).asJava, chunks.asJava, 0, listed.asJava, 0)
  }
}
