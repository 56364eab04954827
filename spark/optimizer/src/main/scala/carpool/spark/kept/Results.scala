package carpool.spark.kept

import scala.util.Try

import carpool.link.Digest
import carpool.spark.operators.Aggregates
import carpool.spark.plan._
import carpool.spark.plan.rules.{PlanFlaws, PlanRule, RuleRunner}
import carpool.spark.results.{FileNaming, KeptResultsExec}
import carpool.spark.task.{FileCuts, PartFormat, PartitionSource}
import org.apache.spark.sql.catalyst.expressions.AttributeSet
import org.apache.spark.sql.catalyst.expressions.aggregate.{Partial, PartialMerge}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.aggregate._

/**
 * Finds the results of a stage that a later night may adopt, and names them. None of this changes a byte
 * of what the stage gives. See journal/adopted-results.md.
 *
 * @param fetched the rows of its broadcasts and subqueries
 * @param sourceOf gives a partition of one of its inputs, as the stage reads it
 * @param scope stages with different ones share no results
 * @param inGeneration gives the name that a family has in its current generation
 */
final class Results(
    stage: Stage,
    fetched: Stage => Array[Byte],
    sourceOf: (Stage, Int) => PartitionSource,
    scope: String,
    inGeneration: Digest => Digest
) {
  private lazy val isRepeatable = Keepable.whyNotRepeatable(stage).isEmpty

  private def sortOf(scan: StageScan) = {
    val source = sourceOf(scan.stage, 0)
    source.stripeShift.map(source.sortedBy.head -> _)
  }

  private def scansIn(plan: SparkPlan) = plan.collect { case scan: StageScan => scan }

  private def local(plan: SparkPlan): Option[StripeLocal] =
    StripeLocal
      .of(
        plan,
        { case scan: StageScan =>
          sortOf(scan).map { case (key, _) =>
            StripeLocal(AttributeSet(scan.output.lift(scan.columns.indexOf(key))), isInOrder = true)
          }
        }
      )
      .filter(_ =>
        scansIn(plan).map(it => sortOf(it).get._2 -> it.stage.partitions).distinct.size == 1
      )

  private def familyOf(part: SparkPlan, more: Any*): Digest =
    inGeneration(Family.ofPart(stage, part, fetched, scope +: scansIn(part).map(sortOf) +: more))

  /**
   * The stage's plan, with a [[KeptResultsExec]] above as much of it as can be run stripe by stripe.
   *
   * @param table with which the results are to be deleted
   */
  def keptByStripe(table: String, mayReuse: Boolean): SparkPlan = {
    def kept(part: SparkPlan, keepsOrder: Boolean) =
      KeptResultsExec(DroppedTables.tagged(familyOf(part), table), mayReuse, keepsOrder, part)
    def rewrite(plan: SparkPlan): SparkPlan = plan match {
      case _: StripeFilesExec => plan
      case _ if local(plan).exists(_.isInOrder) =>
        if (StripeLocal.mayShrink(plan) && plan.output.nonEmpty) kept(plan, keepsOrder = true)
        else plan
      case partial: BaseAggregateExec
          if Results.canBeMerged(partial) && local(partial.child).nonEmpty =>
        Results.merged(partial, kept(partial, keepsOrder = false))
      case _ =>
        if (plan.children.count(!_.isInstanceOf[StageBroadcast]) == 1) plan.mapChildren(rewrite)
        else plan
    }
    if (stage.scans.nonEmpty || !isRepeatable) stage.plan
    else
      RuleRunner
        .accepted(Results.Rule, stage.plan, PlanFlaws.inAStage)(Try(rewrite(stage.plan)))
        .getOrElse(stage.plan)
  }

  /**
   * For a last stage with a file for each chunk or for each stripe: how they are named, and what each
   * input reads.
   *
   * @param inputs how many the bound stage has
   */
  def files(
      format: PartFormat,
      cuts: FileCuts,
      inputs: Int
  ): Option[(FileNaming, Int => FileNaming.Input)] = {
    val scans = scansIn(stage.plan)
    def sources(input: Int) = scans.map(scan => sourceOf(scan.stage, input))
    def isAligned = scans.forall(_.stage.partitions == inputs)
    if (!format.isInstanceOf[PartFormat.Parquet] || !isRepeatable || !isAligned) None
    else
      (stage.plan, stage.scans) match {
        case (files: StripeFilesExec, _)
            if cuts.isInstanceOf[FileCuts.ByPosition] && local(files.child).nonEmpty =>
          val read = scans.map(scan => FileNaming.Scan(scan.stage.schema, scan.columns))
          val naming = FileNaming(familyOf(files.child, format, cuts), read, isByStripe = true)
          Some(naming -> (input => FileNaming.Input(new Digest(0, input.toLong), sources(input))))
        case (_, Seq(table))
            if table.snapshot.chunks.size == inputs && Keepable.makesAFileOfEachChunk(stage) =>
          val family = Family.ofFiles(stage, fetched, Seq(scope, format, cuts))
          val naming = FileNaming(inGeneration(family.id), scans.map(replyOf), isByStripe = false)
          Some(naming -> (input => FileNaming.Input(family.chunks(input).name, sources(input))))
        case _ => None
      }
  }

  /** A reply also has its chunk's place in the table, which changes with a drop. */
  private def replyOf(scan: StageScan) = {
    val place = scan.stage.partitioning.collect { case to: ToHolders =>
      scan.stage.plan.output.indexWhere(_.exprId == to.partitionId.exprId)
    }
    val isUsed = stage.plan.flatMap(step =>
      if (step eq scan) Nil else step.references.toSeq
    ) ++ stage.plan.output
    val columns = scan.columns.zip(scan.output).collect {
      case (at, column) if !place.contains(at) || isUsed.exists(_.exprId == column.exprId) => at
    }
    FileNaming.Scan(scan.stage.schema, columns)
  }
}

private object Results {

  /** It is validated as the planning rules are, but needs the pool, and so is not in their list. */
  private val Rule = PlanRule.optional("KeptResults", PlanRule.KeepsBytes, ())

  /** Whether it gives its groups' buffers, which come out the same if its rows are folded in parts. */
  private def canBeMerged(partial: BaseAggregateExec): Boolean = {
    val calls = partial.aggregateExpressions
    val keys = partial.groupingExpressions.map(_.toAttribute)
    val buffers = calls.flatMap(_.aggregateFunction.inputAggBufferAttributes)
    Aggregates.ignoresOrder(partial) && calls.forall(it =>
      it.mode == Partial || it.mode == PartialMerge
    ) &&
    partial.output.nonEmpty && partial.output.size == keys.size + buffers.size &&
    partial.resultExpressions.take(keys.size).map(_.exprId) == keys.map(_.exprId)
  }

  /** The rows of `partial`, from those that it gave for each stripe. */
  private def merged(partial: BaseAggregateExec, parts: SparkPlan): SparkPlan = {
    val keys = partial.output.take(partial.groupingExpressions.size)
    val calls = partial.aggregateExpressions.map(
      _.copy(mode = PartialMerge, isDistinct = false, filter = None)
    )
    val (attributes, output) = (partial.aggregateAttributes, partial.output)
    if (partial.isInstanceOf[HashAggregateExec])
      HashAggregateExec(None, false, None, keys, calls, attributes, keys.size, output, parts)
    else {
      val unsorted =
        SortAggregateExec(None, false, None, keys, calls, attributes, keys.size, output, parts)
      Aggregates.bySorting(unsorted, parts)
    }
  }
}
