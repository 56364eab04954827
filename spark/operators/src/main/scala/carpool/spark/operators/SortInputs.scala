package carpool.spark.operators

import carpool.spark.expression.Total
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.BindReferences.bindReference
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution._

/**
 * Has each [[StableSortExec]] pull its input where that saves work: to copy a scan's columns as
 * arrays, or to stream rows that are in order of its first keys. No row changes, so this need not
 * come before a fingerprint. See journal/columnar-sort.md.
 *
 * A sort evaluates only [[Total]] expressions on a scan's batches. Any other is left to Spark's
 * operator, whose rows the sort then takes.
 */
object SortInputs {

  def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
    case sort @ StableSortExec(order, child) if !child.isInstanceOf[SortInput] =>
      val streams = sort.sortedKeys > 0 || order.isEmpty
      batchesOf(child, Nil, child.output).filter(_ => order.forall(key => Total(key.child))) match {
        case Some((conditions, columns, scan)) =>
          val input = SortBatchesExec(
            conditions,
            columns,
            child.output,
            child.outputOrdering,
            child.outputPartitioning,
            scan
          )
          sort.copy(child = input)
        case None => if (streams) sort.copy(child = SortRowsExec(child)) else sort
      }
  }

  /** The conditions and columns in terms of a columnar scan, if only those steps lie between. */
  private def batchesOf(
      plan: SparkPlan,
      conditions: Seq[Expression],
      columns: Seq[Expression]
  ): Option[(Seq[Expression], Seq[Expression], SparkPlan)] = plan match {
    case _ if plan.supportsColumnar => Some((conditions, columns, plan))
    case _ if !plan.expressions.forall(Total(_)) => None
    case FilterExec(condition, child) =>
      batchesOf(child, condition +: conditions, columns)
    case ProjectExec(list, child) =>
      val named = list.collect { case alias: Alias => alias.exprId -> alias.child }.toMap
      def inlined(expression: Expression) = expression.transformUp { case column: Attribute =>
        named.getOrElse(column.exprId, column)
      }
      // A computed value that is used by another expression would be computed twice.
      val reused = (conditions ++ columns.filterNot(_.isInstanceOf[Attribute]))
        .flatMap(_.references)
        .flatMap(column => named.get(column.exprId))
      if (!reused.forall(_.isInstanceOf[LeafExpression])) None
      else batchesOf(child, conditions.map(inlined), columns.map(inlined))
    case _ => None
  }
}

/** A child that a [[StableSortExec]] pulls. It is compiled apart from the sort. */
sealed trait SortInput extends UnaryExecNode

/** Passes rows on. */
case class SortRowsExec(child: SparkPlan) extends SortInput {
  override def output: Seq[Attribute] = child.output
  override def outputOrdering: Seq[SortOrder] = child.outputOrdering
  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override protected def withNewChildInternal(newChild: SparkPlan): SortRowsExec =
    copy(child = newChild)
}

/**
 * Stands for the filters and projections between a sort and a columnar scan, which the sort applies
 * itself to the scan's batches.
 */
case class SortBatchesExec(
    conditions: Seq[Expression],
    columns: Seq[Expression],
    output: Seq[Attribute],
    override val outputOrdering: Seq[SortOrder],
    override val outputPartitioning: Partitioning,
    child: SparkPlan
) extends SortInput
    with ColumnarToRowTransition {

  @transient override lazy val references: AttributeSet = AttributeSet(conditions ++ columns)

  def boundFilter: Option[Expression] =
    conditions.reduceOption(And).map(bindReference(_, child.output))

  def boundColumns: Seq[Expression] = columns.map(bindReference(_, child.output))

  override protected def stringArgs: Iterator[Any] = Iterator(conditions, columns)

  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException("only a sort reads this operator, and as batches")

  override protected def withNewChildInternal(newChild: SparkPlan): SortBatchesExec =
    copy(child = newChild)
}
