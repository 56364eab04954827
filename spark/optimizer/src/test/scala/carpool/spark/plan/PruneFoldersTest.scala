package carpool.spark.plan

import scala.jdk.CollectionConverters._

import carpool.coding.{Layout, Member}
import carpool.link.Digest
import carpool.metadata.catalog.{PartitionFolder, Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.StoredFile
import carpool.spark.plan.jobs.JobPlan
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals}

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PruneFoldersTest {
  private val spark = new LocalSpark()

  // Chunks of ten rows: the third has rows of three folders.
  private val first = segment(
    "first",
    "day=1/hub=a%2Fb" -> 10,
    "day=2/hub=a%2Fb" -> 15,
    "day=2/hub=__HIVE_DEFAULT_PARTITION__" -> 1,
    "day=3/hub=c" -> 14
  )
  private val second = segment("second", "day=4/hub=c" -> 10)

  @AfterAll def stop(): Unit = spark.close()

  @Test def onlyChunksWithARowOfAWantedFolderAreRead(): Unit = {
    assertEquals(Seq(0), read("day = 1"))
    assertEquals(Seq(1, 2), read("day = 2 AND n > 0"))
    assertEquals(Seq(2, 3, 4), read("day > 2"))
    assertEquals(Seq(2), read("hub IS NULL"))
    assertEquals(Seq(0, 1, 2), read("upper(hub) = 'A/B'"))
    assertEquals(Seq(0, 4), read("day = 1 AND n = 1 OR day = 4 AND n = 2"))
    assertEquals(Nil, read("day = 9"))
  }

  @Test def whatCannotBeDecidedIsRead(): Unit = {
    assertEquals(0 to 4, read("day = 1 OR n = 1"))
    assertEquals(0 to 4, read("day = (SELECT max(id) FROM range(3))"))
    assertEquals(Seq(0), read("10 / (day - 1) < 0"), "the job is to report the division by zero")
    val withoutFolders = new Segment("plain", first.layout, second.chunks)
    assertEquals(Seq(0, 4), places(plan("day = 1", first, withoutFolders)))
  }

  @Test def aFingerprintFollowsTheChunksThatAreRead(): Unit = {
    assertEquals(plan("day = 1", first).stages.id, plan("day = 1", first, second).stages.id)
    assertNotEquals(plan("day > 1", first).stages.id, plan("day > 1", first, second).stages.id)
  }

  private def read(condition: String) = places(plan(condition, first, second))

  private def places(plan: JobPlan) = plan.stages.scans.flatMap(_.snapshot.places)

  private def plan(condition: String, segments: Segment*): JobPlan = {
    val table =
      new Table("t", StructType.fromDDL("n INT, day INT, hub STRING").json, segments.asJava)
    val job = new Job("j", Job.SQL, s"SELECT n FROM t WHERE $condition")
    JobPlan(spark.session, job, Seq(table), read => new Decisions(2, "", JobPlan.segmentsOf(read)))
  }

  private def segment(id: String, folders: (String, Int)*): Segment = {
    val chunks = (0 until folders.map(_._2).sum / 10).map { i =>
      new StoredFile(s"row-${10 * i}", new Digest(0, i), 100, 10, List[Integer](0, 1).asJava)
    }
    val layout = Layout.complete(List(0, 1).map(new Member(_, 1)).asJava, 2)
    val listed = folders.map { case (path, rows) =>
      new PartitionFolder(path, rows, java.util.List.of())
    }
    new Segment(id, List(layout).asJava, chunks.asJava, 0, listed.asJava, 0)
  }
}
