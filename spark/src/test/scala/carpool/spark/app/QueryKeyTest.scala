package carpool.spark.app

import java.time.Instant

import scala.jdk.CollectionConverters._

import carpool.pool.{Segment, Table}
import carpool.spark.plan.{LocalSpark, Snapshot, StoredTable}
import org.apache.spark.sql.{classic, Encoders}
import org.apache.spark.sql.types.StructType
import org.junit.jupiter.api.{AfterAll, Test, TestInstance}
import org.junit.jupiter.api.Assertions.{assertEquals, assertNotEquals}

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QueryKeyTest {
  private val spark = new LocalSpark
  private val run = "a" * 32
  private val ofThisRun = s"${Mark(run, "1" * 16, "2" * 16, "3" * 16)}-segment"

  @AfterAll def stop(): Unit = spark.close()

  @Test def theClockRandomNumbersAndOthersAppendsMakeNoOtherWork(): Unit = {
    def stamped() = s"SELECT n, now(), rand(), uuid(), TIMESTAMP '${Instant.now}' AS at FROM t"
    assertEquals(keyOf(stamped(), "first"), keyOf(stamped(), "first", "more"))
  }

  @Test def aTimeThatIsNotTheClocksIsOtherWork(): Unit = {
    def backfill(hour: Int) = s"SELECT n, TIMESTAMP '2020-01-04 $hour:00' AS at FROM t"
    assertNotEquals(keyOf(backfill(1), "first"), keyOf(backfill(2), "first"))
  }

  @Test def aSeedThatTheProgramChoseIsOtherWork(): Unit =
    for (query <- Seq("SELECT rand(?) AS r", "FROM t TABLESAMPLE (9 PERCENT) REPEATABLE (?)")) {
      def seeded(seed: Char) = keyOf(query.replace('?', seed), "first")
      assertEquals(seeded('1'), seeded('1'))
      assertNotEquals(seeded('1'), seeded('2'))
    }

  @Test def anotherFilterOrOtherValuesAreOtherWork(): Unit =
    for (query <- Seq("SELECT n FROM t WHERE n = ?", "VALUES (?)", "SELECT n, ? AS day FROM t")) {
      assertNotEquals(
        keyOf(query.replace('?', '1'), "first"),
        keyOf(query.replace('?', '2'), "first")
      )
    }

  @Test def aTableThatWasReplacedOrThatThisRunAddedToIsOtherWork(): Unit =
    for (query <- Seq("SELECT n FROM t", "SELECT id FROM range(9) WHERE id NOT IN (FROM t)")) {
      assertEquals(keyOf(query, "first"), keyOf(query, "first"))
      assertNotEquals(keyOf(query, "first"), keyOf(query, "another"))
      assertNotEquals(keyOf(query, "first"), keyOf(query, "first", ofThisRun))
    }

  private def keyOf(query: String, segmentIds: String*) = {
    val session = spark.session.asInstanceOf[classic.SparkSession]
    val segments = segmentIds.map(
      new Segment(_, java.util.List.of(), java.util.List.of(), 0, java.util.List.of(), 0)
    )
    val table = StoredTable(
      new Snapshot(new Table("t", StructType.fromDDL("n INT").json, segments.asJava))
    )
    new classic.Dataset(session, table, Encoders.row(table.schema)).createOrReplaceTempView("t")
    new QueryKey(run, _ => sys.error("it reads no RDD"))
      .of(session.sql(query).queryExecution.analyzed)
  }
}
