package carpool.spark.host

import java.util.concurrent.Semaphore

import scala.concurrent.Future
import scala.jdk.CollectionConverters._

import carpool.metadata.Pool
import carpool.metadata.jobs.{ApplicationSpec, JobRecord}
import carpool.metadata.spec.NodeSpec

/**
 * Decides when a program's process may start beside this driver. A program ends with the driver's
 * node, so none starts on a node that is draining. It waits until those that are running have ended,
 * and the driver then leaves the pod to another node. A program that needs another node waits in the
 * same way, but holds up no other. Thread-safe.
 *
 * @param giveUpSeat ends the driver for the given reason, and leaves the pod to another node
 */
private[spark] final class ProgramPlaces(
    pool: Pool,
    home: Option[NodeSpec],
    giveUpSeat: String => Unit
) {
  private val places = new Semaphore(ProgramPlaces.Count, true)

  // Each completes when the journal has the outcome of one that was let in.
  private var programs = List.empty[Future[Unit]]
  private var servers = List.empty[Future[Unit]]

  /** The jobs whose programs could not run on this node, with the reasons. */
  private var misfits = Map.empty[String, String]

  /** If that job is posted here again, the driver moves to another node before it starts. */
  def recordMisfit(job: String, reason: String): Unit =
    if (home.nonEmpty) synchronized { misfits += job -> reason }

  /**
   * Blocks, and runs `body` once it has a place.
   *
   * @param waiting is told what the program waits for, and throws if that is no longer wanted
   */
  def run(record: JobRecord, ended: Future[Unit], waiting: String => Unit)(body: => Unit): Unit = {
    waiting("behind other applications")
    admit(record, ended, waiting)
    try body
    finally places.release()
  }

  /** Returns with a place. It holds none while it waits for the driver to move. */
  private def admit(record: JobRecord, ended: Future[Unit], waiting: String => Unit): Unit = {
    val isServer = ApplicationSpec.isServer(record.job)
    val misfit = synchronized {
      // A new run of the job starts afresh, since its code may have been mended.
      if (record.posting.formerPods.isEmpty) misfits -= record.job.name
      misfits.get(record.job.name)
    }
    // A notebook's query holds a lease. A drain too waits only for those that it has seen at first.
    lazy val earlierLeases = leases
    def queriesAreRunning = running(servers).nonEmpty && earlierLeases.exists(leases)
    def tryToAdmit() = synchronized {
      // A notebooks' server starts again by itself, so it may run on a draining node.
      val mayStart = misfit.isEmpty &&
        (isServer || home.forall(takesPrograms))
      if (mayStart && isServer) servers = ended :: running(servers)
      else if (mayStart) programs = ended :: running(programs)
      else if (running(programs).isEmpty && !queriesAreRunning)
        giveUpSeat(misfit.getOrElse("it is draining"))
      mayStart
    }
    def tryToTakeAPlace() = {
      places.acquire()
      var isAdmitted = false
      try isAdmitted = tryToAdmit()
      finally if (!isAdmitted) places.release()
      isAdmitted
    }
    while (!tryToTakeAPlace()) {
      waiting(
        if (misfit.isEmpty) "once the driver has left its node, which is draining"
        else "on another node, once the programs on this one have ended"
      )
      Thread.sleep(ProgramPlaces.PollMillis)
    }
  }

  private def takesPrograms(node: NodeSpec) =
    pool.specStore.fresh.takesWork(node.id) && !pool.membership.cordoned.contains(node.id)

  private def running(all: List[Future[Unit]]) = all.filterNot(_.isCompleted)

  private def leases: Set[String] = pool.catalog.leases.asScala.toSet
}

private[spark] object ProgramPlaces {

  /** Each is a JVM and perhaps a Python process, beside the driver. */
  private val Count = 4
  private val PollMillis = 500L
}
