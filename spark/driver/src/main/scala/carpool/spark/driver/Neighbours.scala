package carpool.spark.driver

import scala.jdk.CollectionConverters._
import scala.util.hashing.MurmurHash3

import carpool.metadata.spec.{NodeSpec, PoolSpec}

/** A pod in too few failure domains to keep an output twice after losing one asks others to. */
private[spark] object Neighbours {
  private val EnoughDomains = 3
  private val Most = 6

  /**
   * Nodes of a few other machines, from each other failure domain in turn. A change of the pool
   * changes as few of them as it can.
   */
  def of(spec: PoolSpec, pod: Int): Seq[NodeSpec] = {
    val (own, others) =
      spec.eligibleHolders.asScala.toSeq.partition(_.pod == pod)
    val domainOf: NodeSpec => String = spec.failureDomains.domainOf
    val domains = own.map(domainOf).toSet
    val elsewhere = others
      .filterNot(node => domains.size >= EnoughDomains || domains(domainOf(node)))
      .sortBy(node => MurmurHash3.stringHash(node.name, pod))
      .distinctBy(node => (node.rack, node.host))
    val turn = elsewhere.groupBy(domainOf).values.flatMap(_.zipWithIndex).toMap
    elsewhere.sortBy(turn).take(Most)
  }
}
