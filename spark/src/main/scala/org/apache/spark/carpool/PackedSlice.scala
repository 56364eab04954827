package org.apache.spark.carpool

import java.nio.ByteBuffer

import org.apache.spark.SparkEnv
import org.apache.spark.network.util.JavaUtils
import org.apache.spark.rdd.ParallelCollectionPartition
import org.apache.spark.serializer.{JavaSerializer, Serializer}

/**
 * A partition of `parallelize` or `range`, together with the serializer that wrote its values. Spark
 * would read them with the executor's own, which is not the program's if that has set
 * `spark.serializer`.
 */
private final class PackedSlice(rdd: Long, slice: Int, serializer: Serializer, values: Array[Byte])
    extends Serializable {

  /** Called by Java's serialisation, in the task. */
  protected def readResolve(): AnyRef = {
    val loader = Thread.currentThread.getContextClassLoader
    val all = serializer.newInstance().deserialize[Seq[Any]](ByteBuffer.wrap(values), loader)
    new ParallelCollectionPartition[Any](rdd, slice, all)
  }
}

private object PackedSlice {

  /** Matches a partition that needs one, and gives it. */
  def unapply(part: AnyRef): Option[PackedSlice] = part match {
    case p: ParallelCollectionPartition[_]
        if !SparkEnv.get.serializer.isInstanceOf[JavaSerializer] =>
      val serializer = SparkEnv.get.serializer
      val values = JavaUtils.bufferToArray(serializer.newInstance().serialize[Seq[Any]](p.values))
      Some(new PackedSlice(p.rddId, p.slice, serializer, values))
    case _ => None
  }
}
