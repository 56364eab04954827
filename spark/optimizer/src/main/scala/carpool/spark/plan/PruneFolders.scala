package carpool.spark.plan

import scala.collection.immutable.BitSet
import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.metadata.catalog.Segment
import carpool.spark.expression.{Evaluation, Total}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodegenFallback
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution.WholeStageCodegenExec
import org.apache.spark.sql.types._

/**
 * Leaves out the chunks whose rows all come from partition folders that a filter rejects. The filter
 * stays, since a chunk can hold rows of several folders. What is left depends on the table and the
 * query alone, so every attempt and the reference read the same chunks.
 *
 * Spark never reads a rejected folder, so its rows must reach no test that they could make throw. The
 * tests of the folders therefore come first.
 */
object PruneFolders extends Rule[LogicalPlan] with PredicateHelper {

  override def apply(plan: LogicalPlan): LogicalPlan = plan.transform {
    case Filter(condition, table @ StoredTable(snapshot, output)) if snapshot.hasFolders =>
      val segments = snapshot.table.segments.asScala.toSeq
      val inFolders = AttributeSet(segments.flatMap(folderColumns(_, output)))
      val (first, rest) = splitConjunctivePredicates(condition).partition { test =>
        test.deterministic && test.references.subsetOf(inFolders)
      }
      val parts =
        if (rest.forall(Total(_))) first ++ rest
        else guarded(first ++ implied(rest, inFolders), rest, table)
      Filter(parts.reduce(And), table.copy(snapshot = by(condition, snapshot, output)))
  }

  /** `(x > 1 AND day = a) OR (x < 9 AND day = b)` implies `day = a OR day = b`. */
  private def implied(tests: Seq[Expression], inFolders: AttributeSet) =
    tests.filter(_.deterministic).flatMap(extractPredicatesWithinOutputSet(_, inFolders))

  /**
   * Generated code makes a filter's tests in turn. Without it, Spark computes their common parts first,
   * and goes on after a test that is null.
   */
  private def guarded(first: Seq[Expression], rest: Seq[Expression], table: StoredTable) = {
    val mayHaveNoCode = !conf.wholeStageEnabled ||
      WholeStageCodegenExec.isTooManyFields(conf, table.schema) ||
      (first ++ rest).exists(_.exists(_.isInstanceOf[CodegenFallback]))
    first.reduceOption(And).filter(_ => mayHaveNoCode).fold(first ++ rest) { isWanted =>
      first ++ Evaluation.inSparksOrder(rest.reduce(And)).map { test =>
        if (Total(test)) test else If(isWanted, test, Literal(false))
      }
    }
  }

  /**
   * A test that cannot throw, and that drops the rows of the folders that `test` rejects. None if it
   * rejects no more of them than the scan has left out already.
   */
  def rowsToKeep(test: Expression, scan: ChunkScan): Option[Expression] = {
    val columns = scan.output.filter(test.references.contains)
    val paths =
      by(test, scan.snapshot, scan.output).rejectedFolders -- scan.snapshot.rejectedFolders
    val rejected = paths.map(FolderPaths.values(_, columns))
    Option.when(rejected.nonEmpty && columns.forall(it => hasPlainValues(it.dataType))) {
      columns match {
        case Seq(column) =>
          val values = rejected.map(_.head)
          If(IsNull(column), Literal(!values(null)), Not(InSet(column, values - null)))
        case _ => Not(InSet(CreateStruct(columns), rejected.map[Any](InternalRow.fromSeq)))
      }
    }
  }

  /** Whether the values that Spark calls equal are the same. */
  def hasPlainValues(dataType: DataType): Boolean = dataType match {
    case ByteType | ShortType | IntegerType | LongType | BooleanType | _: DecimalType => true
    case DateType | TimestampType | TimestampNTZType => true
    case text: StringType => UnsafeRowUtils.isBinaryStable(text)
    case _ => false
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
      .filter(_.deterministic)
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
  def canBeTestedNow(test: Expression): Boolean = test.deterministic && !test.exists {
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
