package carpool.spark.program.protocol

import carpool.metadata.index.{Demand, TableIndex}

/** Answers a program's [[Request]]s about indexes. Both methods may block, and are called from many threads. */
trait IndexSource {

  /** See [[Request.AskForIndexes]]. */
  def serving(demands: Seq[Demand]): Seq[TableIndex]

  /** See [[Request.MayFoundAnIndex]]. */
  def mayFound(demand: Demand): Boolean
}

object IndexSource {
  object Absent extends IndexSource {
    override def serving(demands: Seq[Demand]): Seq[TableIndex] = Nil
    override def mayFound(demand: Demand): Boolean = false
  }
}
