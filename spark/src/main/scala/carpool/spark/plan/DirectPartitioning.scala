package carpool.spark.plan

import carpool.spark.common.Identified
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.physical.Partitioning

/** Rows go to the partition that an expression gives. It says nothing of where equal keys are. */
sealed trait DirectPartitioning extends Partitioning {
  def partitionId: Expression
}

/** Partition i has the replies to chunk i of the table, and goes to all holders of that chunk. */
final case class ToHolders(partitionId: Attribute, table: ToHolders.Chunks)
    extends DirectPartitioning {
  override val numPartitions: Int = table.snapshot.chunks.size
}

object ToHolders {
  final case class Chunks(snapshot: Snapshot) extends Identified {
    override def identity: String = s"holders of ${snapshot.identity}"
  }

  /** The chunks that the stage replies to, if it is a reply. */
  def of(stage: Stage): Option[Snapshot] =
    stage.partitioning.collect { case ToHolders(_, table) => table.snapshot }
}

final case class ToPartition(partitionId: Expression, numPartitions: Int) extends DirectPartitioning
