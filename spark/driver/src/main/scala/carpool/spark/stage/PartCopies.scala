package carpool.spark.stage

import scala.jdk.CollectionConverters._

import carpool.coding.{Layout, OutputHolders}
import carpool.metadata.catalog.Table
import carpool.metadata.spec.{NodeSpec, PoolSpec, StoredFile}

/**
 * The copies that a pod of these nodes has of other jobs' outputs. Each part is on two nodes for
 * safety's sake, which is all that r=2 needs. See journal/needed-outputs.md.
 */
private[spark] final class PartCopies(nodes: Seq[NodeSpec]) {
  private val ids = nodes.map(_.id).toSet
  private lazy val complete = Layout.complete(nodes.map(_.member).asJava, 2)

  private def holders(part: StoredFile) = part.holders.asScala.map(_.toInt).filter(ids).toSeq

  /** None if the part can't be mapped twice here. */
  def layoutOf(part: StoredFile): Option[Layout] = Option.when(holders(part).size > 1)(complete)

  /** What a shuffle as large as these parts would put on the link at r=2. */
  def codedBytes(
      parts: Seq[StoredFile],
      keyShares: java.util.Map[Integer, java.lang.Double]
  ): Double = {
    val pairs = new OutputHolders
    var pulled = 0.0
    parts.foreach { part =>
      holders(part) match {
        case Seq(one, other, _*) => pairs.add(one, other, part.bytes)
        case fewer => pulled += part.bytes * (1 - fewer.map(keyShares.get(_).toDouble).sum)
      }
    }
    pairs.load(keyShares) + pulled
  }
}

private[spark] object PartCopies {

  /** Where a job that reads these outputs has least to borrow, if they have any parts. */
  def bestPod(pool: PoolSpec, outputs: Seq[Table]): Option[Int] = {
    val copies = for {
      part <- outputs.flatMap(_.chunks.asScala)
      node <- part.holders.asScala
    } yield pool.node(node).pod -> part.bytes
    copies.groupMapReduce(_._1)(_._2)(_ + _).maxByOption(_._2).map(_._1)
  }
}
