package org.apache.spark.scheduler.carpool

import java.util.concurrent.atomic.AtomicBoolean

import scala.collection.concurrent.TrieMap
import scala.collection.mutable
import scala.concurrent.{ExecutionContext, Future}
import scala.concurrent.duration._

import carpool.node.process.JavaEdition
import org.apache.spark.SparkContext
import org.apache.spark.rpc.{RpcCallContext, RpcEndpointRef, RpcEnv, RpcTimeout}
import org.apache.spark.scheduler.{ExecutorProcessLost, TaskSchedulerImpl}
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages.{
  IsExecutorAlive,
  RegisterExecutor,
  ReviveOffers,
  TaskThreadDump
}
import org.apache.spark.scheduler.cluster.CoarseGrainedSchedulerBackend

/** Spark's usual backend, which also keeps each executor's endpoint so that it can be pinged. */
private class PinnedBackend(scheduler: TaskSchedulerImpl, env: RpcEnv)
    extends CoarseGrainedSchedulerBackend(scheduler, env) {

  // Lazy, because the superclass starts the driver's endpoint before this class is initialised.
  private lazy val endpoints = TrieMap.empty[String, TaskStream]

  /** Only for the endpoint's thread. */
  private lazy val resultReaders = mutable.Map.empty[String, ResultStream.Reader]

  private lazy val isReviveQueued = new AtomicBoolean

  LeaseGrants.serve(env)
  CodebookService.serve(env)

  /** Each revival offers every executor to every job, so those that would pile up are merged. */
  override def reviveOffers(): Unit = if (!isReviveQueued.getAndSet(true)) super.reviveOffers()

  // Executors authenticate under this name before they have met the driver.
  override def applicationId(): String = PinnedCluster.Master

  override protected def createDriverEndpoint(): DriverEndpoint = new DriverEndpoint {
    override def receive: PartialFunction[Any, Unit] = {
      val usual = super.receive
      val own: PartialFunction[Any, Unit] = {
        case ReviveOffers =>
          isReviveQueued.set(false)
          usual(ReviveOffers)
        // An executor without a reader has been removed, and its tasks have failed.
        case update: PackedUpdate =>
          for (reader <- resultReaders.get(update.executorId))
            reader
              .unpack(update)
              .fold(drop(update.executorId, "one of its messages was lost"))(usual)
      }
      own.orElse(usual)
    }

    override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = {
      val exits: PartialFunction[Any, Unit] = {
        // Its daemon was let in, but may have been cut off since, or its Java patched under it.
        case executor: RegisterExecutor if javaOf(executor) != JavaEdition.OWN =>
          val name = s"the executor on ${executor.hostname}"
          val refusal = JavaEdition.refusal(name, javaOf(executor), "the driver", JavaEdition.OWN)
          logWarning(refusal.getMessage)
          context.sendFailure(refusal)
        case ExecutorCall.ToEach(work) =>
          implicit val atOnce: ExecutionContext = ExecutionContext.parasitic
          Future.traverse(calls)(_.run(work)).onComplete(_.fold(context.sendFailure, context.reply))
        case idle: IdleTask =>
          scheduler.asInstanceOf[PinnedScheduler].recordIdle(idle)
          context.reply(true)
        case exiting: ExitingTasks =>
          scheduler.asInstanceOf[PinnedScheduler].recordExit(exiting)
          context.reply(true)
        case Retiring(executorId) =>
          scheduler.synchronized(scheduler.asInstanceOf[PinnedScheduler].closed += executorId)
          context.reply(true)
        case HoldsState(executorId) =>
          scheduler.asInstanceOf[PinnedScheduler].withState.add(executorId)
          context.reply(true)
        case FullHeap(executorId) =>
          scheduler.asInstanceOf[PinnedScheduler].recordFullHeap(executorId)
          context.reply(true)
      }
      val usual = super.receiveAndReply(context)
      val registrations: PartialFunction[Any, Unit] = { case executor: RegisterExecutor =>
        usual(executor.copy(executorRef = streamTo(executor)))
      }
      exits.orElse(registrations).orElse(usual)
    }
  }

  private def streamTo(executor: RegisterExecutor): TaskStream = {
    val registered = getExecutorIds().toSet
    for ((id, stream) <- endpoints if !registered(id)) {
      endpoints -= id
      stream.close()
      resultReaders.remove(id).foreach(_.close())
    }
    resultReaders.getOrElseUpdate(executor.executorId, new ResultStream.Reader)
    val stream = new TaskStream(executor.executorRef, scheduler.sc.conf)
    endpoints.putIfAbsent(executor.executorId, stream)
    stream
  }

  private def javaOf(executor: RegisterExecutor) =
    executor.attributes.getOrElse(PinnedBackend.JavaAttribute, JavaEdition.OWN)

  /** Without the executors of programs that are being stopped, which may no longer answer. */
  private def stayingIds =
    getExecutorIds().filter(id => PinnedCluster.isResident(id) || isExecutorActive(id))

  def executors: Seq[NodeExecutor] = for {
    id <- stayingIds
    node <- PinnedCluster.nodeOf(id)
    endpoint <- endpoints.get(id)
  } yield new NodeExecutor(id, node, endpoint, this)

  def calls: Seq[ExecutorCall] =
    stayingIds.flatMap(id => endpoints.get(id).map(new ExecutorCall(id, _)))

  def echo(): Future[Any] =
    driverEndpoint.ask[Any](IsExecutorAlive(""), new RpcTimeout(10.minutes, "the scheduler's echo"))

  /** So that Spark logs no error for its end. */
  def expectEnd(id: String): Unit =
    synchronized(if (getExecutorIds().contains(id)) executorsPendingToRemove(id) = true)

  def drop(id: String, reason: String): Unit =
    removeExecutor(id, ExecutorProcessLost(reason, causedByApp = false))
}

private object PinnedBackend {
  val JavaAttribute = "JAVA_EDITION"
}

/** One of a node's own executors, as the driver knows it. No method blocks. */
final class NodeExecutor private[carpool] (
    val id: String,
    val node: Int,
    endpoint: RpcEndpointRef,
    backend: PinnedBackend
) {
  def isResident: Boolean = PinnedCluster.isResident(id)

  /**
   * Asks about a task that does not exist. The question shares one TCP connection with the tasks and
   * their results, so any answer, even a failure, shows that none of those is stuck on the way.
   */
  def ping(): Future[Any] =
    endpoint.ask[Any](TaskThreadDump(-1), new RpcTimeout(10.minutes, "an executor's ping"))

  /** Fails its tasks and gives it no more. */
  def drop(reason: String): Unit = backend.drop(id, reason)
}

object NodeExecutor {

  /** May wait for the scheduler's lock. A crew's executor is not among them. */
  def all(sc: SparkContext): Seq[NodeExecutor] =
    sc.schedulerBackend.asInstanceOf[PinnedBackend].executors
}
