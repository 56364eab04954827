package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.aggregate.CombinedCopies
import carpool.spark.operators.Aggregates
import carpool.spark.plan.rules.UserFunctions
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.{BaseAggregateExec, HashAggregateExec}
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, ShuffleExchangeExec}

/**
 * For several DISTINCTs, Spark copies each row once for each of them, shuffles the copies by group and
 * value, and shuffles their counts again by group. Where a sample shows that the groups spread evenly,
 * this rule shuffles once, by group. Where it also shows that the values mostly go together, a map
 * sends their combinations, and only the reducer makes copies.
 *
 * Each group ends in the same partition with the same result, so the job's bytes do not depend on the
 * choice, and it is not recorded. See journal/distinct-counts.md.
 */
private[spark] object DistinctsByGroup extends AdaptiveRule {

  /** The fullest partition may have so many times the rows of the mean one. */
  private val MaxSkew = 3

  /** Combinations may have this many times the copies' values, since they repeat the groups less. */
  private val MaxGrowth = 1.2

  /** The two halves of Spark's first aggregate, and the exchanges above each. */
  private final case class Steps(
      expand: ExpandExec,
      partial: HashAggregateExec,
      byValue: SparkPlan,
      byGroup: SparkPlan,
      groups: HashPartitioning
  )

  override def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] = {
    val decision = for {
      steps <- stepsUnder(operator, context)
      combined <- CombinedCopies.of(steps.partial, steps.expand, steps.groups.expressions)
      rows <- ChunkSample.of(steps.expand.child, context.minRows)
      if !ChunkSample.mayBeShared(steps.byValue, context)
    } yield context.rowsOf(context.draft.cut(sample(combined, rows, steps.groups))).map { counts =>
      choose(counts, steps, combined).fold(operator) { shuffled =>
        operator.transformDown {
          case exchange if exchange eq steps.byGroup => exchange.children.head
          case exchange if exchange eq steps.byValue => shuffled
        }
      }
    }
    decision.getOrElse(Made(operator))
  }

  private def stepsUnder(operator: SparkPlan, context: AdaptiveContext): Option[Steps] = {
    def aggregate(plan: SparkPlan) = Some(plan).collect {
      case it: BaseAggregateExec if Aggregates.ignoresOrder(Aggregates.withFloatExtremes(it)) => it
    }
    for {
      last <- aggregate(operator)
      counts <- context.shuffledRows(last.child).flatMap(aggregate)
      merged <- aggregate(PlanFacts.unsorted(counts.child))
      partial <- context.shuffledRows(merged.child).flatMap(aggregate).collect {
        case hash: HashAggregateExec => hash
      }
      expand <- Some(partial.child).collect { case expand: ExpandExec => expand }
      byGroup = PlanFacts.unsorted(last.child)
      groups <- Some(byGroup.outputPartitioning).collect { case hash: HashPartitioning => hash }
      // A user's function would see the sampled rows twice.
      if !UserFunctions.areIn(expand) &&
        // Grouping sets have an Expand too, above which a DISTINCT's value may still be computed.
        partial.groupingExpressions.forall(key => expand.output.exists(_.semanticEquals(key))) &&
        groups.references.subsetOf(AttributeSet(partial.groupingExpressions.map(_.toAttribute)))
    } yield Steps(expand, partial, merged.child, byGroup, groups)
  }

  /** Rows of whether they are combinations or copies, a partition, and how many a map sends there. */
  private def sample(combined: CombinedCopies, rows: SparkPlan, groups: HashPartitioning) = {
    val (both, isCombination) = combined.combinationsAndCopies(rows)
    val partition = Alias(groups.partitionIdExpression, "partition")()
    val tagged = Seq(Alias(isCombination, "isCombination")(), partition)
    ChunkSample.counted(ProjectExec(tagged, ChunkSample.distinct(both)))
  }

  /** What to read in place of the exchange by value, if anything. */
  private def choose(counts: Array[InternalRow], steps: Steps, combined: CombinedCopies) = {
    val (combinations, copies) = counts.partition(_.getBoolean(0))
    def total(rows: Array[InternalRow]) = rows.map(_.getLong(2)).sum
    def isEven(rows: Array[InternalRow]) = rows.nonEmpty && {
      val fullest = rows.groupMapReduce(_.getInt(1))(_.getLong(2))(_ + _).values.max
      fullest * steps.groups.numPartitions <= MaxSkew * total(rows)
    }
    val combinedValues = total(combinations) * combined.valueCount
    if (isEven(combinations) && combinedValues <= MaxGrowth * total(copies))
      Some(combined.shuffled(steps.groups.numPartitions))
    else
      Option.when(isEven(copies))(
        ShuffleExchangeExec(steps.groups, steps.partial, ENSURE_REQUIREMENTS)
      )
  }
}
