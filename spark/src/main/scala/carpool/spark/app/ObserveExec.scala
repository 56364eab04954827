package carpool.spark.app

import org.apache.spark.rdd.RDD
import org.apache.spark.sql.Row
import org.apache.spark.sql.catalyst.{CatalystTypeConverters, InternalRow}
import org.apache.spark.sql.catalyst.expressions.{Attribute, SortOrder}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning
import org.apache.spark.sql.execution._

/** Adds each row to the metrics of an `observe()`, which travel like any accumulator. */
private final case class ObserveExec(
    totals: AggregatingAccumulator,
    child: SparkPlan
)(@transient val shown: CollectMetricsExec)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output
  override def outputPartitioning: Partitioning = child.outputPartitioning
  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(shown)

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  override protected def doExecute(): RDD[InternalRow] = {
    val own = totals
    child.execute().mapPartitions(_.tapEach(own.add))
  }

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan =
    copy(child = other)(shown)
}

private object ObserveExec {

  /**
   * Spark reads the metrics from operators of its own kind in the plan, but copies of those count
   * apart, and stages are made of copies. So `shown` is one that only tells the totals.
   */
  def of(stock: CollectMetricsExec): ObserveExec = {
    val totals = AggregatingAccumulator(stock.metricExpressions, stock.child.output)
    stock.session.sparkContext.register(totals)
    val noRows = LocalTableScanExec(stock.child.output, Nil, None)
    val shown = new CollectMetricsExec(stock.name, stock.metricExpressions, noRows) {
      override def collectedMetrics: Row =
        CatalystTypeConverters.convertToScala(totals.value, metricsSchema).asInstanceOf[Row]
    }
    ObserveExec(totals, stock.child)(shown)
  }
}
