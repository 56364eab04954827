package org.apache.spark.carpool

import org.apache.spark.SparkEnv
import org.apache.spark.rdd.ParallelCollectionPartition
import org.apache.spark.serializer.JavaSerializer

/**
 * A partition of `parallelize` or `range` in a program that has set `spark.serializer`. Left to
 * itself it would write its records where a [[Packer]] cannot see the broadcasts among them.
 */
private final class PackedSlice(rdd: Long, slice: Int, values: Array[Byte]) extends Serializable {

  /** Called by Java's serialisation, in the task. */
  protected def readResolve(): AnyRef =
    new ParallelCollectionPartition[Any](rdd, slice, new ValueCodec().read[Seq[Any]](values))
}

private object PackedSlice {
  def isNeeded: Boolean = !SparkEnv.get.serializer.isInstanceOf[JavaSerializer]

  def of(part: ParallelCollectionPartition[_], codec: ValueCodec): PackedSlice =
    new PackedSlice(part.rddId, part.slice, codec.writeLocal(part.values))
}
