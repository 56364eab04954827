package org.apache.spark.carpool

import org.apache.spark.{HashPartitioner, Partitioner}

/** A Java enum's hash code differs from one JVM to the next, so its name is hashed instead. */
object Keys {
  def hash(key: Any): Int = java.util.Objects.hashCode(portable(key))

  def partition(key: Any, by: Partitioner): Int =
    by.getPartition(if (by.getClass == classOf[HashPartitioner]) portable(key) else key)

  /** Only tuples are looked into: another class may have its own idea of equality. */
  private def portable(key: Any): Any = key match {
    case constant: Enum[_] => constant.name
    case tuple: Product if holdsEnum(tuple) => tuple.productIterator.map(portable).toList
    case _ => key
  }

  private def holdsEnum(part: Any): Boolean = part match {
    case _: Enum[_] => true
    case tuple: Product if tuple.getClass.getName.startsWith("scala.Tuple") =>
      tuple.productIterator.exists(holdsEnum)
    case _ => false
  }
}
