package carpool.spark.plan.rules

import org.apache.spark.sql.catalyst.expressions.SortOrder
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.apache.spark.sql.execution.joins.ShuffledJoin

/** Compares what each operator of a physical plan requires with what its children declare. */
private[spark] object PlanFlaws {

  /** Says what is wrong with the second plan, which a rule has made of the first. */
  type Check[Plan] = (Plan, Plan) => Seq[String]

  val inAQuery: Check[SparkPlan] = added(_, _, checksPartitions = true)

  /** Checks only columns and orders, since the leaves of a stage declare no partitioning. */
  val inAStage: Check[SparkPlan] = added(_, _, checksPartitions = false)

  def unchecked[Plan]: Check[Plan] = (_, _) => Nil

  /** Throws rather than risk wrong rows. */
  def requireNone(maker: String, flaws: Seq[String]): Unit = for (flaw <- flaws.headOption)
    throw new IllegalStateException(s"$maker made an invalid plan, in which $flaw")

  /**
   * What is wrong with `after` that was not wrong with `before`, in words. Spark's own plans have a
   * few flaws in name only, such as an operator that does not declare the columns that it makes.
   */
  private def added(before: SparkPlan, after: SparkPlan, checksPartitions: Boolean): Seq[String] =
    if (after eq before) Nil
    else if (!haveSameColumns(before, after))
      Seq(
        s"the columns are ${after.output.mkString(", ")}, and not ${before.output.mkString(", ")}"
      )
    else {
      lazy val known = in(before, checksPartitions).toSet
      in(after, checksPartitions).filterNot(flaw => known(flaw))
    }

  /** Whether the child gives its rows in the order that its parent requires. */
  def isInOrder(child: SparkPlan, required: Seq[SortOrder]): Boolean =
    // Spark calls no two orders equal if they have a value that is not deterministic.
    required.isEmpty || child.outputOrdering == required || SortOrder.orderingSatisfies(
      child.outputOrdering,
      required
    )

  private def haveSameColumns(before: SparkPlan, after: SparkPlan) =
    before.output.corresponds(after.output) { (old, now) =>
      old.exprId == now.exprId && DataTypeUtils.sameType(old.dataType, now.dataType)
    }

  private def in(plan: SparkPlan, checksPartitions: Boolean): Seq[String] = plan.flatMap {
    operator =>
      val isSorted = operator.children.lazyZip(operator.requiredChildOrdering).forall(isInOrder)
      operator.missingInput.toSeq.map(column => s"no child gives the column $column") ++
        Option.unless(isSorted)(s"${operator.nodeName} does not get its rows in order") ++
        Option.when(checksPartitions && !isDistributed(operator))(
          s"${operator.nodeName} does not get the partitions that it needs"
        )
  }

  private def isDistributed(operator: SparkPlan): Boolean = operator match {
    // So marked, a join declares no requirement. Its equal keys must meet all the same.
    case join: ShuffledJoin if join.isSkewJoin =>
      val byKeys = Seq(join.leftKeys, join.rightKeys).map(ClusteredDistribution(_, false))
      join.children.map(lanesOf) match {
        case Seq(Some(left), Some(right)) => left == right
        case _ => areDistributed(join.children, byKeys)
      }
    case _ => areDistributed(operator.children, operator.requiredChildDistribution)
  }

  /** The number of partitions of a join's side, if its hot keys have been spread over them. */
  private def lanesOf(side: SparkPlan): Option[Int] = side match {
    case exchange: ShuffleExchangeExec =>
      Some(exchange.outputPartitioning).collect { case lanes: ShufflePartitionIdPassThrough =>
        lanes.numPartitions
      }
    case _ => if (side.children.size == 1) lanesOf(side.children.head) else None
  }

  private def areDistributed(children: Seq[SparkPlan], required: Seq[Distribution]): Boolean = {
    val all = children.zip(required).filter(_._2 != UnspecifiedDistribution)
    def specs = all.collect { case (child, keys: ClusteredDistribution) =>
      child.outputPartitioning.createShuffleSpec(keys)
    }
    all.forall { case (child, distribution) =>
      child.outputPartitioning.satisfies(distribution)
    } &&
    (all.size < 2 || specs.zip(specs.drop(1)).forall { case (a, b) => b.isCompatibleWith(a) })
  }
}
