package carpool.spark.app

import scala.collection.immutable.BitSet
import scala.jdk.CollectionConverters._

import carpool.spark.plan.{Snapshot, StoredTable}
import org.apache.spark.sql.{Encoders, SaveMode}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan, Project}
import org.apache.spark.sql.classic.{Dataset, SparkSession}

/**
 * Segments that a write replaces.
 *
 * @param spared their rows that stay, if any
 */
private final case class Rewrite(segmentIds: Set[String], spared: Option[LogicalPlan])

/**
 * Overwrites some of a table's partitions. Its chunks are not cut by any key, so the segments that
 * have such rows are written again without them, as the new rows are added. A table that grows by a
 * partition each night has a segment for each, and only that one is touched.
 */
private final class PartitionOverwrite(session: SparkSession, table: PoolTable.Stored) {
  import table.shape

  private val snapshot = Application.current.tables.latest(table.snapshot)

  /** Those for which the query has a row. */
  def ofThoseIn(query: LogicalPlan): Unit = {
    val rows = frame(query).localCheckpoint(eager = false).queryExecution.analyzed
    val columns = StoredTable(snapshot).output
    val places = shape.partitionedBy.map(shape.columns.fieldIndex)
    def keyOf(all: Seq[Attribute]) = CreateStruct(places.map(p => Alias(all(p), s"_$p")()))
    val key = keyOf(columns)
    val keys = distinct(keyOf(rows.output), rows).map(Literal.create(_, key.dataType))
    where(columns, if (places.isEmpty) Literal.TrueLiteral else In(key, keys), rows)
  }

  /** @param columns the table's, as the condition knows them */
  def where(columns: Seq[Attribute], condition: Expression, query: LogicalPlan): Unit = {
    val isDoomed = EqualNullSafe(condition, Literal.TrueLiteral)
    def scan(places: BitSet) = StoredTable(new Snapshot(snapshot.table, places), columns)
    // Not a filter, which could leave chunks out and so change their numbers.
    val chunk = SparkPartitionID()
    val found = distinct(If(isDoomed, chunk, BitwiseNot(chunk)), scan(snapshot.places)).toSet
    def hasDoomed(place: Int) = found(place)
    def hasSpared(place: Int) = found(~place)

    val segments = snapshot.table.segments.asScala.toSeq
    val firsts = segments.scanLeft(0)(_ + _.chunks.size)
    val touched = segments
      .lazyZip(firsts)
      .map((s, first) => s.id -> (first until first + s.chunks.size))
      .filter(_._2.exists(hasDoomed))
    val places = touched.map(_._2).filter(_.exists(hasSpared)).flatten.to(BitSet)
    val spared = Option.when(places.nonEmpty)(Filter(Not(isDoomed), scan(places)))
    val rewrite = Rewrite(touched.map(_._1).toSet, spared)
    Application.current.writes.toTable(session, query, shape, SaveMode.Append, rewrite)
  }

  private def distinct(value: Expression, rows: LogicalPlan): Seq[Any] =
    frame(Project(Seq(Alias(value, "value")()), rows)).distinct().collect().toSeq.map(_.get(0))

  private def frame(plan: LogicalPlan) = new Dataset(session, plan, Encoders.row(plan.schema))
}
