package carpool.spark.driver

import java.util.concurrent.Semaphore

import scala.concurrent.Future
import scala.jdk.CollectionConverters._

/**
 * Decides when a program's process may start beside this driver. A program ends with the driver's
 * node, so none starts on a node that is draining. It waits until those that are running have ended,
 * and the driver then leaves the pod to another node. Thread-safe.
 */
private final class ProgramPlaces(driver: Driver) {
  private val places = new Semaphore(ProgramPlaces.Count, true)

  // Each completes when the journal has the outcome of one that was let in.
  private var programs = List.empty[Future[Unit]]
  private var servers = List.empty[Future[Unit]]

  /**
   * Blocks, and runs `body` once it has a place.
   *
   * @param isServer a notebooks' server starts again by itself, so it may run on a draining node
   * @param waiting is told what the program waits for, and throws if that is no longer wanted
   */
  def run(isServer: Boolean, ended: Future[Unit], waiting: String => Unit)(body: => Unit): Unit = {
    waiting("behind other applications")
    places.acquire()
    try {
      if (isServer) synchronized { servers = ended :: running(servers) }
      else admit(ended, waiting)
      body
    } finally places.release()
  }

  private def admit(ended: Future[Unit], waiting: String => Unit): Unit = {
    // A notebook's query holds a lease. A drain too waits only for those that it has seen at first.
    lazy val earlierLeases = leases
    def queriesAreRunning = running(servers).nonEmpty && earlierLeases.exists(leases)
    def tryToAdmit() = synchronized {
      val mayStart = driver.home.forall(node => driver.pool.lineup.fresh.takesWork(node.id))
      if (mayStart) programs = ended :: running(programs)
      else if (running(programs).isEmpty && !queriesAreRunning) driver.giveUpSeat("it is draining")
      mayStart
    }
    while (!tryToAdmit()) {
      waiting("once the driver has left its node, which is draining")
      Thread.sleep(ProgramPlaces.PollMillis)
    }
  }

  private def running(all: List[Future[Unit]]) = all.filterNot(_.isCompleted)

  private def leases: Set[String] = driver.pool.catalog.leases.asScala.toSet
}

private object ProgramPlaces {

  /** Each is a JVM and perhaps a Python process, beside the driver. */
  private val Count = 4
  private val PollMillis = 500L
}
