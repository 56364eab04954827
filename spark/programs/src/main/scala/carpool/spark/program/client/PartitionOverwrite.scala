package carpool.spark.program.client

import scala.collection.immutable.BitSet
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._
import scala.util.Try

import carpool.metadata.catalog.{
  AppendCondition,
  LegacyTables,
  OutsideRows,
  Overwrite,
  PartitionFolder,
  Segment,
  Table
}
import carpool.metadata.catalog.LoadHistory.Kept
import carpool.metadata.common.UserError
import carpool.spark.plan.{FolderPaths, Snapshot, StoredTable}
import carpool.spark.plan.rules.KnownDeterministic
import carpool.spark.tables.{NamedPartition, TableShape}
import org.apache.spark.carpool.core.Internals
import org.apache.spark.sql.{Encoders, SaveMode}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.analysis.NoSuchPartitionException
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical
import org.apache.spark.sql.catalyst.plans.logical.{
  CTERelationRef,
  Filter,
  LeafNode,
  LocalRelation,
  LogicalPlan,
  OneRowRelation,
  Project
}
import org.apache.spark.sql.classic.{Dataset, SparkSession}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import org.apache.spark.sql.types.StringType

/**
 * What a write replaces.
 *
 * @param segmentIds the segments of the latest table that it removes
 * @param spared their rows that stay
 * @param folders the loaded partition folders whose rows it replaces. `load --append` must go on
 *   passing over their files, so the new segment inherits them.
 * @param droppedIds further segments with rows to replace, which only the night's snapshot still has
 * @param condition what must still be true of the table when the rows are added to it
 * @param whole the terms of a write that replaces the whole table
 * @param foldersRead see [[carpool.spark.load.QueryOrigin]], which gives `outsideRows` too
 */
private final case class Rewrite(
    segmentIds: Set[String],
    spared: List[SparedRows],
    folders: Seq[PartitionFolder],
    droppedIds: Set[String] = Set.empty,
    condition: AppendCondition = AppendCondition.NONE,
    whole: Option[Overwrite] = None,
    foldersRead: Seq[Long] = Nil,
    outsideRows: Option[OutsideRows] = None
)

private object Rewrite {
  val Nothing: Rewrite = Rewrite(Set.empty, Nil, Nil)

  def ofWhole(seen: Option[Table], makesNewTable: Boolean, kept: Kept = Kept.LOAD_IDS): Rewrite =
    Nothing.copy(whole = Some(new Overwrite(seen.toJava, makesNewTable, kept)))
}

/** The rows of one segment that stay, and the loaded folders that they came from. */
private final case class SparedRows(
    rows: LogicalPlan,
    segment: Segment,
    folders: Seq[PartitionFolder]
)

/**
 * Overwrites some of a table's partitions. Its chunks are not cut by any key, so the segments that
 * have such rows are written again without them, as the new rows are added. A table that grows by a
 * partition each night has a segment for each, and only that one is touched.
 */
private final class PartitionOverwrite(
    session: SparkSession,
    table: PoolTable.Stored,
    seen: Snapshot
) {
  import table.shape

  def this(session: SparkSession, table: PoolTable.Stored) = this(session, table, table.seen)

  private val latest = Application.current.tables.latest(seen)
  private val dropped = Application.current.tables.droppedSince(seen, latest)

  /** The old rows must go both from the latest table and from the one that the night reads. */
  private val snapshot =
    new Snapshot(latest.table.withSegments((dropped ++ latest.table.segments.asScala).asJava))

  /** Those for which the query has a row. */
  def ofThoseIn(query: LogicalPlan): Unit = {
    if (LegacyTables.mayHaveLostPartitionColumns(shape.definition)) {
      throw new UserError(
        s"an earlier release made ${shape.name}, and did not record whether it is partitioned, so " +
          "this could replace all of it. Load it again, or run CREATE OR REPLACE TABLE " +
          s"${shape.name} [PARTITIONED BY (...)] AS SELECT * FROM ${shape.name}"
      )
    }
    val columns = StoredTable(snapshot).output
    val values = shape.partitionedBy.map(name => columns(shape.columns.fieldIndex(name)))
    def keyOf(partition: Seq[Expression]) = CreateStruct(partition.zipWithIndex.map {
      case (it, n) => Alias(TableShape.partitionIdentity(it), s"_$n")()
    })
    val key = keyOf(values.map(TableShape.asPartitionValue))
    val storedKey = keyOf(values.map(TableShape.partitionOfStored))
    write(query, "their partitions") { parts =>
      val found = if (values.isEmpty) Nil else parts.distinct(shape.partitionedBy)
      val keys = found.map { row =>
        val types = values.map(_.dataType)
        Literal(keyOf(row.toSeq(types).lazyZip(types).map(Literal(_, _))).eval(), key.dataType)
      }
      val condition = if (values.isEmpty) Literal.TrueLiteral else In(key, keys)
      val hasNullText =
        values.indices.exists(n =>
          values(n).dataType.isInstanceOf[StringType] && found.exists(_.isNullAt(n))
        )
      if (hasNullText) refuseEmptyStrings(And(condition, Not(In(storedKey, keys))), columns)
      afterOwnOverwrites(columns, condition).getOrElse(this).rewriteOf(columns, condition, query)
    }
  }

  /**
   * The query's empty strings have become nulls, so nothing tells whether it was meant to replace
   * the rows of a loaded folder `key=`. Either guess could lose rows or double them.
   */
  private def refuseEmptyStrings(isInDoubt: Expression, columns: Seq[Attribute]): Unit =
    if (distinct(isInDoubt, StoredTable(snapshot, columns)).contains(true)) {
      throw new UserError(
        s"${shape.name} has rows with an empty string in a partition column, and a write saves an " +
          "empty string there as a null, so it is unclear whether this should replace them. Name the " +
          s"rows to replace, with INSERT INTO ${shape.name} REPLACE WHERE ... or PARTITION (... = NULL)"
      )
    }

  /** @param columns the table's, as the condition knows them */
  def where(columns: Seq[Attribute], condition: Expression, query: LogicalPlan): Unit =
    replace(columns, condition, query, keepsFiles = true)(_ => ())

  /**
   * Removes the rows of the partitions that `target` names. As in Spark, it fails if that is one
   * whole partition which the table lacks. A mistyped day would otherwise keep its old rows.
   * The table forgets their files, so that an append adds them again.
   */
  def truncate(target: DataSourceV2Relation): Unit = {
    val named = NamedPartition.of(target).transform((_, value) => value.getOrElse("null"))
    val condition = NamedPartition.condition(target, shape)
    replace(target.output, condition, LocalRelation(target.output), keepsFiles = false) { rewrite =>
      if (named.size == shape.partitionedBy.size && findsNothing(rewrite)) {
        val Array(database, name) = ("default" +: shape.name.split('.')).takeRight(2)
        throw new NoSuchPartitionException(database, name, named)
      }
    }
  }

  /** The job records its answer for the reference, which may no longer have the rows to look at. */
  private def findsNothing(rewrite: Rewrite): Boolean = {
    val (application, question) = (Application.current, s"a missing partition of ${shape.name}")
    if (application.launch.isReference) application.tables.replay.exists(_.wasTaken(question))
    else {
      val isMissing = rewrite.segmentIds.isEmpty && rewrite.droppedIds.isEmpty
      application.reads.foreach(_.noteTaken(question, isMissing))
      isMissing
    }
  }

  /** @param check sees what would be replaced, and may throw before anything is written */
  private def replace(
      columns: Seq[Attribute],
      condition: Expression,
      query: LogicalPlan,
      keepsFiles: Boolean
  )(
      check: Rewrite => Unit
  ): Unit = {
    val rewrite = Internals.withSpareIds(session.sparkContext) {
      if (Application.current.tables.needsRewrite(shape.name)) rewriteOf(columns, condition, query)
      else Rewrite.Nothing
    }
    check(rewrite)
    write(query, condition.sql) { _ =>
      val current =
        afterOwnOverwrites(columns, condition).fold(rewrite)(_.rewriteOf(columns, condition, query))
      if (keepsFiles) current else current.copy(folders = Nil)
    }
  }

  private def write(query: LogicalPlan, partitions: String)(rewrite: Parts => Rewrite): Unit =
    Application.current.writes.toTable(session, query, shape, SaveMode.Append, Some(partitions))(
      rewrite
    )

  /**
   * Another of the program's threads may meanwhile have overwritten other partitions, and so moved the
   * rows of these to a new segment. If they are all still there, this overwrite applies to that one.
   */
  private def afterOwnOverwrites(
      columns: Seq[Attribute],
      condition: Expression
  ): Option[PartitionOverwrite] = Option
    .unless(Application.current.launch.isReference) {
      val now = Application.current.tables.current(seen)
      val (kept, gone) =
        seen.table.segments.asScala.toSeq.partition(it => now.segmentIds.contains(it.id))
      // The rows that an overwrite spares keep their segment's time.
      val moved = now.table.segments.asScala.toSeq.filter { segment =>
        Application.current.launch.owns(segment.id) && !seen.segmentIds.contains(segment.id) &&
        gone.exists(_.loadedAtMillis == segment.loadedAtMillis)
      }
      def of(segments: Seq[Segment]) = new Snapshot(seen.table.withSegments(segments.asJava))
      def doomedIn(segments: Seq[Segment]) =
        frame(Filter(condition, StoredTable(of(segments), columns))).count()
      Option.when(moved.nonEmpty && doomedIn(gone) == doomedIn(moved)) {
        new PartitionOverwrite(session, table, of(kept ++ moved))
      }
    }
    .flatten

  private def rewriteOf(
      columns: Seq[Attribute],
      condition: Expression,
      query: LogicalPlan
  ): Rewrite = {
    val isDoomed = EqualNullSafe(condition, Literal.TrueLiteral)
    def scan(places: BitSet) = StoredTable(new Snapshot(snapshot.table, places), columns)
    // Not a filter, which could leave chunks out and so change their numbers.
    val chunk = KnownDeterministic(SparkPartitionID())
    val found = distinct(If(isDoomed, chunk, BitwiseNot(chunk)), scan(snapshot.places)).toSet
    def hasDoomed(place: Int) = found(place)
    def hasSpared(place: Int) = found(~place)

    val segments = snapshot.table.segments.asScala.toSeq
    val firsts = segments.scanLeft(0)(_ + _.chunks.size)
    val (gone, touched) = segments
      .lazyZip(firsts)
      .map((segment, first) => segment -> (first until first + segment.chunks.size))
      .filter(_._2.exists(hasDoomed))
      .partition { case (segment, _) => dropped.exists(_.id == segment.id) }
    if (gone.exists(_._2.exists(hasSpared))) {
      // Writing the segment's other rows again would bring them back into the latest table.
      throw new UserError(
        s"a segment of ${shape.name} that this would rewrite was dropped or overwritten after this " +
          "night was submitted. Run the night again. If one of its own jobs did that, let this job " +
          "need that one"
      )
    }
    if (gone.nonEmpty && readsStoredRows(query)) throw Overwrite.rowsWereDropped(shape.name)
    val (folders, spared) = touched.map { case (segment, places) =>
      val loaded = segment.loadedFolders.asScala.toSeq
      if (!places.exists(hasSpared)) (loaded, None)
      else {
        val (replaced, left) = loaded.partition(isWholly(isDoomed, columns))
        val rows = Filter(Not(isDoomed), scan(places.to(BitSet)))
        (replaced, Some(SparedRows(rows, segment, left)))
      }
    }.unzip
    val (storedIds, droppedIds) = (touched.map(_._1.id).toSet, gone.map(_._1.id).toSet)
    val unchanged = new NoRowsAdded(isDoomed, columns)
    Rewrite(storedIds, spared.flatten.toList, folders.flatten, droppedIds, unchanged)
  }

  /**
   * Refuses the commit if others have added rows to the same partitions since the statement saw the table.
   * Those rows would stay beside the new ones. Rows that they added to other partitions do no harm.
   */
  private final class NoRowsAdded(isDoomed: Expression, columns: Seq[Attribute])
      extends AppendCondition {
    private var scannedIds = seen.segmentIds.toSet

    override def require(table: java.util.Optional[Table]): Unit = {
      val now = seen.table.requireSameAs(table)
      val unseen = now.withSegments(now.segments.asScala.filterNot(it => scannedIds(it.id)).asJava)
      def rows = StoredTable(new Snapshot(unseen), columns)
      if (!unseen.chunks.isEmpty && distinct(isDoomed, rows).contains(true)) {
        throw new UserError(
          s"rows that this overwrite has not seen were added to the same partitions of ${shape.name}, " +
            "so it would lose them. Run it again. If another job of its night added them, let this " +
            "job need that one"
        )
      }
      scannedIds ++= unseen.segmentIds.asScala
    }
  }

  /** Any table, file or RDD may hold rows that came from this table. */
  private def readsStoredRows(query: LogicalPlan): Boolean = query
    .collectWithSubqueries {
      case _: logical.Range | _: OneRowRelation | _: LocalRelation | _: CTERelationRef => false
      case _: LeafNode => true
    }
    .contains(true)

  /** Whether the folder's own values settle that the test holds for all of its rows. */
  private def isWholly(test: Expression, columns: Seq[Attribute])(folder: PartitionFolder) = {
    val known = FolderPaths.columns(folder.path).flatMap(name => columns.find(_.name == name))
    test.references.subsetOf(AttributeSet(known)) &&
    // Some expressions can be evaluated only once Spark has optimised them.
    Try {
      val values = InternalRow.fromSeq(FolderPaths.values(folder.path, known))
      Predicate.createInterpreted(BindReferences.bindReference(test, known)).eval(values)
    }.getOrElse(false)
  }

  private def distinct(value: Expression, rows: LogicalPlan): Seq[Any] =
    frame(Project(Seq(Alias(value, "value")()), rows)).distinct().collect().toSeq.map(_.get(0))

  private def frame(plan: LogicalPlan) = new Dataset(session, plan, Encoders.row(plan.schema))
}
