package carpool.spark.load

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.coding.{Family, Layout, Pair}
import carpool.node.Volume
import carpool.planner.{Setting, Storage}
import carpool.pool.{FailureDomains, NodeSpec, UserError}

/** A live node, and what its disk budget has left. */
final case class Room(node: NodeSpec, freeBytes: Long, volume: Volume)

/** Decides how many copies of a table to store, and where. */
object Placement {
  private val LeastCopies = Setting.LEAST_COPIES

  def hasEnoughNodes(coding: Option[Int], nodes: Int): Boolean = nodes >= leastCopies(coding)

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
   *
   * @param family the code that was asked for, or `None` for the best
   * @param pairs the pod's
   */
  def choose(
      coding: Option[Int],
      tableBytes: Long,
      rooms: Seq[Room],
      family: Option[Family] = None,
      pairs: Seq[Pair] = Nil
  ): Layout = {
    requireEnoughNodes(coding, rooms.size)
    val members = rooms.map(_.node.member).asJava
    val domains = FailureDomains.of(rooms.map(_.node).asJava)
    val hosts = rooms.map(room => Int.box(room.node.id) -> domains.domainOf(room.node)).toMap.asJava

    val storage = new Storage(members, pairs.asJava, hosts, tableBytes)
    val free = rooms.map(room => Int.box(room.node.id) -> Long.box(room.freeBytes)).toMap.asJava
    val best = coding.fold(storage.unplanned(free))(storage.withCopies)
    val layout = family.fold(best) { asked =>
      val r = coding.fold(if (asked == Family.MIRRORED) Layout.MIRRORED_COPIES else best.r)(
        _.max(LeastCopies)
      )
      storage.choice.of(asked, r).toScala.getOrElse {
        throw new UserError(
          s"the ${asked.toString.toLowerCase} code cannot place $r copies on these ${rooms.size} nodes; leave out --code"
        )
      }
    }
    val held = layout.heldShares
    val overfull = rooms
      .map(room => room -> (held.getOrDefault(room.node.id, 0.0) * tableBytes).round)
      .filter { case (room, bytes) => bytes > room.freeBytes }
    overfull.headOption.fold(layout) { case (room, bytes) =>
      try choose(coding, tableBytes, rooms.diff(overfull.map(_._1)), family, pairs)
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
