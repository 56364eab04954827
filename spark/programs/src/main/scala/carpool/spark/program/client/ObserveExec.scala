package carpool.spark.program.client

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
)(@transient val stock: CollectMetricsExec)
    extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output
  override def outputPartitioning: Partitioning = child.outputPartitioning
  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(stock)

  override protected def stringArgs: Iterator[Any] = Iterator.empty

  /** As in Spark, exchanges and subqueries that differ only in the copy of this are computed once. */
  override protected def doCanonicalize(): SparkPlan = stock.copy(child = child).canonicalized

  override protected def doExecute(): RDD[InternalRow] = {
    val own = totals
    child.execute().mapPartitions(_.tapEach(own.add))
  }

  override protected def withNewChildInternal(other: SparkPlan): SparkPlan =
    copy(child = other)(stock)
}

private object ObserveExec {

  def of(stock: CollectMetricsExec): ObserveExec = {
    val totals = AggregatingAccumulator(stock.metricExpressions, stock.child.output)
    stock.session.sparkContext.register(totals)
    ObserveExec(totals, stock.child)(stock)
  }

  /**
   * Spark reads the metrics from operators of its own kind in the plan, but copies of those count
   * apart, and stages are made of copies. So these only tell the totals. Where a query has an
   * observed frame several times, they are those of the last one that was computed.
   */
  def shown(observers: Seq[ObserveExec]): Seq[SparkPlan] = observers.map { observer =>
    import observer.stock
    val alike = observers.filter(_.stock.name == stock.name).map(_.totals)
    val noRows = LocalTableScanExec(stock.child.output, Nil, None)
    new CollectMetricsExec(stock.name, stock.metricExpressions, noRows) {
      override def collectedMetrics: Row = {
        val totals = alike.findLast(!_.isZero).getOrElse(observer.totals)
        CatalystTypeConverters.convertToScala(totals.value, metricsSchema).asInstanceOf[Row]
      }
    }
  }
}
