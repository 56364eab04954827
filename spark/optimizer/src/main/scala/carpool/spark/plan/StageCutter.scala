package carpool.spark.plan

import scala.collection.mutable
import scala.util.chaining._

import carpool.metadata.common.UserError
import carpool.planner.Limits.ENOUGH_PARTITIONS
import carpool.spark.plan.rules.{NeighbourPartitioning, PlanFlaws, UserFunctions}
import org.apache.spark.carpool.task.EnterFile
import org.apache.spark.sql.catalyst.expressions.{ScalarSubquery => _, _}
import org.apache.spark.sql.catalyst.plans.physical._
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.exchange._
import org.apache.spark.util.AccumulatorV2

/**
 * Cuts a plan into stages at its exchanges.
 *
 * @param shortcut may give something else to read in place of an exchange
 */
private[plan] final class StageCutter(
    rules: StageRules,
    salt: String,
    shortcut: ShuffleExchangeExec => Option[SparkPlan],
    known: StageCutter.Known = new StageCutter.Known
) {
  import StageCutter._

  import known.{canonical, withFunctions}

  def lastStage(plan: SparkPlan): Stage = new Stage(cut(plan), None, None, salt)

  def cut(plan: SparkPlan): SparkPlan = {
    val own = plan.transformDown {
      case exchange: ShuffleExchangeExec => shortcut(exchange).getOrElse(scanOf(exchange))
      case exchange @ BroadcastExchangeExec(mode, child) =>
        StageBroadcast(once(exchange)(broadcast(cut(child))), mode, child.output)
    }
    own.foreach(requireKnownFiles)
    PlanFlaws.requireNone("StageCutter", PlanFlaws.inAStage(plan, own))
    own.transformAllExpressions(cutSubquery)
  }

  /** Reads the exchange's own stage, and not a shortcut. */
  def scanOf(exchange: ShuffleExchangeExec): StageScan =
    StageScan(once(exchange)(shuffle(exchange))).copy(output = exchange.output)

  private val cutSubquery: Subqueries.Rewrite = { case subquery: ExecSubqueryExpression =>
    val rows = StageScan(once(subquery.plan)(gather(cut(rules.beforeCutting(subquery.plan.child)))))
    subquery.withNewPlan(SubqueryExec("value", rows))
  }

  /**
   * Spark counts on reusing equal exchanges and subqueries, so that all readers of a CTE see the same
   * rows, and all copies of a subquery the same value. Equal stages mostly have equal ids, but a
   * user's function may have no fingerprint, and `observe()` has none.
   */
  private def once(shared: SparkPlan)(stage: => Stage): Stage =
    if (!UserFunctions.areIn(shared) && !holdsAnAccumulator(shared)) stage
    else {
      val key = canonical.of(shared)
      withFunctions.getOrElse(key, stage.tap(withFunctions(key) = _))
    }

  def gather(plan: SparkPlan): Stage = new Stage(plan, Some(SinglePartition), None, salt)

  private def broadcast(plan: SparkPlan): Stage =
    new Stage(plan, Some(SinglePartition), None, salt, isBroadcast = true)

  private def shuffle(exchange: ShuffleExchangeExec): Stage = {
    val plan = cut(exchange.child)
    val isAsked = exchange.shuffleOrigin != ENSURE_REQUIREMENTS
    Subqueries.inKeys(exchange.outputPartitioning)(cutSubquery) match {
      case range: RangePartitioning =>
        val isCountOurs = !isAsked &&
          !JobSettings.hasChosen(exchange.session, range.numPartitions)
        // Spark plans no exchange above a single range, since it knows that one task has all rows.
        val ranges = if (isCountOurs && range.numPartitions > 1) narrowed(range, plan) else range
        new Stage(
          plan,
          Some(ranges),
          Some(gather(RangeSample.plan(ranges, plan, gather))),
          salt,
          isAsked
        )
      case striped: ByStripes =>
        new Stage(plan, Some(striped), Some(striped.of.sampleStage(salt)), salt, isAsked)
      case near: NeighbourPartitioning => new Stage(plan, Some(near.asHash), None, salt, isAsked)
      case other => new Stage(plan, Some(other), None, salt, isAsked)
    }
  }
}

private[plan] object StageCutter {

  /** The stages that have been cut and that no fingerprint would find again. */
  final class Known {
    val canonical = new CanonicalPlans
    val withFunctions = mutable.Map.empty[SparkPlan, Stage]
  }

  private val NarrowRangeBytes = 2L << 20
  private val MaxRangesPerPartition = 16

  /** The first few ranges gain the most, and so are worth smaller files. */
  private val FewRangesPerPartition = 4
  private val NarrowestRangeBytes = 256L << 10

  /** A wide pod needs so many to code a sort well, and gains nothing from more. */
  private val RangesPerCore = 4

  /** The driver holds a sample of keys for each range, and each range becomes a file. */
  private val MaxRanges = 16384

  def holdsAnAccumulator(plan: SparkPlan): Boolean = plan
    .collectWithSubqueries { case operator => operator }
    .exists(_.productIterator.exists(_.isInstanceOf[AccumulatorV2[_, _]]))

  /**
   * A chunk does not say which file a row was loaded from, unless a program had the paths stored with
   * it. Past a shuffle Spark does not know a row's file either, so only one stage matters.
   */
  def requireKnownFiles(operator: SparkPlan): Unit = {
    def find(plan: SparkPlan)(kind: PartialFunction[Expression, Expression]) =
      plan.expressions.flatMap(_.collectFirst(kind)).headOption
    def readsChunksWithoutPaths(plan: SparkPlan): Boolean = plan.isInstanceOf[ChunkScan] ||
      find(plan) { case path: EnterFile => path }.isEmpty && plan.children.exists(
        readsChunksWithoutPaths
      )
    val call = find(operator) {
      case call @ (_: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength) => call
    }
    if (call.nonEmpty && readsChunksWithoutPaths(operator)) {
      throw new UserError(
        s"Carpool does not run ${call.get.prettyName}() on a table, because a table does not keep " +
          "the file that each row was loaded from. Use a column of its partition folders, or read " +
          "the files by their path in a program"
      )
    }
  }

  /**
   * Where the key follows the table's order, a chunk's rows fall in a few ranges and units are too
   * unequal to code well. Many narrow ranges, dealt to the owners in turn, even them out.
   */
  def narrowed(range: RangePartitioning, plan: SparkPlan): RangePartitioning = {
    val tables = plan.collect { case scan: ChunkScan => scan.snapshot }
    val bytes = tables.map(_.plannedBytes).sum
    val cores = tables.map(_.cores).maxOption.getOrElse(0)
    val maxRanges = math.max(ENOUGH_PARTITIONS, math.min(RangesPerCore * cores, MaxRanges))
    def ranges(rangeBytes: Long, most: Int) = (bytes / rangeBytes / range.numPartitions).min(most)
    val factor = ranges(NarrowRangeBytes, MaxRangesPerPartition)
      .max(ranges(NarrowestRangeBytes, FewRangesPerPartition))
      .min(maxRanges / range.numPartitions)
      .max(1)
    range.copy(numPartitions = range.numPartitions * factor.toInt)
  }
}
