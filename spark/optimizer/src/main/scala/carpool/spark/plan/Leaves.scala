package carpool.spark.plan

import carpool.spark.common.Identified
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet}
import org.apache.spark.sql.catalyst.plans.physical.BroadcastMode
import org.apache.spark.sql.execution.LeafExecNode

/** Names what a stage reads. [[Stage.bind]] puts a real operator in its place. */
sealed trait Placeholder extends LeafExecNode with Identified {
  override protected def doExecute(): RDD[InternalRow] =
    throw new IllegalStateException(s"$nodeName has not been bound")
}

final case class ChunkScan(snapshot: Snapshot, columns: Seq[Int], output: Seq[Attribute])
    extends Placeholder {
  override def identity: String = s"table ${snapshot.identity} ${columns.mkString(",")}"

  def only(wanted: AttributeSet): ChunkScan = {
    val (keptColumns, keptOutput) = columns.zip(output).filter(c => wanted.contains(c._2)).unzip
    ChunkScan(snapshot, keptColumns, keptOutput)
  }
}

/** Some columns of an earlier stage's partitions. */
final case class StageScan(stage: Stage, columns: Seq[Int], output: Seq[Attribute])
    extends Placeholder {
  override def identity: String = s"stage ${stage.id} ${columns.mkString(",")}"
}

object StageScan {
  def apply(stage: Stage): StageScan =
    StageScan(stage, stage.plan.output.indices, stage.plan.output)
}

/** An earlier stage's one partition, on every node. The join above it identifies the mode. */
final case class StageBroadcast(stage: Stage, mode: BroadcastMode, output: Seq[Attribute])
    extends Placeholder {
  override def identity: String = s"broadcast ${stage.id}"
}
