package carpool.spark.driver

import scala.jdk.CollectionConverters._
import scala.util.hashing.MurmurHash3

import carpool.pool.{NodeSpec, PoolSpec}

/** A pod on too few machines to keep an output twice after losing one asks others to. */
private object Neighbours {
  private val EnoughHosts = 3
  private val Most = 6

  /** One of each of a few other machines. A change of the pool changes as few of them as it can. */
  def of(spec: PoolSpec, pod: Int): Seq[NodeSpec] = {
    val (own, others) =
      spec.nodes.asScala.toSeq.filter(node => spec.takesWork(node.id)).partition(_.pod == pod)
    val hosts = own.map(_.host).toSet
    val elsewhere = others.filterNot(node => hosts.size >= EnoughHosts || hosts(node.host))
    elsewhere.sortBy(node => MurmurHash3.stringHash(node.name, pod)).distinctBy(_.host).take(Most)
  }
}
