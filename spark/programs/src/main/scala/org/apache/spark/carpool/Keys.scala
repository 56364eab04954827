package org.apache.spark.carpool

import carpool.metadata.common.UserError
import org.apache.spark.{HashPartitioner, Partitioner}
import org.apache.spark.serializer.Serializer

/** Notices keys whose hash codes differ between processes, and which so reach several partitions. */
object Keys {

  /** Gives a check for each key that a reducer finds in that partition. */
  def check(by: Partitioner, partition: Int, serializer: Serializer): Any => Unit =
    if (by.getClass != classOf[HashPartitioner]) _ => ()
    else {
      lazy val copier = serializer.newInstance()
      def equalsItsCopy(key: Any) = {
        val copy = copier.deserialize[Any](copier.serialize[Any](key))
        key.hashCode == copy.hashCode && java.util.Objects.equals(key, copy)
      }
      // A key that equals no other is a group of its own in any partition.
      key =>
        if (by.getPartition(key) != partition && equalsItsCopy(key))
          throw new UserError(
            s"a key of ${key.getClass} has another hash code on each node, so equal keys would " +
              "not meet. Compute hashCode from values alone, and not from a Class or another singleton"
          )
    }
}
