package carpool.spark.plan

import carpool.spark.common.Identified
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.physical.{
  Distribution,
  Partitioning,
  ShufflePartitionIdPassThrough
}
import org.apache.spark.sql.types.{DataType, IntegerType}

/** Rows go to the partition that an expression gives. */
sealed trait DirectPartitioning extends Partitioning {
  def partitionId: Expression
}

/**
 * Partition i has the replies to chunk i of the table, and goes to the holders of that chunk.
 *
 * @param isLast whether only the stage that writes the output reads it
 */
final case class ToHolders(partitionId: Attribute, table: ToHolders.Chunks, isLast: Boolean = false)
    extends DirectPartitioning {
  override val numPartitions: Int = table.snapshot.chunks.size
}

object ToHolders {

  /** A reply has a piece for each of its inputs and each chunk, of which the daemons must keep track. */
  val MaxPieces = 4000000L

  /** For a reply that has few sets of receivers. It takes 30 MB on each of 600 nodes. */
  val MaxPiecesInShares = 250000000L

  final case class Chunks(snapshot: Snapshot) extends Identified {
    override def identity: String = s"holders of ${snapshot.identity}"
  }

  /** For a program's stage, whose own router knows the column. */
  def shipped(table: Snapshot, isLast: Boolean): ToHolders =
    ToHolders(AttributeReference("input", IntegerType)(), Chunks(table), isLast)

  /** The chunks that the stage replies to, if it is a reply. */
  def of(stage: Stage): Option[Snapshot] =
    stage.partitioning.collect { case ToHolders(_, table, _) => table.snapshot }
}

final case class ToPartition(partitionId: Expression, numPartitions: Int) extends DirectPartitioning

/**
 * Rows go to the partition that is listed for their number, so equal numbers meet.
 *
 * @param child gives an index into `partitionOfEach`
 */
final case class ByList(child: Expression, partitionOfEach: Seq[Int], numPartitions: Int)
    extends UnaryExpression
    with Unevaluable
    with DirectPartitioning {
  override def dataType: DataType = IntegerType

  override def partitionId: Expression =
    GetArrayItem(Literal(partitionOfEach.toArray), child, failOnError = true)

  override def satisfies0(required: Distribution): Boolean =
    ShufflePartitionIdPassThrough(DirectShufflePartitionID(child), numPartitions).satisfies(
      required
    )

  override protected def stringArgs: Iterator[Any] = Iterator(child, numPartitions)

  override protected def withNewChildInternal(newChild: Expression): Expression =
    copy(child = newChild)
}
