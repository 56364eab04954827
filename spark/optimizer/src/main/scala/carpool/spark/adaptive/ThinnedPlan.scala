package carpool.spark.adaptive

import java.util.SplittableRandom

import scala.collection.immutable.BitSet

import carpool.spark.aggregate.PartitionedExec
import carpool.spark.common.Identified
import carpool.spark.operators.StableSortExec
import carpool.spark.plan.{ByStripes, ChunkScan, Draft, Stage, StageBroadcast, StageScan}
import carpool.spark.plan.rules.OwnFunctions
import carpool.spark.task.{KeySampleExec, RunsExternalCode}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.BuildLeft
import org.apache.spark.sql.catalyst.plans._
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.joins.{BaseJoinExec, BroadcastHashJoinExec, ShuffledJoin}
import org.apache.spark.sql.execution.python.EvalPythonExec
import org.apache.spark.sql.execution.window.{WindowExecBase, WindowGroupLimitExec}
import org.apache.spark.sql.types.DoubleType

/**
 * A plan that gives a random part of another's rows, for a part of the work. They are all rows that
 * the whole plan gives too, so nothing in it can fail that would not fail anyway.
 *
 * @param weight how many of the whole plan's rows each one stands for
 * @param partRead of the chunks that the whole plan reads
 */
private final case class ThinnedPlan(rows: SparkPlan, weight: Int, partRead: Double) {

  /** Draws about so many of its rows, from the inputs that have any. */
  def sample(size: Int): KeySampleExec = {
    val step = Some(rows).collect { case some: SomeInputsExec => some.step }.getOrElse(1)
    KeySampleExec(size * step, AttributeReference("weight", DoubleType, nullable = false)(), rows)
  }
}

private object ThinnedPlan {
  private val Seed = 1L

  /** A key whose rows lie together is missed only if it has less than one of so many chunks. */
  private val MinChunks = 256

  /** Keys are taken with all their rows, so a thinner sample would have too few different ones. */
  private val MaxWeightOfKeys = 32

  /**
   * None if the plan must not run twice. A sample shapes the job's bytes, so which rows it has must not
   * depend on what the job shares, nor on the rules whose choices are not recorded.
   *
   * @param rows still has its exchanges
   */
  def of(rows: SparkPlan, maxWeight: Int, partitions: Int, draft: Draft): Option[ThinnedPlan] = {
    val (plan, standIns) = draft.cutAsIfAlone(rows)
    val wanted = plan.outputSet
    Some(pruned(plan, wanted)).filter(mayRunTwice).map { needed =>
      val readsShuffles = needed.exists(_.isInstanceOf[StageScan])
      val weight = if (readsShuffles) maxWeight.min(MaxWeightOfKeys) else maxWeight
      val some =
        if (weight == 1) needed
        else if (mayTakeWholePartitions(plan, weight))
          SomeInputsExec(weight, needed)
        else pruned(thinned(plan, weight, (2 * partitions).max(MinChunks)), wanted)
      ThinnedPlan(reading(standIns, some), weight, chunksOf(some).toDouble / chunksOf(plan))
    }
  }

  private def reading(standIns: Map[Stage, SparkPlan], plan: SparkPlan) = plan.transformUp {
    case scan: StageScan if standIns.contains(scan.stage) =>
      val rows = pruned(standIns(scan.stage), scan.outputSet)
      if (rows.output == scan.output) rows else ProjectExec(scan.output, rows)
  }

  private def chunksOf(plan: SparkPlan): Int =
    plan.collect { case scan: ChunkScan => scan.snapshot.chunks.size }.sum.max(1)

  /** That reads only a part of the shuffles, where a part of each partition's keys reads them all. */
  private def mayTakeWholePartitions(plan: SparkPlan, weight: Int): Boolean =
    keepsKeysApart(plan) && plan
      .collectFirst { case scan: StageScan => scan.stage.partitions }
      .flatMap(SomeInputsExec.stepFor)
      .exists(_ >= weight)

  /** @param maxChunks of each table that are read, evenly spread */
  private def thinned(plan: SparkPlan, weight: Int, maxChunks: Int): SparkPlan = {
    def only(side: SparkPlan) =
      plan.mapChildren(it => if (it eq side) thinned(it, weight, maxChunks) else it)
    plan match {
      case _: ProjectExec | _: FilterExec | _: StableSortExec | _: UnionExec | _: ExpandExec |
          _: GenerateExec | _: EvalPythonExec =>
        plan.mapChildren(thinned(_, weight, maxChunks))
      case scan: ChunkScan =>
        val (all, random) = (scan.snapshot, new SplittableRandom(Seed))
        val step = (all.chunks.size / maxChunks).max(1).min(weight / 2).max(1)
        val drawn = all.places.toSeq.grouped(step).map(run => run(random.nextInt(run.size)))
        val read = all.only(drawn.to(BitSet))
        val part = all.chunks.map(_.rows).sum.toDouble / read.chunks.map(_.rows).sum.max(1) / weight
        SampleExec(0, part.min(1), withReplacement = false, Seed, scan.copy(snapshot = read))
      case join: BroadcastHashJoinExec =>
        only(if (join.buildSide == BuildLeft) join.right else join.left)
      case _ if plan.children.nonEmpty && keepsKeysApart(plan) =>
        plan.transformUp { case scan: StageScan =>
          val hash = keysOf(scan).get
          val finer = hash.copy(numPartitions = hash.numPartitions * weight)
          FilterExec(LessThan(finer.partitionIdExpression, Literal(hash.numPartitions)), scan)
        }
      case join: ShuffledJoin if join.joinType != FullOuter =>
        only(join.joinType match {
          case _: InnerLike => join.children.maxBy(rowsOfTables)
          case RightOuter => join.right
          case _ => join.left
        })
      case _ => SampleExec(0, 1.0 / weight, withReplacement = false, Seed, plan)
    }
  }

  private def rowsOfTables(plan: SparkPlan): Long = plan.collect {
    case scan: ChunkScan => scan.snapshot.plannedRows
    case scan: StageScan => rowsOfTables(scan.stage.plan)
  }.sum

  /** Whether it reads only shuffles by keys, and the rows of one key do not affect another's. */
  private def keepsKeysApart(plan: SparkPlan): Boolean = !plan.exists {
    case scan: StageScan => keysOf(scan).isEmpty
    case _: StageBroadcast | _: ProjectExec | _: FilterExec | _: StableSortExec => false
    case _: WindowExecBase | _: WindowGroupLimitExec | _: BaseAggregateExec => false
    case _: ShuffledJoin | _: BroadcastHashJoinExec | _: GenerateExec | _: ExpandExec => false
    // It comes and goes with DistinctsByGroup, which must not change the sample.
    case _: PartitionedExec => false
    case _ => true
  }

  /** The partitioning of the stage that it reads, in terms of its own columns. */
  private def keysOf(scan: StageScan): Option[HashPartitioning] = {
    val own = AttributeMap(scan.columns.map(scan.stage.plan.output).zip(scan.output))
    scan.stage.partitioning.flatMap(ByStripes.hashLike).collect {
      case hash if hash.deterministic && hash.references.forall(own.contains) =>
        hash.copy(expressions = hash.expressions.map(_.transformUp { case column: Attribute =>
          own(column)
        }))
    }
  }

  /** The same rows, without reading or computing columns that are not wanted, where that is plain. */
  private def pruned(plan: SparkPlan, wanted: AttributeSet): SparkPlan = plan match {
    case scan: ChunkScan => scan.only(wanted)
    case StageScan(stage, columns, output) =>
      val (keptColumns, keptOutput) = columns.zip(output).filter(c => wanted.contains(c._2)).unzip
      StageScan(stage, keptColumns, keptOutput)
    case ProjectExec(columns, child) =>
      val kept = columns.filter(column => wanted.contains(column.toAttribute))
      ProjectExec(kept, pruned(child, AttributeSet(kept.flatMap(_.references))))
    case _: EvalPythonExec | _: WindowExecBase if wanted.subsetOf(plan.inputSet) =>
      pruned(plan.children.head, wanted)
    case _: FilterExec | _: SampleExec | _: StableSortExec | _: BaseJoinExec | _: WindowExecBase =>
      plan.mapChildren(pruned(_, (wanted ++ plan.references).intersect(plan.inputSet)))
    case _ => plan
  }

  /**
   * No code of a user's may. An index would have the sample call the functions beneath a table's
   * shuffle too, and the answer must be the same with and without one.
   */
  private def mayRunTwice(plan: SparkPlan): Boolean = !OwnFunctions.areIn(plan) && !plan.exists {
    case StageScan(stage, columns, _) =>
      stage.inputs.isEmpty && stage.scans.nonEmpty &&
      OwnFunctions.areIn(pruned(stage.plan, AttributeSet(columns.map(stage.plan.output))))
    case operator if !operator.expressions.forall(mayRunTwice) => true
    case _: RunsExternalCode => true
    case _: Identified | _: RangeExec | _: LocalTableScanExec | _: OneRowRelationExec => false
    case _: LeafExecNode => true
    case _: ProjectExec | _: FilterExec | _: UnionExec | _: ExpandExec | _: GenerateExec => false
    case _: BaseJoinExec | _: BaseAggregateExec | _: WindowExecBase | _: WindowGroupLimitExec =>
      false
    case _: EvalPythonExec | _: SampleExec | _: LimitExec | _: CoalesceExec => false
    case other => !other.getClass.getName.startsWith("carpool.")
  }

  private def mayRunTwice(expression: Expression): Boolean = expression.transform {
    case _: RDG | _: MonotonicallyIncreasingID | _: SparkPartitionID | _: Uuid => Literal(0)
  }.deterministic
}
