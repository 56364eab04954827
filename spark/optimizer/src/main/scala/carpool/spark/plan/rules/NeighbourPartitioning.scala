package carpool.spark.plan.rules

import org.apache.spark.sql.catalyst.expressions.{Expression, Literal, ShiftRight}
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, HashPartitioningLike}
import org.apache.spark.sql.types.{IntegerType, LongType}

/**
 * Hashes the keys without their lowest bits. Equal keys meet, and so do most neighbouring ones. See
 * journal/neighbour-keys.md.
 *
 * @param shifts for each key, how many bits are left out
 */
final case class NeighbourPartitioning(
    expressions: Seq[Expression],
    shifts: Seq[Int],
    numPartitions: Int
) extends HashPartitioningLike {

  def asHash: HashPartitioning = {
    val keys = expressions.lazyZip(shifts).map { (key, shift) =>
      // A shift by the whole width would wrap round to none.
      def bits = shift.min(key.dataType.defaultSize * java.lang.Byte.SIZE - 1)
      if (shift == 0) key else ShiftRight(key, Literal(bits))
    }
    HashPartitioning(keys, numPartitions)
  }

  override protected def withNewChildrenInternal(keys: IndexedSeq[Expression]): Expression =
    copy(expressions = keys)
}

object NeighbourPartitioning {
  def hasNeighbours(key: Expression): Boolean =
    key.dataType == IntegerType || key.dataType == LongType

  /** The key that a part of [[NeighbourPartitioning.asHash]] was made of. */
  def wholeKey(hashed: Expression): Expression = hashed match {
    case ShiftRight(key, _: Literal) => key
    case _ => hashed
  }
}
