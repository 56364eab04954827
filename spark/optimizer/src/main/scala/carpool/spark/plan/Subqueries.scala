package carpool.spark.plan

import carpool.metadata.common.UserError
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{ScalarSubquery => _, _}
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.plans.physical.{BroadcastDistribution, Partitioning}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.types.DataType

/**
 * The subqueries that Spark does not turn into joins: a value, or the list of an IN. Each is a stage
 * of one partition, whose rows the driver fetches and puts in the subquery's place. They can be in
 * an operator's expressions, in the keys of a shuffle, and in the keys of a broadcast.
 */
private[spark] object Subqueries {
  type Rewrite = PartialFunction[Expression, Expression]

  /** The stages of the subqueries in a plan that has been cut, and in its output's partitioning. */
  def stagesIn(plan: SparkPlan, partitioning: Option[Partitioning]): Seq[Stage] = {
    val keys = partitioning.collect { case keys: Expression => keys }
    (plan.flatMap(_.expressions) ++ keys).flatMap(_.collect {
      case subquery: ExecSubqueryExpression => stageOf(subquery)
    })
  }

  def inKeys(partitioning: Partitioning)(rewrite: Rewrite): Partitioning = partitioning match {
    case keys: Expression => keys.transformUp(rewrite).asInstanceOf[Partitioning]
    case other => other
  }

  def withValues(rowsOf: Stage => Array[InternalRow]): Rewrite = {
    case scalar: ScalarSubquery =>
      val rows = rowsOf(stageOf(scalar))
      if (rows.length > 1) throw new UserError("a subquery used as a value gave more than one row")
      SubqueryValue(Literal(rows.headOption.map(_.get(0, scalar.dataType)).orNull, scalar.dataType))
    case in: InSubqueryExec =>
      val rows = rowsOf(stageOf(in))
      val values =
        if (in.plan.output.size > 1) rows.toSeq else rows.map(_.get(0, in.child.dataType)).toSeq
      InSet(in.child, values.toSet[Any])
  }

  /** The plan with each subquery replaced by its result. */
  def withResults(plan: SparkPlan, rowsOf: Stage => Array[InternalRow]): SparkPlan = {
    val values = withValues(rowsOf)
    withJoinKeysInBroadcasts(plan.transformUp {
      case scan if prunesBySubqueries(scan) =>
        scan.transformExpressionsUp(asRuntimeFilter(rowsOf).orElse(values))
      case operator => operator.transformExpressionsUp(values)
    })
  }

  /**
   * These scans apply a runtime filter only while it is a subquery. Given a value in its place, an
   * Iceberg scan reads every file, and a Hive scan returns the rows of every partition.
   */
  private def prunesBySubqueries(scan: SparkPlan): Boolean =
    scan.isInstanceOf[BatchScanExec] || scan.getClass.getSimpleName == "HiveTableScanExec"

  /**
   * The scan runs the filter's plan when it starts, so that plan must hold the rows. A preset result
   * would be overwritten, and a MERGE would then lose updates.
   */
  private def asRuntimeFilter(rowsOf: Stage => Array[InternalRow]): Rewrite = {
    case subquery: ExecSubqueryExpression =>
      val rows = LocalTableScanExec(subquery.plan.output, rowsOf(stageOf(subquery)).toSeq, None)
      subquery.withNewPlan(SubqueryExec("runtime filter", rows))
  }

  /** A broadcast has its own copy of its join's keys, which no rewrite of expressions reaches. */
  private def withJoinKeysInBroadcasts(plan: SparkPlan): SparkPlan = plan.transformUp {
    case join: BroadcastHashJoinExec =>
      join.withNewChildren(join.children.zip(join.requiredChildDistribution).map {
        case (side: StageBroadcast, BroadcastDistribution(mode)) => side.copy(mode = mode)
        case (side, _) => side
      })
  }

  private def stageOf(subquery: ExecSubqueryExpression): Stage =
    subquery.plan.collectFirst { case scan: StageScan => scan.stage }.get
}

/**
 * A subquery's result. Like Spark's, it does not pass for a constant: functions check a constant
 * argument, such as a pattern, as their code is generated, and would fail though no row reaches them.
 */
private[plan] final case class SubqueryValue(value: Literal) extends LeafExpression {
  override def dataType: DataType = value.dataType
  override def nullable: Boolean = true
  override def eval(input: InternalRow): Any = value.value
  override protected def doGenCode(ctx: CodegenContext, ev: ExprCode): ExprCode = value.genCode(ctx)
}
