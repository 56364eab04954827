package org.apache.spark.scheduler.carpool

import java.util.Properties
import java.util.concurrent.{CompletableFuture, ConcurrentHashMap}

import scala.concurrent.Promise

import org.apache.spark.errors.SparkCoreErrors
import org.apache.spark.executor.TaskMetrics
import org.apache.spark.scheduler._
import org.apache.spark.util.Utils
import org.apache.spark.SparkContext

/** An action of a program, which the pool runs. To the program it is a Spark job. */
final class RunningAction private (sc: SparkContext, val jobId: Int, properties: Properties) {
  private val startMillis = System.currentTimeMillis
  private var isAnnounced = false

  /** Tells the program's listeners of the job, unless they know of it already. */
  def announce(stages: Seq[ShownStage]): Unit = if (!isAnnounced) {
    isAnnounced = true
    val infos = stages.map(_.info(TaskMetrics.empty))
    sc.listenerBus.post(SparkListenerJobStart(jobId, startMillis, infos, properties))
  }

  /** @param isOutput whether the stage's rows count as written */
  def stageEnded(stage: ShownStage, inputs: Seq[(Int, Array[Byte])], isOutput: Boolean): Unit =
    stage.post(
      inputs.map { case (index, bytes) => index -> InputMetrics.decode(bytes) },
      isOutput,
      properties
    )

  /** Completes with the reason, if the program cancels the action. */
  val cancellation = new CompletableFuture[String]

  def throwIfCancelled(): Unit = if (cancellation.isDone) {
    throw SparkCoreErrors.sparkJobCancelled(jobId, cancellation.join(), null)
  }

  private[carpool] def group: String = properties.getProperty(SparkContext.SPARK_JOB_GROUP_ID)

  private[carpool] def tags: Seq[String] = properties
    .getProperty(SparkContext.SPARK_JOB_TAGS, "")
    .split(SparkContext.SPARK_JOB_TAGS_SEP)
    .toSeq
}

object RunningAction {

  /** Runs `body` as an action that has the calling thread's job group and tags. */
  def in[T](sc: SparkContext)(body: RunningAction => T): T = {
    sc.assertNotStopped()
    val scheduler = sc.dagScheduler.asInstanceOf[CancellingScheduler]
    val properties = Utils.cloneProperties(sc.getLocalProperties)
    val action = new RunningAction(sc, scheduler.nextJobId.getAndIncrement(), properties)
    var result: JobResult = JobSucceeded
    scheduler.add(action)
    try body(action)
    catch {
      case failure: Exception =>
        result = JobFailed(failure)
        throw failure
    } finally {
      scheduler.remove(action)
      action.announce(Nil)
      sc.listenerBus.post(SparkListenerJobEnd(action.jobId, System.currentTimeMillis, result))
    }
  }
}

/** Spark's scheduler, whose ways to cancel jobs also reach each [[RunningAction]]. */
class CancellingScheduler(context: SparkContext) extends DAGScheduler(context) {
  private val actions = ConcurrentHashMap.newKeySet[RunningAction]
  private val closedGroups = ConcurrentHashMap.newKeySet[String]

  private[carpool] def add(action: RunningAction): Unit = {
    actions.add(action)
    for (group <- Option(action.group) if closedGroups.contains(group)) {
      action.cancellation.complete(s"part of cancelled job group $group")
    }
  }

  private[carpool] def remove(action: RunningAction): Unit = actions.remove(action)

  private def cancel(reason: String)(isMeant: RunningAction => Boolean): Unit =
    actions.forEach(action => if (isMeant(action)) action.cancellation.complete(reason))

  override def cancelJob(jobId: Int, reason: Option[String]): Unit = {
    cancel(reason.getOrElse(""))(_.jobId == jobId)
    super.cancelJob(jobId, reason)
  }

  override def cancelJobGroup(group: String, futureToo: Boolean, reason: Option[String]): Unit = {
    if (futureToo) closedGroups.add(group)
    cancel(reason.getOrElse(s"part of cancelled job group $group"))(_.group == group)
    super.cancelJobGroup(group, futureToo, reason)
  }

  override def cancelJobsWithTag(
      tag: String,
      reason: Option[String],
      cancelledJobs: Option[Promise[Seq[ActiveJob]]]
  ): Unit = {
    super.cancelJobsWithTag(tag, reason, cancelledJobs)
    cancel(reason.getOrElse(s"part of cancelled job tags $tag"))(_.tags.contains(tag))
  }

  override def cancelAllJobs(): Unit = {
    cancel("as part of cancellation of all jobs")(_ => true)
    super.cancelAllJobs()
  }

  override def stop(exitCode: Int): Unit = {
    cancel("because SparkContext was shut down")(_ => true)
    super.stop(exitCode)
  }
}
