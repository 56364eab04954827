package carpool.spark.night

import scala.jdk.CollectionConverters._

import carpool.metadata.spec.PoolSpec

/**
 * The leader's view of the pods. It may be wrong: a job that is moved for nothing loses its map
 * outputs, and no more.
 *
 * @param liveCores of each pod that takes jobs
 * @param unfitSince when each pod was first seen without a driver or most of its cores
 */
private[spark] final case class PodHealth(
    liveCores: Map[Int, Int],
    unfitSince: Map[Int, Long],
    failed: Set[Int]
) {
  def fit: Set[Int] = liveCores.keySet -- unfitSince.keySet

  /**
   * Jobs leave a failed pod for a fit one, or for any that has a driver if theirs has none. A move
   * can only fail a program that may not be started again, so that stays while it has a driver.
   */
  def isToBeLeft(pod: Int, mayStartAgain: Boolean = true): Boolean =
    failed(pod) && (fit.nonEmpty && mayStartAgain || !liveCores.contains(pod))

  def after(spec: PoolSpec, live: Set[Int], driven: Set[Int], nowMillis: Long): PodHealth = {
    val nodes = spec.nodes.asScala.groupBy(_.pod)
    val cores = nodes.view.mapValues(_.filter(node => live(node.id)).map(_.cores).sum).toMap
    val joinedCores = spec.joinedNodes.asScala.groupMapReduce(_.pod)(_.cores)(_ + _)
    val broken = joinedCores.keySet.filter(pod => 2 * cores(pod) < joinedCores(pod))
    val since = (broken ++ (nodes.keySet -- driven)).map { pod =>
      pod -> unfitSince.getOrElse(pod, nowMillis)
    }.toMap
    def patience(pod: Int) = if (broken(pod)) PodHealth.BrokenMillis else PodHealth.DriverlessMillis
    val givenUp = since.keySet.filter(pod => nowMillis - since(pod) >= patience(pod))
    PodHealth(driven.map(pod => pod -> cores.getOrElse(pod, 0).max(1)).toMap, since, givenUp)
  }
}

private[spark] object PodHealth {
  val Unknown: PodHealth = PodHealth(Map.empty, Map.empty, Set.empty)

  /** On top of ZooKeeper's own timeout for the nodes. */
  private val BrokenMillis = 10000L

  /** Long enough for a new driver to start, which keeps the pod's map outputs. */
  private val DriverlessMillis = 90000L
}
