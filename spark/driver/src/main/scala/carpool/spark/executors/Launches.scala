package carpool.spark.executors

import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future, Promise}
import scala.jdk.CollectionConverters._
import scala.util.{Failure, Success}

import carpool.node.process.ExecutorOrders
import carpool.node.process.ExecutorOrders.{Order, Report, State, Status}
import org.apache.spark.scheduler.carpool.{ExecutorRoster, PinnedCluster}
import org.slf4j.LoggerFactory

/** One executor of a program, from the order to start it until its end. */
private final class Launch(val id: String, val set: String, val startedAtMillis: Long) {
  var order: Order = Order.START
  var hasRegistered = false

  /** Whether its end is worth waiting for even while its node is silent. */
  var isAwaited = false
  val ending: Promise[Status] = Promise()

  /** The daemon that started it, and the first that answered once it had ended. */
  var daemon, daemonAtEnd = Option.empty[Long]

  /** Final once it has ended. */
  var heldState = false

  /** Why it was ended, if the pool chose to. */
  var cause = Option.empty[String]

  /** Whether it has ended although its node, which may have been slow or cut off, never went down. */
  def hasEndedAlone: Boolean = daemonAtEnd.nonEmpty && daemonAtEnd == daemon

  def isWorking: Boolean = hasRegistered && !isLeaving
  def isLeaving: Boolean = order == Order.STOP || ending.isCompleted
}

/**
 * Has the daemons start and stop programs' executors, and finds out how each has ended. It calls a
 * daemon only while one of its executors is starting or stopping. A site is a node, or with none the
 * crew. Not thread-safe.
 *
 * @param send calls a site's daemon
 */
private final class Launches(
    epoch: Long,
    roster: ExecutorRoster,
    send: (Option[Int], ExecutorOrders) => Future[Report]
) {
  import Launches._

  private final class Site {
    val launches = mutable.ArrayBuffer.empty[Launch]

    /** Those that have ended, until their daemon or its successor answers. */
    val ended = mutable.ArrayBuffer.empty[Launch]

    /** With the ids that it named. */
    var call = Option.empty[(Future[Report], Set[String])]

    /** Those that the daemon may know. Any that is no longer named must be killed. */
    var named = Set.empty[String]
    var failingSinceMillis = Option.empty[Long]
    var nextCallAtMillis = Long.MinValue
  }

  private val sites = mutable.Map.empty[Option[Int], Site]
  private var messages = 0L

  def start(site: Option[Int], set: String, nowMillis: Long): Launch = {
    val its = sites.getOrElseUpdate(site, new Site)
    val ids = Iterator.continually(PinnedCluster.executorId(site, isResident = false))
    val launch = new Launch(ids.filterNot(its.named).next(), set, nowMillis)
    roster.enrol(launch.id, set)
    its.launches += launch
    launch
  }

  def stop(launch: Launch): Unit = if (!launch.isLeaving) {
    roster.dismiss(launch.id)
    launch.order = Order.STOP
  }

  def holdsState(launch: Launch): Boolean =
    if (launch.ending.isCompleted) launch.heldState else roster.holdsState(launch.id)

  private def end(site: Site, launch: Launch, status: Status): Unit =
    if (!launch.ending.isCompleted) {
      launch.heldState = roster.holdsState(launch.id)
      site.ended += launch
      launch.ending.success(status)
    }

  def tick(nowMillis: Long): Unit = if (sites.nonEmpty) {
    val connected = roster.connected
    for ((site, its) <- sites) {
      takeAnswer(its, nowMillis)
      for (launch <- its.launches) {
        if (connected.get(launch.id).contains(true)) launch.hasRegistered = true
        else if (launch.hasRegistered || nowMillis - launch.startedAtMillis > StartLimitMillis)
          stop(launch)
        for (since <- its.failingSinceMillis if !launch.isWorking) {
          val isAlive = connected.contains(launch.id)
          val limitMillis = if (isAlive) SilentNodeMillis else LostNodeMillis
          if (
            nowMillis - since.max(
              launch.startedAtMillis
            ) > limitMillis && !(isAlive && launch.isAwaited)
          )
            end(its, launch, new Status(State.LOST, 0))
        }
      }
      its.launches.filter(_.ending.isCompleted).foreach(launch => roster.forget(launch.id))
      its.launches.filterInPlace(!_.ending.isCompleted)
      callIfNeeded(site, its, nowMillis)
    }
    sites.filterInPlace((_, its) => its.launches.nonEmpty || its.named.nonEmpty)
  }

  private def takeAnswer(site: Site, nowMillis: Long): Unit =
    for ((answer, named) <- site.call; outcome <- answer.value) {
      site.call = None
      outcome match {
        case Failure(e) =>
          if (site.failingSinceMillis.isEmpty) log.info(s"A daemon took no orders: $e")
          site.failingSinceMillis = site.failingSinceMillis.orElse(Some(nowMillis))
          site.nextCallAtMillis = nowMillis + RetryMillis
        case Success(report) =>
          site.failingSinceMillis = None
          site.named = named
          for (launch <- site.launches if named(launch.id) && launch.daemon.isEmpty)
            launch.daemon = Some(report.daemon)
          for (launch <- site.launches; status <- Option(report.executors.get(launch.id))) {
            if (launch.order == Order.START) launch.order = Order.KEEP
            if (status.state != State.RUNNING) end(site, launch, status)
          }
          site.ended.foreach(_.daemonAtEnd = Some(report.daemon))
          site.ended.clear()
      }
    }

  private def callIfNeeded(site: Option[Int], its: Site, nowMillis: Long): Unit = {
    val orders = its.launches.map(launch => launch.id -> launch.order).toMap
    val isSettled = its.named == orders.keySet &&
      its.launches.forall(launch => launch.isWorking && launch.order == Order.KEEP)
    if (!isSettled && its.call.isEmpty && nowMillis >= its.nextCallAtMillis) {
      messages += 1
      its.named ++= orders.keySet
      its.nextCallAtMillis = nowMillis + PollMillis
      val message = new ExecutorOrders(epoch, messages, orders.asJava)
      its.call = Some(
        Future.delegate(send(site, message))(ExecutionContext.parasitic) -> orders.keySet
      )
    }
  }
}

private object Launches {
  private val log = LoggerFactory.getLogger(classOf[Launches])
  private val PollMillis = 200L
  private val RetryMillis = 1000L

  /** A JVM on a crowded host is slow to start. */
  val StartLimitMillis = 180000L

  /** An executor is given up once its daemon has been silent so long, and Spark has lost it too. */
  val LostNodeMillis = 5000L

  /** The same for one that is still connected. Its daemon kills it on its return. */
  val SilentNodeMillis = 20000L
}
