package carpool.spark.plan

import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.spec.StoredFile
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class SnapshotTest {
  @Test def onlyThePodSizeThatTheLargestTableRecordsDecidesThePartitions(): Unit = {
    val large = table(bytes = 2000, cores = 6)
    assertEquals(6, Snapshot.partitionsFor(Seq(large), podCores = 9))
    assertEquals(6, Snapshot.partitionsFor(Seq(table(bytes = 100, cores = 7), large), podCores = 9))
  }

  @Test def thePresentSizeCountsIfNoneIsRecorded(): Unit = {
    assertEquals(9, Snapshot.partitionsFor(Nil, podCores = 9))
    assertEquals(9, Snapshot.partitionsFor(Seq(table(bytes = 100, cores = 0)), podCores = 9))
  }

  private def table(bytes: Long, cores: Int): Snapshot = {
    val chunk = new StoredFile("row-0", new Digest(0, 0), bytes, 1, List[Integer](0, 1).asJava)
    val segment =
      new Segment("s", java.util.List.of(), List(chunk).asJava, 0, java.util.List.of(), cores)
    new Snapshot(new Table("t", StructType.fromDDL("n INT").json, List(segment).asJava))
  }
}
