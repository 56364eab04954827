package org.apache.spark.scheduler.carpool

import java.nio.ByteBuffer
import java.util.concurrent.{ConcurrentHashMap, ScheduledExecutorService, TimeUnit}

import _root_.carpool.spark.task.InputWriter
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.{Partition, SparkContext, TaskState}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.resource.ResourceProfile
import org.apache.spark.rpc.{RpcCallContext, RpcEnv, ThreadSafeRpcEndpoint}
import org.apache.spark.scheduler.{DirectTaskResult, ResultTask, TaskDescription}
import org.apache.spark.scheduler.cluster.CoarseGrainedClusterMessages._
import org.apache.spark.serializer.SerializerInstance
import org.apache.spark.util.SerializableBuffer

/**
 * Stands in for a node's executor, in the driver's own process. It registers, takes tasks and reports
 * their results in Spark's own messages, but runs nothing. It sends no heartbeats.
 *
 * @param millis how long the next task takes
 * @param result what the task for this partition of a job with this writer gives
 */
final class SimulatedExecutor(
    sc: SparkContext,
    node: Int,
    cores: Int,
    timer: ScheduledExecutorService,
    millis: () => Long,
    result: (InputWriter[_], Partition) => AnyRef
) {
  private val id = PinnedCluster.executorId(Some(node))
  private val driver = sc.schedulerBackend.asInstanceOf[PinnedBackend].driverEndpoint

  @volatile private var isDead = false

  private val endpoint = new ThreadSafeRpcEndpoint {
    private val arrivals = new TaskStream.Reader

    override val rpcEnv: RpcEnv = sc.env.rpcEnv

    override def receive: PartialFunction[Any, Unit] = {
      case launch: LaunchTask =>
        val task = TaskDescription.decode(arrivals.unpack(launch).data.value)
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
    val writer = SimulatedExecutor.writerOf(task, closures)
    val value =
      sc.env.serializer.newInstance().serialize(result(writer, SimulatedExecutor.partitionOf(task)))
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
  private val writersByStage = new ConcurrentHashMap[Int, InputWriter[_]]

  private def field(of: AnyRef, name: String) = FieldUtils.readField(of, name, true)

  private def writerOf(task: ResultTask[_, _], closures: SerializerInstance): InputWriter[_] =
    writersByStage.computeIfAbsent(
      task.stageId,
      { _ =>
        val code = field(task, "taskBinary").asInstanceOf[Broadcast[Array[Byte]]].value
        val (rdd, _) = closures.deserialize[(AnyRef, AnyRef)](ByteBuffer.wrap(code))
        field(rdd, "writer").asInstanceOf[InputWriter[_]]
      }
    )

  private def partitionOf(task: ResultTask[_, _]) = field(task, "partition").asInstanceOf[Partition]
}
