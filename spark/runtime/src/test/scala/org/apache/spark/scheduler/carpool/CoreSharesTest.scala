package org.apache.spark.scheduler.carpool

import scala.collection.mutable

import carpool.metadata.queues.Queues
import org.apache.spark.scheduler.carpool.CoreShares.{Holder, PatienceMillis, Site}
import org.junit.jupiter.api.Assertions._
import org.junit.jupiter.api.Test

/** Two nodes of four cores, of which the queues etl and bi have half each. */
class CoreSharesTest {
  private val halves = Queues.NONE.`with`("etl", 50, null).`with`("bi", 50, null)
  private val (etl, bi) = (CoreClaim("etl", 0), CoreClaim("bi", 0))
  private val nodes = Seq(Site(Some(0), 4), Site(Some(1), 4))
  private val shares = new CoreShares
  private var nowMillis = 0L
  shares.configure(halves, 8)

  @Test def aFreeCoreGoesToTheQueueThatHasTheLeastForItsShare(): Unit = {
    shares.configure(Queues.NONE.`with`("etl", 75, null).`with`("bi", 25, null), 8)
    val running = mutable.Buffer.empty[Holder]
    for (node <- nodes; _ <- 1 to 4) {
      val first = shares.ranks(Set("etl", "bi")).minBy(_._2)._1
      running += start(CoreClaim(first, 0), node)
    }
    assertEquals(6, running.count(_.claim == etl))
  }

  @Test def aQueueHasGuestsUpToItsShareAndAShortStayPreemptsNothing(): Unit = {
    fill(etl)
    pass(60000)
    val guests = nodes.map(guestsOf(bi, _))

    assertEquals(Seq(2, 2), guests.map(_.size))
    assertEquals(Nil, pass(PatienceMillis))
    guests.flatten.foreach(shares.remove)
    assertEquals(Nil, pass(60000))
  }

  @Test def guestsThatStayGetTheCoresOfTheYoungestTasks(): Unit = {
    val long = fill(etl)
    nodes.foreach(guestsOf(bi, _))

    assertEquals(long.grouped(4).flatMap(_.drop(2)).toSet, pass(60000).toSet)
    assertEquals(Nil, nodes.flatMap(guestsOf(etl, _)))
  }

  @Test def aTaskWithSideEffectsIsNeverPreemptedAndOneThatCannotBeRepeatedHostsNobody(): Unit = {
    for (_ <- 1 to 4) start(etl, nodes(0), mayEnd = false)
    for (_ <- 1 to 4) start(etl, nodes(1), mayEnd = false, mayRepeat = false)

    assertEquals(Seq(2, 0), nodes.map(guestsOf(bi, _).size))
    assertEquals(Nil, pass(60000))
  }

  @Test def aHigherPriorityTakesCoresOnlyFromItsOwnQueue(): Unit = {
    val own = nodes.flatMap(node => Seq(etl, bi, etl, bi).map(start(_, node))).filter(_.claim == bi)

    assertEquals(Nil, guestsOf(bi, nodes(0)))
    assertEquals(Seq(2, 2), nodes.map(guestsOf(CoreClaim("bi", 9), _).size))
    assertEquals(own.toSet, pass(60000).toSet)
  }

  @Test def queuesDoNotTakeTurnsAtAnOddCore(): Unit = {
    val only = Site(Some(0), 3)
    shares.configure(halves, 3)
    Seq(etl, etl, bi).foreach(start(_, only))

    assertEquals(Nil, guestsOf(bi, only))
  }

  @Test def aCapHoldsForThePodAndEachNodeEvenForAnUrgentJob(): Unit = {
    shares.configure(Queues.NONE.`with`("bi", 10, 40), 8)
    def capped(node: Site) =
      Iterator.continually(node).takeWhile(!shares.isAtCap("bi", _)).map(start(bi, _)).size

    assertEquals(Seq(2, 1), nodes.map(capped))
    assertEquals(Nil, guestsOf(CoreClaim("bi", 9), nodes(0)))
  }

  @Test def aNodeWhoseLongTasksFillACapLeavesRoomForOneTaskElsewhere(): Unit = {
    shares.configure(Queues.NONE.`with`("bi", 10, 25), 8)
    val third = Site(Some(2), 4)
    def mayStart = (nodes :+ third).map(shares.isHeldUpElsewhere("bi", _, nowMillis))
    Seq(bi, bi).foreach(start(_, nodes(0)))
    start(etl, nodes(1))
    assertEquals(Seq(false, false, false), mayStart)

    pass(CoreShares.HeldUpMillis)
    assertEquals(Seq(false, true, true), mayStart)

    val extra = start(bi, nodes(1))
    pass(10 * CoreShares.HeldUpMillis)
    assertEquals(Seq(false, false, false), mayStart)

    shares.remove(extra)
    assertEquals(Seq(false, true, true), mayStart)
  }

  @Test def aPoolWithoutQueuesHasNoGuests(): Unit = {
    shares.configure(Queues.NONE, 8)
    fill(CoreClaim("default", -9))

    assertEquals(Nil, guestsOf(CoreClaim("default", 9), nodes(0)))
  }

  private def fill(claim: CoreClaim) = for (node <- nodes; _ <- 1 to 4) yield start(claim, node)

  private def guestsOf(claim: CoreClaim, node: Site): Seq[Holder] =
    Iterator.continually(node).takeWhile(shares.admitsGuest(claim, _)).map(start(claim, _)).toList

  /** Gives the tasks that are preempted meanwhile. */
  private def pass(millis: Long): Seq[Holder] = (1L to millis / 500).toList.flatMap { _ =>
    nowMillis += 500
    shares.toPreempt(nowMillis)
  }

  private def start(
      claim: CoreClaim,
      node: Site,
      mayEnd: Boolean = true,
      mayRepeat: Boolean = true
  ): Holder = {
    nowMillis += 1
    val task = new Holder(claim, node, nowMillis) {
      override def isRepeatable: Boolean = mayRepeat
      override def isPreemptible: Boolean = mayEnd
      override def preempt(): Unit = ()
    }
    shares.add(task)
    task
  }
}
