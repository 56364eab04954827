package carpool.spark.executors

import java.io.IOException
import java.net.InetAddress

import scala.collection.mutable
import scala.concurrent.{Await, ExecutionContext, Future}
import scala.concurrent.duration._
import scala.jdk.CollectionConverters._
import scala.jdk.FutureConverters._

import carpool.link.{Calls, Meter, TcpCalls}
import carpool.metadata.Pool
import carpool.metadata.common.Json
import carpool.metadata.spec.{NodeSpec, SparkSite}
import carpool.node.process.{ExecutorOrders, Jvm}
import carpool.node.process.ExecutorOrders.{Report, Status}
import org.apache.spark.SparkContext
import org.apache.spark.scheduler.carpool.{ExecutorNeed, ExecutorRoster}
import org.slf4j.LoggerFactory

/**
 * Decides which sets of programs' executors run. A set has at most one executor on each node.
 *
 * A set is admitted for the whole pod, in the order of arrival, because a coded map needs all its
 * holders: if each node chose for itself, two programs could each hold what the other waits for. An
 * idle set gives its room to one that waits, as under Spark's dynamic allocation, so no set waits for
 * a program that is itself waiting.
 *
 * A jar's executors hold its static fields, so an idle jar keeps them, and only stops counting against
 * the room. A pod thus has up to twice as many sets. If all of those stay idle while another waits,
 * one is ended, and its program fails if it held any. See journal/program-executors.md. Thread-safe.
 *
 * Jobs that overlap could keep a set of libraries busy for ever. So once another set has waited for a
 * minute, their new stages wait behind it.
 *
 * A queue that has no set gets one within that same bound, or its share of the cores would be of no use.
 *
 * @param room how many sets the pod's smallest node has memory for
 * @param siteOf a node itself, or none if a crew serves it
 */
final class ExecutorSets private[executors] (
    launches: Launches,
    room: () => Int,
    siteOf: Int => Option[Int],
    nowMillis: () => Long
) {
  import ExecutorSets._

  private final class ExecutorSet(val name: String, val kind: ExecutorNeed.Kind) {
    val demands = mutable.ArrayBuffer.empty[ExecutorDemand]
    val bySite = mutable.Map.empty[Option[Int], Launch]

    /** Each running program, or session of one, that has had tasks here. */
    val users = mutable.Set.empty[User]
    val queues = mutable.Set.empty[String]
    var isAdmitted = false

    /** It keeps its room until its executors have ended. */
    var isLeaving = false
    var hasSpread = false
    var idleSinceMillis: Long = nowMillis()
    var wantedSinceMillis: Long = nowMillis()

    def isIdleFor(time: Duration): Boolean =
      demands.isEmpty && (nowMillis() - idleSinceMillis).millis >= time

    /** Whether it stays, although another may have its room. */
    def isDormant: Boolean = kind.keepsState && !isLeaving && mayBeUsed && isIdleFor(kind.patience)

    def mayBeUsed: Boolean = latestSet.valuesIterator.contains(this)
  }

  private val sets = mutable.LinkedHashMap.empty[String, ExecutorSet]

  /** Demands for admitted sets, which wait until those sets have made room for others. */
  private val deferred = mutable.Queue.empty[ExecutorDemand]

  private val latestSet = mutable.Map.empty[User, ExecutorSet]
  private val endedRuns = mutable.Set.empty[Long]

  /** By run, all the launches that end with it. */
  private val launchesByRun = mutable.Map.empty[Long, mutable.Buffer[Launch]]
  @volatile private var waitingRuns = Set.empty[Long]

  def add(demand: ExecutorDemand): demand.type = synchronized {
    val need = demand.need
    if (need.kind.endsWithProgram && endedRuns(need.run)) demand.refuse(ProgramEnded)
    else if (mustGiveWay(need)) deferred += demand
    else if (!refuseIfStateIsLost(demand)) {
      val set = sets.getOrElseUpdate(need.set, new ExecutorSet(need.set, need.kind))
      set.demands += demand
      set.queues += demand.queue
      if (!endedRuns(need.run)) {
        set.users += userOf(need)
        latestSet(userOf(need)) = set
      }
      if (set.isAdmitted && !set.isLeaving) serve(set)
    }
    demand
  }

  /** A job that has a stage in the set may add more, since that stage may need their rows. */
  private def mustGiveWay(need: ExecutorNeed): Boolean =
    need.kind == ExecutorNeed.Libraries &&
      sets.get(need.set).exists { set =>
        set.isAdmitted && !set.isLeaving &&
        set.demands.forall(it => it.isClosed || it.need.run != need.run)
      } && waiting.exists(set => (nowMillis() - set.wantedSinceMillis).millis >= MaxPassedOver)

  /** Blocks. Gives `ask` the id of the set's executor on that node, and awaits its answer. */
  def call[T](need: ExecutorNeed, node: Int)(ask: String => Future[T]): T = {
    val demand = add(new ExecutorDemand(need, Set(node), Set.empty) {
      override def isWaitingOn(node: Int): Boolean = !ready(node).isCompleted
      override def failOn(node: Int, reason: String): Unit =
        ready(node).tryFailure(new IOException(reason))
      override def refuse(reason: String): Unit = failOn(node, reason)
    })
    try {
      Await.result(demand.readyOn(node), Duration.Inf)
      val id = synchronized(sets(need.set).bySite.get(siteOf(node))).fold("")(_.id)
      Await.result(ask(id), Duration.Inf)
    } finally demand.close()
  }

  /**
   * Stops the executors that end with that run, and starts no more. Gives how each that it has ever
   * had has ended, by its id, once none of their processes is left or their nodes are lost.
   *
   * @param awaited those to wait for as long as they are connected, even if their daemons are silent
   */
  def end(run: Long, awaited: Set[String]): Future[Map[String, Status]] = synchronized {
    endedRuns += run
    latestSet.filterInPlace((user, _) => user.run != run)
    for (set <- sets.values) {
      if (set.kind.endsWithProgram && set.users.exists(_.run == run)) {
        set.demands.foreach(_.refuse(ProgramEnded))
        set.demands.clear()
        dismiss(set)
      }
      set.users.filterInPlace(_.run != run)
    }
    val own = launchesByRun.remove(run).toSeq.flatten
    own.foreach(launch => launch.isAwaited = awaited(launch.id))
    Future.traverse(own)(launch => launch.ending.future.map(launch.id -> _)).map(_.toMap)
  }

  /**
   * A jar's state is lost whenever an executor that held some has ended, whatever ended it. The one
   * exception is a node that has gone down, which takes its executor's fields along on Spark too.
   */
  def stateOf(need: ExecutorNeed): ExecutorNeed.State = synchronized {
    val holders = launchesByRun
      .getOrElse(need.run, Nil)
      .filter(launch => launch.set == need.set && launches.holdsState(launch))
    holders.find(_.hasEndedAlone) match {
      case Some(lost) => ExecutorNeed.Lost(lost.cause.getOrElse(endedByItself(lost.id)))
      case None => if (holders.isEmpty) ExecutorNeed.Stateless else ExecutorNeed.Held
    }
  }

  private def refuseIfStateIsLost(demand: ExecutorDemand): Boolean =
    demand.need.kind.keepsState && (stateOf(demand.need) match {
      case lost: ExecutorNeed.Lost => demand.refuse(lost.message); true
      case _ => false
    })

  /** Does not block. */
  def isWaiting(run: Long): Boolean = waitingRuns(run)

  /** Call it every [[ExecutorSets.TickMillis]]. */
  def tick(): Unit = synchronized {
    launches.tick(nowMillis())
    sets.values.foreach(review)
    val gone = sets.values.filter(set => !set.isAdmitted && set.demands.isEmpty).toSet
    sets.filterInPlace((_, set) => !gone(set))
    latestSet.filterInPlace((_, set) => !gone(set))
    admit()
    deferred.removeAll().filterNot(_.isClosed).foreach(add)
    sets.values.filter(set => set.isAdmitted && !set.isLeaving).foreach(serve)
    waitingRuns = (waiting.flatMap(_.demands) ++ deferred).map(_.need.run).toSet
  }

  private def waiting = sets.values.filterNot(_.isAdmitted).toSeq

  private def review(set: ExecutorSet): Unit = {
    if (set.demands.nonEmpty) set.idleSinceMillis = nowMillis()
    set.demands.filterInPlace(demand => !demand.isClosed && !refuseIfStateIsLost(demand))
    for ((site, launch) <- set.bySite.toSeq if launch.ending.isCompleted) {
      set.bySite -= site
      if (!launch.hasRegistered && !set.isLeaving)
        for (demand <- set.demands; node <- demand.nodes if siteOf(node) == site)
          demand.failOn(node, "the program's executor did not start: see the node's executor.log")
    }
    if (set.isAdmitted && set.isIdleFor(set.kind.maxIdle)) dismiss(set)
    if (set.isLeaving && set.bySite.isEmpty) {
      set.isLeaving = false
      set.isAdmitted = false
      set.hasSpread = false
      set.wantedSinceMillis = nowMillis()
    }
  }

  private def admit(): Unit = if (waiting.nonEmpty) {
    // One that has left and is wanted again must not pass those that it has made room for.
    for (set <- waiting.sortBy(_.demands.head.arrival)) {
      val admitted = sets.values.filter(_.isAdmitted)
      // Its program's other tasks may be waiting for this set's rows, and would never leave.
      val isWithinItsRoom =
        admitted.exists(other => other.demands.exists(it => set.users(userOf(it.need))))
      val isItsQueuesFirst = admitted.size < 2 * room() &&
        set.demands.exists(it => !admitted.exists(_.queues(it.queue)))
      set.isAdmitted = roomTakenBy(admitted) < room() || isWithinItsRoom || isItsQueuesFirst
    }
    val (leaving, staying) = sets.values.toSeq.filter(_.isAdmitted).partition(_.isLeaving)
    val lacking = if (waiting.isEmpty) 0 else roomTakenBy(staying) + waiting.size - room().max(1)
    val idle = staying.filter { set =>
      !set.kind.keepsState && set.isIdleFor(set.kind.patience) ||
      !set.mayBeUsed && set.demands.isEmpty
    }
    for (set <- idle.sortBy(_.idleSinceMillis).take(lacking.min(waiting.size - leaving.size))) {
      log.info(s"The idle executors of ${set.name} make room for others")
      dismiss(set)
    }
    // The jars may be waiting for the very job that waits for their room.
    val isStuck = staying.forall(_.isIdleFor(MaxStandstill)) && waiting.exists { set =>
      (nowMillis() - set.wantedSinceMillis).millis >= MaxStandstill
    }
    if (isStuck && !sets.values.exists(_.isLeaving))
      for (set <- staying.minByOption(_.idleSinceMillis)) {
        log.warn(s"The idle executors of ${set.name} are ended, since no other job could run")
        set.bySite.values.foreach(_.cause = Some(Ousted))
        dismiss(set)
      }
  }

  private def roomTakenBy(admitted: Iterable[ExecutorSet]): Int =
    admitted.size - admitted.count(_.isDormant).min(room())

  private def serve(set: ExecutorSet): Unit = for (demand <- set.demands) {
    for (node <- demand.nodes) set.bySite.get(siteOf(node)) match {
      case Some(launch) => if (launch.isWorking) demand.ready(node).trySuccess(())
      case None => if (demand.isWaitingOn(node)) start(set, node, demand.need)
    }
    if (demand.soon.nonEmpty && !set.hasSpread) {
      set.hasSpread = true
      for (node <- demand.soon if !set.bySite.contains(siteOf(node))) start(set, node, demand.need)
    }
  }

  private def start(set: ExecutorSet, node: Int, need: ExecutorNeed): Unit = {
    val launch = launches.start(siteOf(node), set.name, nowMillis())
    set.bySite(siteOf(node)) = launch
    if (set.kind.endsWithProgram)
      launchesByRun.getOrElseUpdate(need.run, mutable.Buffer()) += launch
  }

  private def dismiss(set: ExecutorSet): Unit = {
    set.isLeaving = set.isAdmitted
    set.bySite.values.foreach(launches.stop)
  }
}

object ExecutorSets {
  val TickMillis = 100L

  private val MaxPassedOver = 1.minute
  private val MaxStandstill = 10.minutes
  private val ProgramEnded = "the task's program has ended"
  private val Ousted =
    s"its executors had no task for ${MaxStandstill.toMinutes} minutes while another job waited for " +
      "their memory, so they were ended (run fewer jars at once, or give the smallest node more memory)"

  private def endedByItself(id: String) =
    s"its executor $id has ended while its node was up (the node's executor.log may say why)"

  private val log = LoggerFactory.getLogger(classOf[ExecutorSets])
  private implicit val atOnce: ExecutionContext = ExecutionContext.parasitic

  private final case class User(run: Long, session: String)

  private def userOf(need: ExecutorNeed) = User(need.run, need.session)

  /** @param calls reach the nodes' daemons */
  def ofDriver(
      sc: SparkContext,
      pool: Pool,
      site: SparkSite,
      epoch: Long,
      calls: Calls
  ): ExecutorSets = {
    val pod = Some(site).collect { case node: NodeSpec => node.pod }
    lazy val toCrew =
      new TcpCalls(pool.secret, InetAddress.getByName(site.address), _ => site.socketAddress)
    def send(node: Option[Int], orders: ExecutorOrders) =
      if (node.exists(!pool.spec.has(_))) Future.successful(allLost(orders))
      else
        (if (node.isEmpty) toCrew else calls)
          .call(node.getOrElse(0), orders.encode, new Meter)
          .asScala
          .map(Json.fromBytes(_, classOf[Report]))
    def sites = pod.fold(Seq(site))(pool.spec.nodesOf(_).asScala.toSeq)
    new ExecutorSets(
      new Launches(epoch, ExecutorRoster.of(sc), send),
      () => sites.map(Jvm.programExecutors).minOption.getOrElse(1),
      node => pod.map(_ => node),
      () => System.nanoTime() / 1000000
    )
  }

  /** For a node that has left the pool. */
  private def allLost(orders: ExecutorOrders) = new Report(
    orders.orders.asScala.keys.map(_ -> new Status(ExecutorOrders.State.LOST, 0)).toMap.asJava,
    0
  )
}
