package carpool.spark.plan

import scala.jdk.CollectionConverters._

import carpool.coding.{Layout, Member}
import carpool.link.Digest
import carpool.metadata.catalog.{LoadRecord, PartitionFolder, Segment, Table}
import carpool.metadata.jobs.{Decisions, Job}
import carpool.metadata.spec.StoredFile
import carpool.spark.plan.jobs.JobPlan
import carpool.spark.task.RowSample
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.assertEquals

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RangeSampleTest {
  private val spark = new LocalSpark

  @AfterAll def stop(): Unit = spark.close()

  @Test def theSameRowsAreDrawnWhereverTheInputsEnd(): Unit = {
    val random = new scala.util.Random(1)
    for (rows <- Seq(0L, 1, 59, 60, 61, 1000, 1L << 60); _ <- 1 to 20) {
      val ends = 0L +: Seq.fill(random.nextInt(30))(random.nextLong(rows + 1)).sorted :+ rows
      val drawn = ends.lazyZip(ends.tail).flatMap(RowSample.numbers(rows, 60, _, _).toSeq)

      assertEquals(RowSample.numbers(rows, 60, 0, rows).toSeq, drawn)
      assertEquals(rows.min(60), drawn.distinct.size.toLong)
    }
  }

  @Test def onlyASortOfFilteredRowsHasThemCounted(): Unit = {
    def stages(sql: String) = plan(sql, table(chunks = 4, bytes = 1000)).stages.lineage.size
    assertEquals(3, stages("SELECT n + 1 AS m FROM t ORDER BY m"))
    assertEquals(3, stages("SELECT n FROM t UNION ALL SELECT -n FROM t ORDER BY n"))
    assertEquals(4, stages("SELECT n FROM t WHERE n > 0 ORDER BY n"))
  }

  @Test def theNumberOfRangesDoesNotDependOnTheChunks(): Unit =
    for ((filter, ranges) <- Seq("true" -> 6, "day = 1" -> 2)) {
      val tables = Seq(table(chunks = 1, bytes = 1000000), table(chunks = 10, bytes = 4000000))
      val plans = tables.map(plan(s"SELECT n FROM t WHERE $filter ORDER BY n", _))
      assertEquals(Seq(ranges, ranges), plans.map(_.stages.inputs.head.partitions))
    }

  @Test def aSingleRangeIsNeverSplit(): Unit = {
    val sort =
      plan("SELECT n FROM t ORDER BY n", table(chunks = 4, bytes = 4000000), partitions = 1)
    assertEquals(1, sort.stages.inputs.head.partitions)
  }

  @Test def onlyAWidePodCutsMoreRangesThanAShuffleHasPartitionsAtMost(): Unit =
    for ((cores, ranges) <- Seq(34 -> 1360, 1360 -> 5440)) {
      val large = table(chunks = 10, bytes = 70L << 30, cores, estimatedBytes = 70L << 30)
      val sort = plan("SELECT n FROM t ORDER BY n", large, partitions = 1360)
      assertEquals(ranges, sort.stages.inputs.head.partitions)
    }

  private def plan(sql: String, table: Table, partitions: Int = 2) = JobPlan(
    spark.session,
    new Job("j", Job.SQL, sql),
    Seq(table),
    read => new Decisions(partitions, "", JobPlan.segmentsOf(read))
  )

  /** Two days of 500 rows. */
  private def table(
      chunks: Int,
      bytes: Long,
      cores: Int = 2,
      estimatedBytes: Long = 2000000
  ): Table = {
    val files = (0 until chunks).map { i =>
      new StoredFile(s"$i", new Digest(0, i), bytes / chunks, 1000 / chunks, java.util.List.of())
    }
    val layout = Layout.complete(java.util.List.of(new Member(0, 1)), 1)
    val days = Seq(1, 2).map(day => new PartitionFolder(s"day=$day", 500, java.util.List.of()))
    val segment = new Segment("s", java.util.List.of(layout), files.asJava, 0, days.asJava, cores)
      .withLoad(new LoadRecord(estimatedBytes, null))
    new Table("t", StructType.fromDDL("n INT, day INT").json, java.util.List.of(segment))
  }
}
