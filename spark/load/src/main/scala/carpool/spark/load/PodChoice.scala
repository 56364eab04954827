package carpool.spark.load

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import carpool.coding.Layout
import carpool.metadata.catalog.{Segment, Table}
import carpool.metadata.common.UserError
import carpool.metadata.spec.{NodeSpec, PoolSpec}
import carpool.node.store.Volume

/**
 * Decides which pods store a load, and by which layouts.
 *
 * @param rooms of the nodes that are up
 */
final class PodChoice(
    pool: PoolSpec,
    rooms: Seq[Room],
    coding: Option[Int],
    tableBytes: Long,
    code: CodeRequest = CodeRequest()
) {
  private val pods = pool.pods.asScala.toSeq.map(_.toInt)

  /**
   * For a new table: every pod that is up and has room, or those of them that were asked for.
   *
   * @throws UserError
   *   if there is none, or one that was asked for cannot take it
   */
  def forTable(asked: Option[Seq[Int]]): Seq[Layout] = asked match {
    case None => commonestFirst(someOf(pods).values.toSeq)
    case Some(named) =>
      named.find(!pods.contains(_)).foreach { pod =>
        throw new UserError(s"there is no pod $pod; `carpool status` lists them")
      }
      val layouts = named.distinct.map { pod =>
        place(pod).left
          .flatMap(e => placeWithAbsentNodes(pod).toRight(e))
          .fold(e => throw new UserError(s"in pod $pod, ${e.getMessage}"), identity)
      }
      commonestFirst(layouts ++ inAnotherDomain(layouts, pods.diff(named)))
  }

  /** The layouts by which the pods that are down for a new table fetch it later. */
  def catchingUpWith(placed: Seq[Layout]): Seq[Layout] = {
    val present = placed.map(layout => Segment.podOf(pool, layout) -> layout)
    val absent = pods.diff(present.map(_._1)).filter(isShortOfNodes)
    val guessed = absent.flatMap(workersOf).map(guessedRoom)
    val known = rooms.filterNot(room => absent.contains(room.node.pod))
    val onceBack = new PodChoice(pool, known ++ guessed, coding, tableBytes, code)
    val possible = absent.flatMap(pod => onceBack.place(pod).toOption.map(pod -> _))
    onceBack.withinSharedDisks(present ++ possible).diff(present).map(_._2)
  }

  /**
   * For more rows of a table: the pods that have the rest of it. Those that cannot take them now
   * keep their last layout, by which their leaders fetch the rows later.
   */
  def forAppend(table: Table): (Seq[Layout], Seq[Layout]) = {
    val segments = table.segments.asScala
    val its = pods.filter(pod => segments.forall(_.layoutIn(pool, pod).isPresent))
    val placed = someOf(if (its.isEmpty) pods else its)
    val absent = its.filter(pod => !placed.contains(pod) && isShortOfNodes(pod))
    val later = absent.flatMap(pod => segments.lastOption.flatMap(_.layoutIn(pool, pod).toScala))
    (commonestFirst(placed.values.toSeq), later)
  }

  /** A pod's last few nodes are given a table only if there are no others. */
  private def someOf(candidates: Seq[Int]): Map[Int, Layout] = {
    val tried = candidates.sortBy(pod => -roomsOf(pod).size).map(pod => pod -> place(pod))
    val complete = tried.collect { case (pod, Right(layout)) => pod -> layout }
    val possible =
      if (complete.nonEmpty) complete
      else tried.flatMap { case (pod, _) => placeWithAbsentNodes(pod).map(pod -> _) }
    if (possible.isEmpty) tried.head._2.left.foreach(throw _)
    val sound = possible.filter { case (pod, _) => isMostlyUp(pod) }
    (if (sound.isEmpty) possible.take(1) else withinSharedDisks(sound)).toMap
  }

  /** The first pod, and those others that leave shuffles room on the disks that nodes share. */
  private def withinSharedDisks(placed: Seq[(Int, Layout)]): Seq[(Int, Layout)] = {
    val shared = rooms.groupBy(room => (room.node.host, room.volume.device)).values.filter {
      _.map(_.node.pod).distinct.size > 1
    }
    def leaveRoom(layouts: Seq[Layout]) = {
      val held = layouts.flatMap(_.heldShares.asScala).toMap
      shared.forall { sharers =>
        val bytes = tableBytes * sharers.flatMap(room => held.get(room.node.id)).map(_.toDouble).sum
        bytes <= PodChoice.MaxOfASharedDisk * sharers.head.volume.freeBytes
      }
    }
    placed.tail.foldLeft(placed.take(1)) { (taken, next) =>
      if (leaveRoom((taken :+ next).map(_._2))) taken :+ next else taken
    }
  }

  /** A table must outlive a failure domain, and jobs can use a pod's copies better than scattered ones. */
  private def inAnotherDomain(layouts: Seq[Layout], others: Seq[Int]): Option[Layout] = {
    val domains = layouts.flatMap(domainsOf).toSet
    if (domains.size > 1) None
    else others.iterator.flatMap(place(_).toOption).find(domainsOf(_).exists(!domains(_)))
  }

  /** The chunks are cut for the first, and fit exactly those of the same shape. */
  private def commonestFirst(layouts: Seq[Layout]): Seq[Layout] = {
    def shape(layout: Layout) = (layout.r, layout.lanes.asScala.map(_.asScala.map(_.capacity)))
    val alike = layouts.groupMapReduce(shape)(_ => 1)(_ + _)
    layouts.sortBy(layout =>
      (-alike(shape(layout)), -layout.batchCount, layout.members.get(0).node)
    )
  }

  private def place(pod: Int): Either[UserError, Layout] =
    try
      Right(
        Placement.choose(coding, tableBytes, roomsOf(pod), code, pool.pairsOf(pod).asScala.toSeq)
      )
    catch { case e: UserError => Left(e) }

  /**
   * For a pod that is mostly up, but has fewer nodes up than the table is to have copies. Those that
   * are up store theirs now, and the others fetch theirs when they are back.
   */
  private def placeWithAbsentNodes(pod: Int): Option[Layout] = {
    val up = roomsOf(pod)
    if (Placement.hasEnoughNodes(coding, up.size) || up.size < 2 || !isMostlyUp(pod)) None
    else {
      val all = workersOf(pod).map(n => up.find(_.node.id == n.id).getOrElse(guessedRoom(n)))
      new PodChoice(pool, all, coding, tableBytes, code).place(pod).toOption
    }
  }

  /** The disk of a node that is down is taken to be as full as the fullest that is up. */
  private def guessedRoom(node: NodeSpec): Room = {
    val freeShare = rooms.map(room => room.freeBytes.toDouble / room.node.diskBytes).min
    val freeBytes = (freeShare * node.diskBytes).toLong
    val beside = rooms.find(_.node.host == node.host)
    Room(node, freeBytes, beside.fold(new Volume(node.id, freeBytes))(_.volume))
  }

  private def workersOf(pod: Int): Seq[NodeSpec] =
    pool.nodesOf(pod).asScala.toSeq.filter(node => pool.takesWork(node.id))

  private def roomsOf(pod: Int): Seq[Room] = rooms.filter(_.node.pod == pod)

  private def isMostlyUp(pod: Int): Boolean = 2 * roomsOf(pod).size >= pool.nodesOf(pod).size

  /**
   * Whether the pod cannot take the rows now because too few of its nodes are up, rather than for
   * lack of room. Half of a small pod may be fewer nodes than there are copies.
   */
  private def isShortOfNodes(pod: Int): Boolean =
    !isMostlyUp(pod) || !Placement.hasEnoughNodes(coding, roomsOf(pod).size) ||
      roomsOf(pod).size < pool.nodesOf(pod).size && place(pod).isLeft

  private def domainsOf(layout: Layout): Seq[String] =
    layout.members.asScala.toSeq.map(member => pool.failureDomain(member.node))
}

private[load] object PodChoice {
  private val MaxOfASharedDisk = 0.5
}
