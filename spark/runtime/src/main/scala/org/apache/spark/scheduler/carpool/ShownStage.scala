package org.apache.spark.scheduler.carpool

import java.util.Properties
import java.util.concurrent.TimeoutException
import java.util.concurrent.atomic.AtomicInteger

import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.{SparkContext, Success, TaskState}
import org.apache.spark.executor.{ExecutorMetrics, TaskMetrics}
import org.apache.spark.resource.ResourceProfile
import org.apache.spark.scheduler._

/**
 * One of the pool's stages, as a program's listeners and status tracker see it. It has one task for
 * each input, however many nodes mapped that, and they are all told of when the action ends.
 */
final class ShownStage(sc: SparkContext, name: String, tasks: Int, parents: Seq[ShownStage]) {
  private val id: Int =
    FieldUtils
      .readField(sc.dagScheduler, ShownStage.NextId, true)
      .asInstanceOf[AtomicInteger]
      .getAndIncrement()
  private val parentIds = parents.map(_.id)
  private val shippedMillis = System.currentTimeMillis
  @volatile private var isPosted = false

  def hasEnded: Boolean = isPosted

  private[carpool] def info(metrics: TaskMetrics): StageInfo = new StageInfo(
    id,
    0,
    name,
    tasks,
    Nil,
    parentIds,
    "",
    metrics,
    resourceProfileId = ResourceProfile.DEFAULT_RESOURCE_PROFILE_ID
  )

  /** @param isOutput whether its rows count as written */
  private[carpool] def post(
      inputs: Seq[(Int, InputMetrics)],
      isOutput: Boolean,
      properties: Properties
  ): Unit = {
    isPosted = true
    val total = TaskMetrics.empty
    def begun() = {
      val stage = info(total)
      stage.submissionTime = Some(shippedMillis)
      stage
    }
    sc.listenerBus.post(SparkListenerStageSubmitted(begun(), properties))
    for (((index, measured), count) <- inputs.zipWithIndex) {
      val metrics = TaskMetrics.empty
      Seq(metrics, total).foreach(measured.addTo(_, isOutput))
      postTask(index, metrics)
      if ((count + 1) % ShownStage.TasksInABurst == 0) awaitListeners()
    }
    val ended = begun()
    ended.completionTime = Some(System.currentTimeMillis)
    sc.listenerBus.post(SparkListenerStageCompleted(ended))
  }

  private def postTask(index: Int, metrics: TaskMetrics): Unit = {
    val taskId = sc.taskScheduler.asInstanceOf[TaskSchedulerImpl].newTaskId()
    val endMillis = System.currentTimeMillis
    val startMillis = endMillis - metrics.executorRunTime
    def begun() = new TaskInfo(
      taskId,
      index,
      0,
      index,
      startMillis,
      SparkContext.DRIVER_IDENTIFIER,
      "pool",
      TaskLocality.ANY,
      false
    )
    sc.listenerBus.post(SparkListenerTaskStart(id, 0, begun()))
    val ended = begun()
    ended.markFinished(TaskState.FINISHED, endMillis)
    sc.listenerBus.post(
      SparkListenerTaskEnd(id, 0, "ResultTask", Success, ended, new ExecutorMetrics, metrics)
    )
  }

  /** Spark drops the events for which a listener's queue has no room. */
  private def awaitListeners(): Unit =
    try sc.listenerBus.waitUntilEmpty()
    catch { case _: TimeoutException => () }
}

private object ShownStage {
  private val TasksInABurst = 1000

  private val NextId =
    classOf[DAGScheduler].getDeclaredFields.map(_.getName).find(_.endsWith("nextStageId")).get
}
