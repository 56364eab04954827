package carpool.spark.plan

import scala.collection.immutable.BitSet
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.catalog.Segment
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Leaves out the chunks whose rows all come from partition folders that a filter rejects. The filter
 * stays, since a chunk can hold rows of several folders. What is left depends on the table and the
 * query alone, so every attempt and the reference read the same chunks.
 */
object PruneFolders extends Rule[LogicalPlan] with PredicateHelper {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transform {
    case Filter(condition, table @ StoredTable(snapshot, output))
        if snapshot.hasFolders && condition.deterministic =>
      val segments = snapshot.table.segments.asScala.toSeq
      // As in Spark, a row of a rejected folder must not reach a test that it could make throw.
      val inFolders = AttributeSet(segments.flatMap(folderColumns(_, output)))
      val (first, rest) =
        splitConjunctivePredicates(condition).partition(_.references.subsetOf(inFolders))
      val left = by(condition, snapshot, output)
      Filter((first ++ rest).reduce(And), table.copy(snapshot = left))
  }

  /** What is left of the table. `output` has those of its columns that the condition may use. */
  def by(condition: Expression, snapshot: Snapshot, output: Seq[Attribute]): Snapshot = {
    val segments = snapshot.table.segments.asScala.toSeq
    val firstChunks = segments.scanLeft(0)(_ + _.chunks.size)
    val rejected = segments.map(rejectedFolders(_, condition, output))
    val wanted =
      segments.lazyZip(firstChunks).lazyZip(rejected).flatMap { (segment, first, paths) =>
        val chunks =
          if (paths.isEmpty) 0 until segment.chunks.size else chunksOf(segment)(!paths(_))
        chunks.map(first + _)
      }
    snapshot.only(snapshot.places & wanted.to(BitSet), snapshot.rejectedFolders ++ rejected.flatten)
  }

  private def folderColumns(segment: Segment, output: Seq[Attribute]): Seq[Attribute] =
    segment.folders.asScala.take(1).toSeq.flatMap { folder =>
      FolderPaths.columns(folder.path).flatMap(name => output.find(_.name == name))
    }

  /** The paths of those of the segment's folders in which no row can meet the condition. */
  private def rejectedFolders(
      segment: Segment,
      condition: Expression,
      output: Seq[Attribute]
  ): Set[String] = {
    val columns = folderColumns(segment, output)
    val tests = splitConjunctivePredicates(condition)
      .flatMap(extractPredicatesWithinOutputSet(_, AttributeSet(columns)))
      .filter(canBeTestedNow)
    if (columns.isEmpty || tests.isEmpty) Set.empty
    else {
      val test =
        Predicate.createInterpreted(BindReferences.bindReference(tests.reduce(And), columns))
      // If the test throws, it is for the job to say so.
      segment.folders.asScala.map(_.path).toSet.filterNot { path =>
        Try(test.eval(InternalRow.fromSeq(FolderPaths.values(path, columns)))).getOrElse(true)
      }
    }
  }

  /** A user's function may run only in an executor, and a subquery has no value yet. */
  private def canBeTestedNow(test: Expression): Boolean = !test.exists {
    case _: PlanExpression[_] | _: OuterReference => true
    case _: UserDefinedExpression | _: NonSQLExpression => true
    case _ => false
  }

  /** The places of the chunks that have a row of any folder that is wanted. */
  private def chunksOf(segment: Segment)(isWanted: String => Boolean): Seq[Int] = {
    val chunkEnds = segment.chunks.asScala.map(_.rows).scanLeft(0L)(_ + _).tail.toIndexedSeq
    def chunkOf(row: Long) = chunkEnds.search(row + 1).insertionPoint
    val chunks = mutable.BitSet.empty
    segment.folders.asScala.foldLeft(0L) { (firstRow, folder) =>
      val endRow = firstRow + folder.rows
      if (isWanted(folder.path)) chunks ++= chunkOf(firstRow) to chunkOf(endRow - 1)
      endRow
    }
    chunks.toSeq
  }
}
