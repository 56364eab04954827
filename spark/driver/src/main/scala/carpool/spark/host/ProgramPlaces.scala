package carpool.spark.host

import java.lang.management.ManagementFactory

import scala.concurrent.Future
import scala.jdk.CollectionConverters._

import carpool.metadata.Pool
import carpool.metadata.jobs.{ApplicationSpec, JobRecord}
import carpool.metadata.spec.NodeSpec
import carpool.spark.program.protocol.ProgramChild
import com.sun.management.OperatingSystemMXBean

/**
 * Decides when and where a program's process may start. A program ends with its
 * node, so none starts on one that is draining. It waits until those that are running have ended,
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
  private val slots = new ProgramSlots(home.map(_.host), () => unclaimedBytes)

  // Each completes when the journal has the outcome of one that was let in.
  private var programs = List.empty[Future[Unit]]
  private var servers = List.empty[Future[Unit]]

  /** The jobs whose programs could not run on this node, with the reasons. */
  private var misfits = Map.empty[String, String]

  /** The jobs whose latest tries ran on another node than this one. */
  private var away = Set.empty[String]

  /** The jobs whose latest failures are not held against this node. */
  private var excused = Set.empty[String]

  /** The other nodes that run a program. A restart of one of them waits for it. */
  def remoteNodes: Seq[Int] = slots.remoteNodes

  /** The next [[recordMisfit]] of that job has no effect. */
  def excuse(job: String): Unit = synchronized(excused += job)

  /**
   * If that job is posted here again, the driver moves to another node before it starts. If it failed
   * on another machine, it runs on this one instead.
   */
  def recordMisfit(job: String, reason: String): Unit = synchronized {
    if (home.nonEmpty && !away(job) && !excused(job)) misfits += job -> reason
    excused -= job
  }

  /**
   * It does not block. A server, and a program that has been moved before, start beside the driver.
   *
   * @param nodes gives the nodes of its pod that have an executor
   */
  def enqueue(record: JobRecord, priority: Int)(nodes: () => Set[Int]): ProgramSlots#Ticket = {
    val mayLeave = !ApplicationSpec.isServer(record.job) && record.posting.formerPods.isEmpty
    slots.enqueue(priority, ProgramChild.shapeOf(record.job).heapBytes, mayLeave) { () =>
      val (spec, cordoned) = (pool.spec, pool.membership.cordoned)
      (nodes() -- home.map(_.id)).toSeq.sorted
        .filter(id => spec.has(id) && spec.takesWork(id) && !cordoned.contains(id))
        .map(spec.node(_))
    }
  }

  /**
   * Blocks until the ticket has a place, and gives its node if that is on another machine.
   *
   * @param waiting is told what the program waits for, and throws if that is no longer wanted
   */
  def await(
      record: JobRecord,
      ticket: ProgramSlots#Ticket,
      ended: Future[Unit],
      waiting: String => Unit
  ): Option[NodeSpec] = {
    val remote = admit(record, ticket, ended, waiting).filterNot(slots.isOnDriversMachine)
    synchronized(notePlace(record, remote))
    remote
  }

  /** For a program that an earlier driver has left running, on that node or else on this one. */
  def inherit(record: JobRecord, remote: Option[NodeSpec], ended: Future[Unit]): Unit =
    synchronized {
      noteRunning(record, ended)
      notePlace(record, remote)
    }

  private def notePlace(record: JobRecord, remote: Option[NodeSpec]): Unit =
    if (remote.isEmpty) away -= record.job.name else away += record.job.name

  private def noteRunning(record: JobRecord, ended: Future[Unit]): Unit =
    if (ApplicationSpec.isServer(record.job)) servers = ended :: running(servers)
    else programs = ended :: running(programs)

  /** Returns with a place. It holds none while it waits for the driver to move. */
  private def admit(
      record: JobRecord,
      ticket: ProgramSlots#Ticket,
      ended: Future[Unit],
      waiting: String => Unit
  ): Option[NodeSpec] = {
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
      if (mayStart) noteRunning(record, ended)
      else if (running(programs).isEmpty && !queriesAreRunning)
        giveUpSeat(misfit.getOrElse("it is draining"))
      mayStart
    }
    def takeASlot() = {
      var slot = ticket.tryTake(millis = 1)
      // A restart may have cordoned the node, and found no program there, just before the slot was taken.
      while (!slot.exists(_.forall(takesPrograms))) {
        if (slot.nonEmpty) ticket.release()
        waiting("behind other applications")
        slot = ticket.tryTake(ProgramPlaces.PollMillis)
      }
      slot.get
    }
    var place = takeASlot()
    while (!tryToAdmit()) {
      ticket.release()
      waiting(
        if (misfit.isEmpty) "once the driver has left its node, which is draining"
        else "on another node, once the programs on this one have ended"
      )
      Thread.sleep(ProgramPlaces.PollMillis)
      place = takeASlot()
    }
    place
  }

  /** Of this machine or container, less a quarter for whatever else runs there. */
  private def unclaimedBytes: Long = {
    val system = ManagementFactory.getPlatformMXBean(classOf[OperatingSystemMXBean])
    val here = pool.spec.nodes.asScala.filter(node => home.forall(_.host == node.host))
    system.getTotalMemorySize / 4 * 3 - here.map(_.memoryBytes).sum
  }

  private def takesPrograms(node: NodeSpec) =
    pool.specStore.fresh.takesWork(node.id) && !pool.membership.cordoned.contains(node.id)

  private def running(all: List[Future[Unit]]) = all.filterNot(_.isCompleted)

  private def leases: Set[String] = pool.catalog.leases.asScala.toSet
}

private[spark] object ProgramPlaces {
  private val PollMillis = 500L
}
