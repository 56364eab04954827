package carpool.spark.plan.rules

import scala.collection.mutable

import carpool.spark.operators.StableSortExec
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, RowOrdering, SortOrder}
import org.apache.spark.sql.catalyst.plans.physical.{Partitioning, SinglePartition}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * Spark's limit operators shuffle inside `execute`, where rows arrive in any order. These are the
 * same operators with the exchange in the plan. As in Spark, a limit counts the offset's rows too.
 */
private[plan] object Limits {

  /** Up to here the best rows are kept on the heap. A larger limit gets a sort, which can spill. */
  private val MaxTopRows = 10000

  val withExplicitExchange: PartialFunction[SparkPlan, SparkPlan] = {
    case TakeOrderedAndProjectExec(limit, order, columns, child, offset) =>
      val best = GlobalLimitExec(limit, twice(child)(top(limit, order, _)), offset)
      if (columns == child.output) best else ProjectExec(columns, best)
    case CollectLimitExec(limit, child, offset) =>
      GlobalLimitExec(limit, gather(if (limit < 0) child else LocalLimitExec(limit, child)), offset)
    case CollectTailExec(limit, child) =>
      twice(child)(LastRowsExec(limit, _))
  }

  private def top(limit: Int, order: Seq[SortOrder], child: SparkPlan): SparkPlan =
    if (SortOrder.orderingSatisfies(child.outputOrdering, order)) LocalLimitExec(limit, child)
    else if (limit <= MaxTopRows) TopRowsExec(limit, order, child)
    else LocalLimitExec(limit, StableSortExec(order, child))

  /** Selects from each partition, and then from what they all selected. */
  private def twice(child: SparkPlan)(select: SparkPlan => SparkPlan): SparkPlan =
    if (child.outputPartitioning == SinglePartition) select(child)
    else select(gather(select(child)))

  private def gather(child: SparkPlan): SparkPlan =
    if (child.outputPartitioning == SinglePartition) child
    else ShuffleExchangeExec(SinglePartition, child)
}

/** The first `limit` rows that a stable sort of each partition would give. */
case class TopRowsExec(limit: Int, sortOrder: Seq[SortOrder], child: SparkPlan)
    extends UnaryExecNode {

  override def output: Seq[Attribute] = child.output
  override def outputOrdering: Seq[SortOrder] = sortOrder
  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = {
    val (count, order, input) = (limit, sortOrder, output)
    child.execute().mapPartitions { rows =>
      val byKeys: Ordering[InternalRow] = RowOrdering.create(order, input)
      val worstFirst = mutable.PriorityQueue.empty(Ordering.Tuple2(byKeys, Ordering.Long))
      var arrival = 0L
      rows.foreach { row =>
        if (worstFirst.size < count || worstFirst.nonEmpty && byKeys.lt(row, worstFirst.head._1)) {
          worstFirst.enqueue((row.copy(), arrival))
          arrival += 1
          if (worstFirst.size > count) worstFirst.dequeue()
        }
      }
      worstFirst.dequeueAll[(InternalRow, Long)].reverseIterator.map(_._1)
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): TopRowsExec =
    copy(child = newChild)
}

/** The last `limit` rows of each partition. */
case class LastRowsExec(limit: Int, child: SparkPlan) extends UnaryExecNode {

  override def output: Seq[Attribute] = child.output
  override def outputPartitioning: Partitioning = child.outputPartitioning

  override protected def doExecute(): RDD[InternalRow] = {
    val count = limit
    child.execute().mapPartitions { rows =>
      val last = mutable.Queue.empty[InternalRow]
      rows.foreach { row =>
        last.enqueue(row.copy())
        if (last.size > count) last.dequeue()
      }
      last.iterator
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): LastRowsExec =
    copy(child = newChild)
}
