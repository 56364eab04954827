package carpool.spark.common

/** A leaf of a plan, or a value in one, that names its own data, for [[Fingerprint]]. */
trait Identified {

  /**
   * Equal only for leaves that give the same rows, in the same order and partitions, in any JVM.
   * It must say which columns are read: a fingerprint takes their types from the leaf's output,
   * but not their names.
   */
  def identity: String
}
