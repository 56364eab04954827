package carpool.spark.plan.rules

import carpool.spark.columnar.BatchRow
import carpool.spark.operators.PagesOfBatchesExec
import carpool.spark.task.{BlockScanExec, ColumnarMapExec, NumberedBatchesExec, StreamsRows}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight}
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.types.LongType

/**
 * Takes the columns that a map leaves unchanged out of its operators, which carry each row's number
 * in their place. Spark's own code still filters, joins and computes, so no row and no error changes.
 * Only a shuffle's encoder gains from this. See journal/columnar-maps.md.
 */
object ColumnarMaps {

  /** Neither plan has its [[RowTransitions]] yet. */
  def apply(plan: SparkPlan): SparkPlan = {
    val columnOf = origins(plan)
    val copied = plan.output.map(columnOf.getOrElse(_, BatchRow.COMPUTED))
    if (copied.forall(_ == BatchRow.COMPUTED)) plan
    else {
      val computed = plan.output.zip(copied).collect { case (field, BatchRow.COMPUTED) => field }
      val child = onlyRenamed(plan).filter(_ => computed.isEmpty).getOrElse {
        val number = AttributeReference("row_number_in_scan", LongType, nullable = false)()
        val rows = ProjectExec(computed :+ number, narrowed(plan, AttributeSet(computed), number))
        val isFlat = computed.forall(it => BatchRow.canCopy(it.dataType))
        if (isFlat) PagesOfBatchesExec(rows) else rows
      }
      ColumnarMapExec(plan.output, copied, child)
    }
  }

  /** The child of an operator that finishes with each row of it before it asks for the next. */
  private def streamed(plan: SparkPlan): Option[SparkPlan] = plan match {
    case _: FilterExec | _: ProjectExec | _: StreamsRows => plan.children.headOption
    case join: BroadcastHashJoinExec =>
      join.buildSide match {
        case BuildLeft => Some(join.right)
        case BuildRight => Some(join.left)
      }
    case _ => None
  }

  /** The attributes that are a column of the scan, each with that column's position. */
  private def origins(plan: SparkPlan): AttributeMap[Int] = plan match {
    case scan: BlockScanExec =>
      AttributeMap(scan.output.zipWithIndex.filter(column => BatchRow.canCopy(column._1.dataType)))
    case ProjectExec(list, child) =>
      val below = origins(child)
      AttributeMap(list.flatMap(it => renamed(it).flatMap(below.get).map(it.toAttribute -> _)))
    case _ => streamed(plan).fold(AttributeMap.empty[Int])(origins)
  }

  private def renamed(expression: NamedExpression): Option[Attribute] = expression match {
    case attribute: Attribute => Some(attribute)
    case Alias(attribute: Attribute, _) => Some(attribute)
    case _ => None
  }

  /** The scan, if no operator over it does more than to choose and rename columns. */
  private def onlyRenamed(plan: SparkPlan): Option[SparkPlan] = plan match {
    case scan: BlockScanExec => Some(scan)
    case ProjectExec(list, child) if list.forall(renamed(_).nonEmpty) => onlyRenamed(child)
    case _ => None
  }

  /** The plan with the row's number, and with only those unchanged columns that are needed. */
  private def narrowed(plan: SparkPlan, needed: AttributeSet, number: Attribute): SparkPlan =
    plan match {
      case scan: BlockScanExec =>
        val columns = scan.output.indices.filter(i => needed.contains(scan.output(i)))
        NumberedBatchesExec(columns, number, scan)
      case ProjectExec(list, child) =>
        val kept = list.filter(it => renamed(it).isEmpty || needed.contains(it.toAttribute))
        ProjectExec(
          kept :+ number,
          narrowed(child, AttributeSet(kept.flatMap(_.references)), number)
        )
      case _ =>
        val child = streamed(plan).get
        val narrow = narrowed(child, needed ++ plan.references, number)
        plan.withNewChildren(plan.children.map(each => if (each eq child) narrow else each))
    }
}
