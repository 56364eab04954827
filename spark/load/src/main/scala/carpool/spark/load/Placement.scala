package carpool.spark.load

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.coding.{Family, Layout, Pair}
import carpool.metadata.common.UserError
import carpool.metadata.spec.{FailureDomains, NodeSpec}
import carpool.node.store.Volume
import carpool.planner.{Setting, Storage}
import carpool.spark.load.format.Units

/** A live node, and what its disk budget has left. */
final case class Room(node: NodeSpec, freeBytes: Long, volume: Volume)

/**
 * What was asked of a table's code, apart from its number of copies.
 *
 * @param family `None` for the one that suits best
 * @param isPlanned whether both come from the night's plan and not from the user, so that the
 *   load may take another code or fewer copies
 */
final case class CodeRequest(family: Option[Family] = None, isPlanned: Boolean = false)

/** Decides how many copies of a table to store, and where. */
object Placement {
  private val MinCopies = Setting.MIN_COPIES

  def hasEnoughNodes(coding: Option[Int], nodes: Int): Boolean = nodes >= leastCopies(coding)

  /** Lets a load fail before it has read anything. */
  def requireEnoughNodes(coding: Option[Int], liveNodes: Int): Unit = {
    val needed = leastCopies(coding)
    if (liveNodes < needed) {
      val orLower = if (liveNodes >= MinCopies) s", or use --coding $liveNodes or less" else ""
      throw new UserError(
        s"$needed copies need $needed nodes, and the pool has $liveNodes up; start more$orLower"
      )
    }
  }

  /**
   * The layout for the r that was asked for, or else for the highest that the disks allow. Nodes
   * without room for their share are left out, if the others can take it.
   *
   * @param pairs the pod's. A pair of which one partner is down keeps its place in a mirrored layout.
   * @throws UserError
   *   if the table or the disks do not allow what was asked for, saying what would fit
   */
  def choose(
      coding: Option[Int],
      tableBytes: Long,
      rooms: Seq[Room],
      code: CodeRequest = CodeRequest(),
      pairs: Seq[Pair] = Nil
  ): Layout = {
    requireEnoughNodes(coding, rooms.size)
    val ids = rooms.map(_.node.id).toSet
    val pod = new Candidates(tableBytes, rooms, pairs.filter(_.nodes.asScala.exists(ids(_))))
    val copies = coding.map(_.max(MinCopies))
    val asked = pod.fit(copies, code)
    (if (code.isPlanned) asked.orElse(pod.fit(copies, code.copy(family = None))) else asked) match {
      case Right(layout) => layout
      case Left(reason) =>
        val fitting = (Setting.MAX_COPIES to MinCopies by -1).filter { r =>
          pod.fit(Some(r), CodeRequest()).isRight
        }
        val withoutCode =
          if (code.family.isEmpty || code.isPlanned) "" else "leave out --code, and "
        val remedy =
          if (fitting.nonEmpty)
            s"${withoutCode}use --coding ${fitting.mkString(" or ")}, which would fit"
          else
            s"not even $MinCopies copies would fit, so give the nodes more disk or drop a table"
        throw new UserError(s"$reason; $remedy")
    }
  }

  /** The nodes that may hold a table. */
  private final class Candidates(tableBytes: Long, rooms: Seq[Room], pairs: Seq[Pair]) {
    private lazy val storage = {
      val members = rooms.map(_.node.member).asJava
      val domains = FailureDomains.of(rooms.map(_.node).asJava)
      val hosts =
        rooms.map(room => Int.box(room.node.id) -> domains.domainOf(room.node)).toMap.asJava
      new Storage(members, pairs.asJava, hosts, tableBytes)
    }

    /**
     * Of every node that a layout can name. A partner that is down or silent has the same chunks as
     * the one that is up, and is taken to have as much room.
     */
    private lazy val freeBytes: java.util.Map[Integer, java.lang.Long] = {
      val known = rooms.map(room => Int.box(room.node.id) -> Long.box(room.freeBytes)).toMap
      val ofPartners = for {
        partners <- pairs.map(_.nodes.asScala)
        free <- partners.flatMap(known.get)
        node <- partners
      } yield node -> free
      (ofPartners.toMap ++ known).asJava
    }

    /** A layout whose holders all have room, or the reason why there is none. */
    def fit(copies: Option[Int], code: CodeRequest): Either[String, Layout] =
      layoutFor(copies, code).flatMap { layout =>
        val held = layout.heldShares
        def share(room: Room) = (held.getOrDefault(room.node.id, 0.0) * tableBytes).round
        val (full, others) = rooms.partition(room => share(room) > room.freeBytes)
        full.headOption.fold[Either[String, Layout]](Right(layout)) { room =>
          val otherPairs = pairs.filterNot(pair => full.exists(it => pair.has(it.node.id)))
          new Candidates(tableBytes, others, otherPairs).fit(copies, code).left.map { _ =>
            s"the table does not fit: with ${layout.r} copies, node ${room.node.name} would hold " +
              s"about ${Units.bytes(share(room))} and has ${Units.bytes(room.freeBytes)} of disk free"
          }
        }
      }

    private def layoutFor(copies: Option[Int], code: CodeRequest): Either[String, Layout] = {
      def best =
        try Some(copies.fold(storage.unplanned(freeBytes))(storage.withCopies))
        catch { case _: IllegalArgumentException => None } // The pod is too wide for any code.
      def nodes = Units.counted(rooms.size, "node")
      code.family match {
        case _ if !hasEnoughNodes(copies, rooms.size) => Left(s"$nodes are too few")
        case Some(Family.MIRRORED) if copies.exists(_ != Layout.MIRRORED_COPIES) =>
          Left(s"the mirrored code always has ${Layout.MIRRORED_COPIES} copies")
        case Some(Family.MIRRORED) =>
          val layout = storage.choice.of(Family.MIRRORED, Layout.MIRRORED_COPIES).toScala
          layout.toRight(s"the mirrored code needs two pairs of nodes, and $nodes can be used")
        case Some(family) =>
          val tried = copies.fold(best.fold(MinCopies)(_.r) to MinCopies by -1)(r => r to r)
          tried.flatMap(storage.choice.of(family, _).toScala).headOption.toRight {
            s"the ${family.toString.toLowerCase} code has too many batches for ${tried.last} copies on $nodes"
          }
        case None =>
          best.filter(layout => code.isPlanned || copies.forall(_ == layout.r)).toRight {
            s"no code keeps ${copies.getOrElse(MinCopies)} copies of ${Units.bytes(tableBytes)} on " +
              s"$nodes: it would have too many batches for a table of that size"
          }
      }
    }
  }

  private def leastCopies(coding: Option[Int]): Int = coding.fold(MinCopies)(_.max(MinCopies))
}
