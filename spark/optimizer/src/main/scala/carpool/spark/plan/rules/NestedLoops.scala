package carpool.spark.plan.rules

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.{BuildLeft, BuildRight}
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.physical.SinglePartition
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan, UnionExec}
import org.apache.spark.sql.execution.aggregate.HashAggregateExec
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeExec, ShuffleExchangeExec}
import org.apache.spark.sql.execution.joins._
import org.apache.spark.sql.types.LongType

/**
 * A nested-loop join that keeps its broadcast side's unmatched rows runs a Spark job of its own to
 * find them. This spells that job out as stages: number those rows, and gather the matched numbers.
 */
private[plan] object NestedLoops {
  val withExplicitExchange: PartialFunction[SparkPlan, SparkPlan] = {
    case join: BroadcastNestedLoopJoinExec if keepsBroadcastSide(join) =>
      join.joinType match {
        case LeftExistence(kind) => ProjectExec(join.output, byWhetherMatched(join, kind))
        case _ => UnionExec(Seq(streamed(join), unmatched(join)))
      }
  }

  private def keepsBroadcastSide(join: BroadcastNestedLoopJoinExec) =
    (join.joinType, join.buildSide) match {
      case (FullOuter, _) | (RightOuter, BuildRight) => true
      case (LeftOuter | LeftExistence(_), BuildLeft) => true
      case _ => false
    }

  /** It broadcasts the very rows that are numbered, since computing them again may give others. */
  private def streamed(join: BroadcastNestedLoopJoinExec): SparkPlan = {
    val keepingStream = if (join.buildSide == BuildLeft) RightOuter else LeftOuter
    val joinType = if (join.joinType == FullOuter) keepingStream else Inner
    if (join.buildSide == BuildLeft)
      join.copy(left = join.left.mapChildren(gathered), joinType = joinType)
    else join.copy(right = join.right.mapChildren(gathered), joinType = joinType)
  }

  private def unmatched(join: BroadcastNestedLoopJoinExec): SparkPlan = {
    val rows = byWhetherMatched(join, LeftAnti)
    val padded = join.output.map { column =>
      if (rows.outputSet.contains(column)) column
      else Alias(Literal(null, column.dataType), column.name)()
    }
    ProjectExec(padded, rows)
  }

  /** The broadcast side's rows, joined in this way to the numbers of those that have a match. */
  private def byWhetherMatched(join: BroadcastNestedLoopJoinExec, kind: JoinType): SparkPlan = {
    val (broadcast, stream) =
      if (join.buildSide == BuildLeft) (join.left, join.right) else (join.right, join.left)
    val exchange = broadcast.asInstanceOf[BroadcastExchangeExec]
    val number = Alias(MonotonicallyIncreasingID(), "number")()
    val numbered = ProjectExec(exchange.output :+ number, gathered(exchange.child))
    val pairs = BroadcastNestedLoopJoinExec(
      stream,
      exchange.copy(child = numbered),
      BuildRight,
      Inner,
      join.condition
    )
    val matchedNumber = Alias(number.toAttribute, "matched")()
    val matched = distinct(gathered(distinct(ProjectExec(Seq(matchedNumber), pairs))))
    val byNumber = HashedRelationBroadcastMode(Seq(BoundReference(0, LongType, nullable = false)))
    BroadcastHashJoinExec(
      Seq(number.toAttribute),
      matched.output,
      kind,
      BuildRight,
      None,
      numbered,
      BroadcastExchangeExec(byNumber, matched)
    )
  }

  private def gathered(plan: SparkPlan) = ShuffleExchangeExec(SinglePartition, plan)

  /** It is a partial aggregate until the rows have been gathered. */
  private def distinct(plan: SparkPlan) = {
    val allRows = Option.when(plan.outputPartitioning == SinglePartition)(Nil)
    HashAggregateExec(allRows, false, None, plan.output, Nil, Nil, 0, plan.output, plan)
  }
}
