package carpool.spark.plan

import scala.collection.immutable.BitSet

import carpool.spark.expression.Total
import carpool.spark.operators.{Aggregates, StableSortExec}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, ShuffleExchangeExec}
import org.apache.spark.sql.execution.python.BatchEvalPythonExec
import org.apache.spark.sql.execution.window.{Partial, WindowGroupLimitExec}

/**
 * An exchange that shuffles a table by some of its columns, with only such operators in between as
 * could run after the shuffle instead and give the job the same bytes.
 *
 * @param steps those operators, down to the scan
 * @param keys the table's columns among the exchange's keys, in order
 * @param needsEveryKey false if shuffling by only some of `keys` would do as well
 * @param condition rows that fail it are of no use. Its columns are bound to the table's, and it
 *   can't throw, so one job's mistake can't fail another.
 * @param isPlain whether the job alone would send every row that meets the condition
 */
private[plan] final case class ScanUse(
    exchange: ShuffleExchangeExec,
    steps: SparkPlan,
    scan: ChunkScan,
    keys: Seq[Int],
    needsEveryKey: Boolean,
    condition: Seq[Expression],
    isPlain: Boolean
) {
  def partitions: Int = exchange.outputPartitioning.numPartitions

  def stripes: Option[StripedColumn] =
    Some(exchange.outputPartitioning).collect { case ByStripes(_, of) => of }

  def needs: ScanUse.Needs =
    ScanUse.Needs(
      scan.snapshot.places,
      scan.columns,
      keys,
      needsEveryKey,
      condition,
      isPlain,
      stripes.map(it => s"${it.identity} ${it.table.identity}")
    )

  /** Its condition, on these stand-ins for the table's columns. */
  def conditionOn(column: Int => Attribute): Option[Expression] =
    condition.reduceOption(And).map(_.transform { case BoundReference(at, _, _) => column(at) })

  def takesNearlyAllRows: Boolean = isPlain && condition.forall(_.isInstanceOf[IsNotNull])
}

private[plan] object ScanUse extends PredicateHelper {

  /** A stage that serves one use of a table serves all that have the same needs. */
  final case class Needs(
      chunks: BitSet,
      columns: Seq[Int],
      keys: Seq[Int],
      needsEveryKey: Boolean,
      condition: Seq[Expression],
      isPlain: Boolean,
      stripes: Option[String] = None
  )

  def in(plan: SparkPlan): Seq[ScanUse] = {
    val exchanges = plan.collect { case exchange: ShuffleExchangeExec => exchange }
    val regrouped = exchanges.flatMap(partialAggregateUnder).flatMap(top => onlyRegroups(top.child))
    exchanges.flatMap(exchange => of(exchange, regrouped.exists(_ eq exchange)))
  }

  private def of(exchange: ShuffleExchangeExec, isRegrouped: Boolean): Option[ScanUse] = {
    val aggregate = partialAggregateUnder(exchange)
    val trimmed = rowsBeforeTrimming(exchange)
    val rowByRow = aggregate.map(_.child).orElse(trimmed).getOrElse(exchange.child)
    for {
      hash <- ByStripes.hashLike(exchange.outputPartitioning)
      scan <- scanUnder(rowByRow)
      keys = hash.expressions.flatMap(key => columnOf(key, rowByRow, scan))
      needsEveryKey = aggregate.isEmpty || !isRegrouped
      if keys.size == hash.expressions.size || !needsEveryKey
    } yield {
      val filters = rowByRow.collect { case filter: FilterExec => filter }
      val (safe, rest) = filters.flatMap(f => splitConjunctivePredicates(f.condition)).partition {
        test => Total(test) && comparesColumns(test) && filters.forall(_.child == scan)
      }
      val condition = safe.map(_.transform { case column: Attribute =>
        BoundReference(columnOf(column, scan, scan).get, column.dataType, nullable = true)
      })
      val isPlain = rest.isEmpty && aggregate.isEmpty && trimmed.isEmpty
      ScanUse(
        exchange,
        aggregate.getOrElse(rowByRow),
        scan,
        keys,
        needsEveryKey,
        condition,
        isPlain
      )
    }
  }

  /** What merges such an aggregate's rows gives the same result however they were first grouped. */
  def partialAggregateUnder(exchange: ShuffleExchangeExec): Option[HashAggregateExec] =
    Some(exchange.child).filter(_ => exchange.shuffleOrigin == ENSURE_REQUIREMENTS).collect {
      case StableSortExec(_, partial: HashAggregateExec)
          if partial.requiredChildDistributionExpressions.isEmpty &&
            Aggregates.ignoresOrder(partial) =>
        partial
    }

  /** Each input keeps only a window's first rows. The stable sort above finds the same ones. */
  private def rowsBeforeTrimming(exchange: ShuffleExchangeExec): Option[SparkPlan] =
    Some(exchange.child).filter(_ => exchange.shuffleOrigin == ENSURE_REQUIREMENTS).collect {
      case WindowGroupLimitExec(_, _, _, _, Partial, StableSortExec(_, rows)) => rows
    }

  /** The exchange below, if nothing on the way cares which partition a group of rows is in. */
  private def onlyRegroups(plan: SparkPlan): Option[ShuffleExchangeExec] = plan match {
    case exchange: ShuffleExchangeExec => Some(exchange)
    case _ if !plan.expressions.forall(_.deterministic) => None
    case _: ProjectExec | _: FilterExec => onlyRegroups(plan.children.head)
    case merge: HashAggregateExec if Aggregates.ignoresOrder(merge) => onlyRegroups(merge.child)
    case _ => None
  }

  def scanUnder(plan: SparkPlan): Option[ChunkScan] = plan match {
    case scan: ChunkScan => Some(scan)
    case _: ProjectExec | _: FilterExec | _: ExpandExec | _: BatchEvalPythonExec
        if plan.expressions.forall(_.deterministic) =>
      scanUnder(plan.children.head)
    case _ => None
  }

  /** The table's column that this is, unchanged, in the output of `plan`. */
  private def columnOf(value: Expression, plan: SparkPlan, scan: ChunkScan): Option[Int] = {
    def isSame(other: Expression) = (value, other) match {
      case (one: Attribute, two: Attribute) => one.exprId == two.exprId
      case _ => false
    }
    val isBlanked = plan.exists {
      case ExpandExec(rows, output, _) =>
        !rows.forall(_.lift(output.indexWhere(isSame)).exists(isSame))
      case _ => false
    }
    scan.columns.lift(scan.output.indexWhere(isSame)).filterNot(_ => isBlanked)
  }

  /** Only such a test goes into a shared scan. Any other is made after the shuffle. */
  private def comparesColumns(test: Expression): Boolean = !test.exists {
    case _: AttributeReference | _: Literal | _: BinaryComparison | _: In | _: InSet => false
    case _: IsNull | _: IsNotNull | _: And | _: Or | _: Not | _: StringPredicate => false
    case _ => true
  }
}
