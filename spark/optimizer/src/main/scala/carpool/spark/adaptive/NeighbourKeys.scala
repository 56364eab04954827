package carpool.spark.adaptive

import carpool.spark.adaptive.Decision.Made
import carpool.spark.adaptive.ValueStepsExec.Steps
import carpool.spark.operators.Aggregates
import carpool.spark.plan.ToHolders
import carpool.spark.plan.rules.{NeighbourPartitioning, UserFunctions}
import carpool.spark.task.ReplyExec
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, ShuffleExchangeExec}
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.types.LongType

/**
 * A hash scatters a map's sorted keys, and each then takes as many more bits as there are in a
 * partition's number. This rule leaves the keys' low bits out of the hash, so that runs of neighbouring
 * rows stay together, if samples show that the partitions remain even.
 *
 * It changes only a shuffle of a table whose readers regroup all their results at once. The job's bytes
 * then do not depend on the choice, and it is not recorded. See journal/neighbour-keys.md.
 */
private[spark] object NeighbourKeys extends AdaptiveRule {

  /** The job waits for two samples, so only a table that hides their time gets them. */
  private val TimesMinRows = 100

  /** Longer runs would save under a fifth of a bit for each row. */
  private val EnoughRunRows = 128.0

  private val MinRunRows = 4

  /** Of the longest runs that would be even, this part will do. Shorter runs spread better. */
  private val EnoughOfLongest = 0.7

  /** The fullest partition of a sample may have so many times the rows of the mean one. */
  private val MaxSkew = 2.5

  /** How many bits are tried, beyond those in which a key usually differs from the row before. */
  private val ExtraBits = 3 to 12

  override def apply(operator: SparkPlan, context: AdaptiveContext): Decision[SparkPlan] = {
    val decision = for {
      regrouping <- regroupingUnder(operator)
      exchange <- exchangeUnder(regrouping.child, context)
      hash <- Some(exchange.outputPartitioning).collect { case hash: HashPartitioning => hash }
      if hash.numPartitions > 1 && hash.deterministic && !UserFunctions.areIn(regrouping)
      if hash.expressions.exists(NeighbourPartitioning.hasNeighbours)
      rows <- ChunkSample.ofMap(exchange.child, TimesMinRows * context.minRows.min(Int.MaxValue))
      if !context.draft.isShared(regrouping) && !context.draft.isReadTwice(exchange)
    } yield choose(hash, rows, context).map(_.fold(operator) { chosen =>
      operator.transformDown {
        case it if it eq exchange =>
          exchange.copy(outputPartitioning = chosen)
      }
    })
    decision.getOrElse(Made(operator))
  }

  /** An exchange whose reader cannot tell which task gave it a row. */
  private def regroupingUnder(operator: SparkPlan): Option[ShuffleExchangeExec] =
    operator.children.map(PlanFacts.unsorted).collectFirst {
      case reply @ ShuffleExchangeExec(_: ToHolders, _: ReplyExec, _, _) => reply
      case groups @ ShuffleExchangeExec(_, partial: BaseAggregateExec, ENSURE_REQUIREMENTS, _)
          if partial.requiredChildDistributionExpressions.isEmpty && ignoresOrder(operator) =>
        groups
    }

  /** The exchange below, if the operators on the way give the same rows for a key in any partition. */
  private def exchangeUnder(
      plan: SparkPlan,
      context: AdaptiveContext
  ): Option[ShuffleExchangeExec] = {
    def below = exchangeUnder(plan.children.head, context)
    plan match {
      case _ if context.draft.fixed.contains(plan) || !plan.expressions.forall(_.deterministic) =>
        None
      case exchange @ ShuffleExchangeExec(_, _, ENSURE_REQUIREMENTS, _) => Some(exchange)
      case _: ProjectExec | _: FilterExec | _: SortExec | _: ReplyExec => below
      case _: WindowExec | _: WindowGroupLimitExec => below
      case _ => if (ignoresOrder(plan)) below else None
    }
  }

  private def ignoresOrder(plan: SparkPlan): Boolean = plan match {
    case aggregate: BaseAggregateExec =>
      Aggregates.ignoresOrder(Aggregates.withFloatExtremes(aggregate))
    case _ => false
  }

  private def choose(
      hash: HashPartitioning,
      rows: SparkPlan,
      context: AdaptiveContext
  ): Decision[Option[NeighbourPartitioning]] = {
    def stepsOf(values: Seq[Expression], counted: Int) = {
      val numbers = ProjectExec(values.map(it => Alias(asNumber(it), "value")()), rows)
      context.rowsOf(ValueStepsExec(counted, context.draft.cut(numbers))).map(ValueStepsExec.read)
    }
    stepsOf(hash.expressions, counted = 0).flatMap { keys =>
      if (keys.head.rows < hash.numPartitions * EnoughRunRows) Made(None)
      else {
        val candidates = ExtraBits.map(candidate(hash, keys, _)).distinct
        stepsOf(candidates.map(_.asHash.partitionIdExpression), hash.numPartitions).map { routed =>
          val even = candidates.zip(routed).collect {
            case (it, partitions) if isEven(partitions) && partitions.meanRunRows >= MinRunRows =>
              it -> partitions.meanRunRows
          }
          lazy val enough = EnoughRunRows.min(EnoughOfLongest * even.map(_._2).max)
          even.find(_._2 >= enough).map(_._1)
        }
      }
    }
  }

  private def asNumber(key: Expression): Expression =
    if (NeighbourPartitioning.hasNeighbours(key)) Cast(key, LongType) else new XxHash64(Seq(key))

  /** A key that seldom changes stays whole. Any other loses its low bits, or is left out. */
  private def candidate(hash: HashPartitioning, keys: Seq[Steps], extraBits: Int) = {
    val (kept, shifts) = hash.expressions
      .zip(keys)
      .collect {
        case (key, steps) if steps.meanRunRows >= EnoughRunRows => key -> 0
        case (key, steps) if NeighbourPartitioning.hasNeighbours(key) =>
          key -> (steps.medianChangedBits + extraBits)
      }
      .unzip
    NeighbourPartitioning(kept, shifts, hash.numPartitions)
  }

  private def isEven(partitions: Steps): Boolean =
    partitions.rowsByValue.max * partitions.rowsByValue.size <= MaxSkew * partitions.rows
}
