package carpool.spark.host

import scala.collection.mutable

import carpool.metadata.spec.NodeSpec
import carpool.planner.Limits

/**
 * Shares out the memory that programs' processes may take, by priority and then in order of arrival.
 * The driver's node takes four of any size, and more if its machine has memory that no node claims. Each other node takes those that fit in what its executor
 * and its daemon leave, and one for each of its cores at most. Thread-safe.
 *
 * @param driverHost the driver's machine. It is given no more than it has processors, or four.
 */
private[spark] final class ProgramSlots(
    driverHost: Option[String],
    unclaimedBytes: () => Long,
    processors: Int = Runtime.getRuntime.availableProcessors
) {
  import ProgramSlots._

  private val waiting = mutable.Buffer.empty[Ticket]
  private val seated = mutable.Map.empty[Ticket, Option[NodeSpec]]

  /**
   * One program's place in the queue.
   *
   * @param mayLeave whether it may run on another machine than the driver's
   * @param nodes those of its pod that can take a program now, but for the driver's
   */
  final class Ticket private[ProgramSlots] (
      val priority: Int,
      val bytes: Long,
      @volatile var mayLeave: Boolean,
      val nodes: () => Seq[NodeSpec]
  ) {

    /** A new process on the driver's machine is a child of the driver's daemon, whatever its slot. */
    private[ProgramSlots] var isUnderItsDaemon = false

    /**
     * Waits up to `millis` for its turn. It keeps its place in the queue, or joins it anew.
     *
     * @return the node whose memory it takes, or within that None for the driver's
     */
    def tryTake(millis: Long): Option[Option[NodeSpec]] = {
      val candidates = nodes()
      ProgramSlots.this.synchronized {
        if (!waiting.contains(this)) waiting += this
        def found = Option.when(isNext(this, candidates))(roomFor(this, candidates)).flatten
        found.orElse { ProgramSlots.this.wait(millis); found }.map { place =>
          release()
          seated(this) = place
          place
        }
      }
    }

    /** For a program that is running already, whether or not there is room for it. */
    def takeAt(node: Option[NodeSpec]): Unit = ProgramSlots.this.synchronized {
      release()
      seated(this) = node
      isUnderItsDaemon = true
    }

    /** Gives up its slot, or its place in the queue. */
    def release(): Unit = ProgramSlots.this.synchronized {
      isUnderItsDaemon = false
      waiting -= this
      seated -= this
      ProgramSlots.this.notifyAll()
    }
  }

  def enqueue(priority: Int, heapBytes: Long, mayLeave: Boolean)(
      nodes: () => Seq[NodeSpec]
  ): Ticket =
    synchronized {
      waiting += new Ticket(priority, heapBytes + Limits.OFF_HEAP_BYTES, mayLeave, nodes)
      waiting.last
    }

  /** The nodes other than the driver's whose daemons run a program, or are about to. */
  def remoteNodes: Seq[Int] =
    synchronized {
      seated.toSeq.collect {
        case (ticket, Some(node)) if ticket.isUnderItsDaemon || !isOnDriversMachine(node) => node.id
      }.distinct
    }

  def isOnDriversMachine(node: NodeSpec): Boolean = driverHost.forall(_ == node.host)

  /** It may pass one that is before it only to take a slot that the other cannot use. */
  private def isNext(ticket: Ticket, nodes: Seq[NodeSpec]): Boolean =
    waiting.sortBy(-_.priority).takeWhile(_ ne ticket).forall(roomFor(_, nodes).isEmpty)

  private def roomFor(ticket: Ticket, nodes: Seq[NodeSpec]): Option[Option[NodeSpec]] = {
    def guestsOf(node: NodeSpec) = seated.toSeq.collect {
      case (it, Some(at)) if at.id == node.id => it
    }
    def freeBytes(node: NodeSpec) =
      Limits.pageCacheBytes(node.memoryBytes) - guestsOf(node).map(_.bytes).sum
    val hereIsBusy = seated.values.count(_.forall(isOnDriversMachine)) >= processors
    def takes(node: NodeSpec) =
      freeBytes(node) >= ticket.bytes && guestsOf(node).size < node.cores &&
        (if (isOnDriversMachine(node)) !hereIsBusy else ticket.mayLeave)
    val besideTheDriver = seated.toSeq.collect { case (it, None) => it.bytes }
    def fitsUnclaimed = !hereIsBusy && besideTheDriver.sum + ticket.bytes <= unclaimedBytes()
    if (besideTheDriver.size < BesideTheDriver || fitsUnclaimed) Some(None)
    else nodes.filter(takes).maxByOption(freeBytes).map(Some(_))
  }
}

private object ProgramSlots {
  private val BesideTheDriver = 4
}
