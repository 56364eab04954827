package org.apache.spark.scheduler.carpool

import scala.collection.mutable

import carpool.metadata.jobs.Night
import carpool.metadata.queues.Queues

/**
 * On whose behalf some tasks ask for cores.
 *
 * @param priority as users give it: higher goes first
 */
final case class CoreClaim(queue: String, priority: Int, jobs: Seq[String] = Nil)

object CoreClaim {

  /** For the driver's own brief questions to executors. */
  val OfTheDriver: CoreClaim = CoreClaim(Queues.DEFAULT, Night.HIGHEST_PRIORITY + 1)

  /** For work that no job waits for. */
  val OfNoJob: CoreClaim = CoreClaim(Queues.DEFAULT, -Night.HIGHEST_PRIORITY - 1)
}

/**
 * Divides one driver's cores among the pool's queues. It starts and ends no task, and reads no clock.
 *
 * A free core goes to the queue that has the least for its share. A task that is owed a core, and
 * finds none free, starts at once as a ''guest'', beside a task that it outranks. So a short query
 * costs a long job no work. Only where guests stay are outranked tasks preempted. See
 * journal/queues.md.
 */
private final class CoreShares {
  import CoreShares._

  private var queues = Queues.NONE
  private var totalCores = 0
  private val byQueue = mutable.Map.empty[String, Int].withDefaultValue(0)
  private val bySite = mutable.Map.empty[Option[Int], mutable.Set[Holder]]
  private val crowding = mutable.Map.empty[Option[Int], Crowding]

  def configure(latest: Queues, cores: Int): Unit = {
    queues = latest
    totalCores = cores
  }

  /** If not, it is only told what runs. */
  def isInForce: Boolean = queues.exist

  /** A crew's one executor has all the driver's cores. */
  def siteOf(node: Option[Int], nodeCores: => Int): Site =
    Site(node, if (node.isEmpty) totalCores else nodeCores)

  def add(task: Holder): Unit = {
    bySite.getOrElseUpdate(task.site.node, mutable.Set.empty) += task
    byQueue(task.claim.queue) += 1
  }

  def remove(task: Holder): Unit =
    if (bySite(task.site.node).remove(task)) byQueue(task.claim.queue) -= 1

  /** Those with a lower number get free cores first. */
  def ranks(waiting: Set[String]): Map[String, Int] =
    waiting.toSeq.sortBy(it => (byQueue(it) / share(it), -share(it), it)).zipWithIndex.toMap

  def isCapped(queue: String): Boolean = isInForce && queues.limitsOf(queue).isCapped

  /** The cap holds for each node too, as nearly as whole cores allow. */
  def isAtCap(queue: String, site: Site): Boolean =
    isCapped(queue) && !isBelow(queues.limitsOf(queue).capPercent / 100.0, queue, site)

  /**
   * Whether all of a queue's tasks are on one other node, and have all run for long. That node may be
   * sick or paused, which shows only once a task has ended elsewhere. So one may start despite the cap.
   */
  def isHeldUpElsewhere(queue: String, site: Site, nowMillis: Long): Boolean = {
    def own = bySite.valuesIterator.flatten.filter(_.claim.queue == queue)
    own.nextOption().map(_.site.node).exists { node =>
      node != site.node &&
      own.forall(it => it.site.node == node && nowMillis - it.startedAtMillis >= HeldUpMillis)
    }
  }

  /** Each guest needs a host of its own, so a site runs at most two tasks for each core. */
  def admitsGuest(claim: CoreClaim, site: Site): Boolean = isInForce && {
    val here = at(site)
    lazy val isOwed = isBelow(share(claim.queue), claim.queue, site)
    lazy val borrowers = borrowersAmong(here, site)
    val hosts = here.count { other =>
      other.isRepeatable && {
        if (other.claim.queue == claim.queue) other.claim.priority < claim.priority
        else isOwed && borrowers(other.claim.queue)
      }
    }
    hosts > (here.size - site.cores).max(0) && here.size < 2 * site.cores &&
    !isAtCap(claim.queue, site)
  }

  /** Call it about twice a second, and end the tasks that it gives. It gives each only once. */
  def toPreempt(nowMillis: Long): Seq[Holder] = if (!isInForce) Nil
  else {
    val crowded = bySite.values.filter(_.nonEmpty).map(_.head.site).filter(excess(_) > 0).toSeq
    crowding.filterInPlace((_, it) => nowMillis - it.lastMillis <= MaxGapMillis)
    crowded.flatMap { site =>
      val since = crowding.get(site.node).fold(nowMillis)(_.sinceMillis)
      crowding(site.node) = Crowding(since, nowMillis)
      if (nowMillis - since < PatienceMillis) Nil
      else Seq.fill(excess(site))(nextToPreempt(site, nowMillis)).flatten
    }
  }

  /** The least urgent, and of those the one that loses the least work. */
  private def nextToPreempt(site: Site, nowMillis: Long): Option[Holder] = {
    val staying = at(site).filterNot(_.isEnding)
    // A queue that is within its share of the pod keeps its tasks, or two could take turns for ever.
    val borrowers = borrowersAmong(staying, site).filter { queue =>
      val ending = bySite.values.map(_.count(it => it.isEnding && it.claim.queue == queue)).sum
      byQueue(queue) - ending > share(queue) * totalCores + Rounding
    }
    def isOutranked(task: Holder) = staying.exists { other =>
      if (other.claim.queue == task.claim.queue) other.claim.priority > task.claim.priority
      else borrowers(task.claim.queue) && other.startedAtMillis > task.startedAtMillis
    }
    val chosen = staying
      .filter(it => nowMillis - it.startedAtMillis >= PatienceMillis)
      .filter(it => isOutranked(it) && it.isPreemptible)
      .minByOption(it => (it.claim.priority, -it.startedAtMillis))
    chosen.foreach(_.isEnding = true)
    chosen
  }

  private def at(site: Site): Seq[Holder] = bySite.get(site.node).toSeq.flatten

  private def excess(site: Site) = bySite(site.node).count(!_.isEnding) - site.cores

  private def share(queue: String) = queues.limitsOf(queue).sharePercent / 100.0

  private def borrowersAmong(tasks: Seq[Holder], site: Site): Set[String] =
    tasks
      .groupBy(_.claim.queue)
      .filter { case (queue, own) => own.size > share(queue) * site.cores + Rounding }
      .keySet

  /** Whether the queue could have one more core there. It can always have one in the pod. */
  private def isBelow(part: Double, queue: String, site: Site): Boolean =
    byQueue(queue) < (part * totalCores + Rounding).floor.max(1) &&
      at(site).count(_.claim.queue == queue) < part * site.cores - Rounding
}

private object CoreShares {

  /** For so long guests run beside their hosts, and no younger task is preempted. */
  val PatienceMillis = 5000L

  /** As long as a stage waits for its first task before it suspects that task's node. */
  val HeldUpMillis = 20000L

  /** A site stays crowded through a pause of this length, as between a query's stages. */
  private val MaxGapMillis = 1500L

  private val Rounding = 1e-6

  /** A node, or with none a crew, and its cores. */
  final case class Site(node: Option[Int], cores: Int)

  private final case class Crowding(sinceMillis: Long, lastMillis: Long)

  /** A task that is running. */
  abstract class Holder(val claim: CoreClaim, val site: Site, val startedAtMillis: Long) {

    /** It has been told to end, and has its core until it does. */
    var isEnding = false

    /** Whether its job would survive its loss. A guest takes some of the memory that it could use. */
    def isRepeatable: Boolean

    /** Whether it has no side effects, and has not been preempted too often. */
    def isPreemptible: Boolean

    def preempt(): Unit
  }
}
