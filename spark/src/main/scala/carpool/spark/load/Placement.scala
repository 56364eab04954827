package carpool.spark.load

import scala.jdk.CollectionConverters._

import carpool.coding.Layout
import carpool.pool.{NodeSpec, UserError}

/** A live node, and what its disk budget has left. */
final case class Room(node: NodeSpec, freeBytes: Long)

/** Decides how many copies of a table to store, and where. */
object Placement {

  /** A table survives the loss of a node even when its jobs run uncoded. */
  private val LeastCopies = 2
  private val MostAutoCopies = 4

  /** Copies beyond the least must leave room for the shuffles that they are to speed up. */
  private val AutoShareOfFreeDisk = 0.5

  /** Lets a load fail before it has read anything. */
  def requireEnoughNodes(coding: Option[Int], liveNodes: Int): Unit = {
    val needed = leastCopies(coding)
    if (liveNodes < needed) {
      val orLower = if (liveNodes >= LeastCopies) s", or use --coding $liveNodes or less" else ""
      throw new UserError(
        s"$needed copies need $needed nodes, and the pool has $liveNodes up; start more$orLower"
      )
    }
  }

  /**
   * The layout for the r that was asked for, or else for the highest that the disks allow. Nodes
   * without room for their share are left out, if the others can take it.
   */
  def choose(coding: Option[Int], tableBytes: Long, rooms: Seq[Room]): Layout = {
    requireEnoughNodes(coding, rooms.size)
    val members = rooms.map(_.node.member).asJava
    val hosts = rooms.map(room => Int.box(room.node.id) -> room.node.host).toMap.asJava

    def layoutFor(r: Int) = Layout.choose(members, r, tableBytes, hosts)
    def neededBytes(layout: Layout): Seq[(Room, Long)] = {
      val held = layout.heldShares
      rooms.map(room => room -> (held.get(room.node.id) * tableBytes).round)
    }
    def leavesRoom(layout: Layout) =
      neededBytes(layout).forall { case (room, bytes) =>
        bytes <= room.freeBytes * AutoShareOfFreeDisk
      }

    val generous = if (coding.isEmpty) MostAutoCopies.min(rooms.size) else LeastCopies
    val layout = (generous until LeastCopies by -1).iterator
      .map(layoutFor)
      .find(leavesRoom)
      .getOrElse(layoutFor(leastCopies(coding)))
    val overfull = neededBytes(layout).filter { case (room, bytes) => bytes > room.freeBytes }
    overfull.headOption.fold(layout) { case (room, bytes) =>
      try choose(coding, tableBytes, rooms.diff(overfull.map(_._1)))
      catch { case _: UserError => throw doesNotFit(layout.r, room, bytes) }
    }
  }

  private def doesNotFit(r: Int, room: Room, neededBytes: Long): UserError = {
    val orFewer = if (r > LeastCopies) ", or use a lower --coding" else ""
    new UserError(
      s"the table does not fit: with $r copies, node ${room.node.name} would hold about " +
        s"${Units.bytes(neededBytes)} and has ${Units.bytes(room.freeBytes)} free; " +
        s"give the nodes more disk$orFewer"
    )
  }

  private def leastCopies(coding: Option[Int]): Int = coding.fold(LeastCopies)(_.max(LeastCopies))
}
