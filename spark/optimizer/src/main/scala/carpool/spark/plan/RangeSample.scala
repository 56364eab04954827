package carpool.spark.plan

import carpool.spark.plan.rules.OwnFunctions
import carpool.spark.task.{
  AttachExec,
  CountedRowSampleExec,
  InputCountExec,
  KeySampleExec,
  RowSampleExec
}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.{IdentityBroadcastMode, RangePartitioning}
import org.apache.spark.sql.execution.{FilterExec, ProjectExec, SparkPlan, UnionExec}
import org.apache.spark.sql.execution.python.EvalPythonExec
import org.apache.spark.sql.types.{BinaryType, DoubleType, StringType}

/**
 * Plans the sample of keys from which a sort takes its range bounds. Where the sort reads a table's
 * chunks, rows are drawn by their numbers, so that the bounds do not depend on where the chunks were
 * cut. See journal/recorded-plans.md.
 */
private[plan] object RangeSample {
  private val SamplesPerRange = 30
  private val SampledKeyChars = 1024

  /**
   * @param rows what is to be sorted, already cut at its exchanges
   * @param gather makes a stage that brings a plan's rows to one partition
   */
  def plan(range: RangePartitioning, rows: SparkPlan, gather: SparkPlan => Stage): SparkPlan = {
    val aliases = range.ordering.map(order => Alias(shortened(order.child), "key")())
    val keys = ProjectExec(aliases, pruned(rows, AttributeSet(aliases.flatMap(_.references))))
    val weight = AttributeReference("weight", DoubleType, nullable = false)()
    val total = SamplesPerRange * range.numPartitions
    val bare = pruned(rows, AttributeSet.empty)
    // The partitions of an earlier shuffle are the same for any chunks, so each is sampled alone.
    // Spark calls a program's functions for the sample and for the sort, but not for a count as well.
    if (!rows.exists(_.isInstanceOf[ChunkScan]) || OwnFunctions.areIn(bare))
      KeySampleExec(total, weight, keys)
    else {
      knownCounts(bare).map(RowSampleExec(total, weight, _, keys)).getOrElse {
        val counts = InputCountExec(bare)
        val broadcast = StageBroadcast(gather(counts), IdentityBroadcastMode, counts.output)
        CountedRowSampleExec(total, weight, keys, broadcast)
      }
    }
  }

  /** The number of rows in each of the plan's inputs, if the catalog tells. */
  private def knownCounts(plan: SparkPlan): Option[Seq[Long]] = plan match {
    case scan: ChunkScan if scan.snapshot.partFormat.isEmpty =>
      Some(scan.snapshot.chunks.map(_.rows))
    case ProjectExec(_, child) => knownCounts(child)
    case union: UnionExec =>
      val each = union.children.map(knownCounts)
      Option.when(each.forall(_.nonEmpty))(each.flatten.flatten)
    case _ => None
  }

  /** The same rows, without reading or computing columns that are not wanted, where that is plain. */
  private def pruned(plan: SparkPlan, wanted: AttributeSet): SparkPlan = plan match {
    case scan: ChunkScan => scan.only(wanted)
    case FilterExec(test, child) => FilterExec(test, pruned(child, wanted ++ test.references))
    case ProjectExec(columns, child) =>
      val kept = columns.filter(column => wanted.contains(column.toAttribute))
      ProjectExec(kept, pruned(child, AttributeSet(kept.flatMap(_.references))))
    case attach: AttachExec => HeldRows.pruned(attach, wanted)
    case functions: EvalPythonExec if wanted.subsetOf(functions.child.outputSet) =>
      pruned(functions.child, wanted)
    case _ => plan
  }

  /** Any value will do as a bound, and the driver could not hold a sample of keys of several MB. */
  private def shortened(key: Expression): Expression = key.dataType match {
    case _: StringType | BinaryType => Substring(key, Literal(1), Literal(SampledKeyChars))
    case _ => key
  }
}
