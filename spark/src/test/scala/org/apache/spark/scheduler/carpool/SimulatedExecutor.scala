package org.apache.spark.scheduler.carpool

import java.util.concurrent.{ScheduledExecutorService, TimeUnit}

import org.apache.spark.{Partition, SparkContext, TaskState}
import org.apache.spark.resource.ResourceProfile
import org.apache.spark.rpc.{RpcCallContext, RpcEndpoint, RpcEnv}
import org.apache.spark.scheduler.{DirectTaskResult, ResultTask, TaskDescription}
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages._
import org.apache.spark.util.SerializableBuffer

/**
 * Stands in for a node's executor, in the driver's own process. It registers, takes tasks and reports
 * their results in Spark's own messages, but runs nothing. It sends no heartbeats.
 *
 * @param millis how long the next task takes
 * @param result what the task for this partition of a job gives
 */
final class SimulatedExecutor(
    sc: SparkContext,
    node: Int,
    cores: Int,
    timer: ScheduledExecutorService,
    millis: () => Long,
    result: Partition => AnyRef
) {
  private val id = PinnedCluster.executorId(Some(node))
  private val driver = sc.schedulerBackend.asInstanceOf[PinnedBackend].driverEndpoint

  @volatile private var isDead = false

  private val endpoint = new RpcEndpoint {
    override val rpcEnv: RpcEnv = sc.env.rpcEnv

    override def receive: PartialFunction[Any, Unit] = {
      case LaunchTask(data) =>
        val task = TaskDescription.decode(data.value)
        timer.schedule((() => finish(task)): Runnable, millis(), TimeUnit.MILLISECONDS)
      case _ =>
    }

    override def receiveAndReply(context: RpcCallContext): PartialFunction[Any, Unit] = { case _ =>
      if (!isDead) context.reply(None)
    }
  }

  def register(): Unit = {
    val self = sc.env.rpcEnv.setupEndpoint(s"executor-$id", endpoint)
    val profile = ResourceProfile.DEFAULT_RESOURCE_PROFILE_ID
    driver.askSync[Boolean](
      RegisterExecutor(id, self, s"h$node", cores, Map(), Map(), Map(), profile)
    )
    driver.send(LaunchedExecutor(id))
  }

  /** As when its machine loses power: it falls silent, and no connection is closed. */
  def kill(): Unit = isDead = true

  private def finish(description: TaskDescription): Unit = if (!isDead) {
    val closures = sc.env.closureSerializer.newInstance()
    val task = closures.deserialize[ResultTask[_, _]](description.serializedTask)
    val value =
      sc.env.serializer.newInstance().serialize(result(SimulatedExecutor.partitionOf(task)))
    val data = closures.serialize(new DirectTaskResult[AnyRef](value, Nil, Array.empty[Long]))
    driver.send(
      StatusUpdate(
        id,
        description.taskId,
        TaskState.FINISHED,
        new SerializableBuffer(data),
        1,
        Map()
      )
    )
  }
}

private object SimulatedExecutor {
  private val partitionField = classOf[ResultTask[_, _]].getDeclaredField("partition")
  partitionField.setAccessible(true)

  private def partitionOf(task: ResultTask[_, _]) = partitionField.get(task).asInstanceOf[Partition]
}
