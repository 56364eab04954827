package org.apache.spark.carpool

import java.io.{ByteArrayInputStream, InputStream, ObjectInputStream, ObjectStreamClass}
import java.nio.file.Files

import scala.collection.mutable

import carpool.spark.shipped.Workspace
import carpool.spark.task.BlockSource
import org.apache.spark.TaskContext
import org.apache.spark.api.python.{PythonBroadcast, SimplePythonFunction}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.shuffle.BaseShuffleHandle
import org.apache.spark.sql.execution.metric.SQLMetric
import org.apache.spark.util.{AccumulatorV2, Utils}

/** Opens what a [[Packer]] packed, in a task, and ties it to this node. For one input. */
final class Unpacker(
    workspace: Workspace,
    values: Seq[Broadcast[PackedValue]],
    sources: Map[String, BlockSource]
) {
  private val accumulators = mutable.Buffer.empty[AccumulatorV2[_, _]]
  private var metPython = false

  def usesPython: Boolean = metPython

  def apply[T](packed: Array[Byte]): T = {
    // Accumulators enrol with the thread's task, and the driver would take their ids for its own.
    val task = TaskContext.get()
    TaskContext.unset()
    try new Objects(new ByteArrayInputStream(packed)).readObject().asInstanceOf[T]
    finally TaskContext.setTaskContext(task)
  }

  /** What was added to the accumulators that it unpacked, for [[Internals.accumulate]]. */
  def updates: Option[Array[Byte]] =
    Some(accumulators.filterNot(_.isZero).toVector).filter(_.nonEmpty).map(Utils.serialize(_))

  private final class Objects(in: InputStream) extends ObjectInputStream(in) {
    enableResolveObject(true)

    override def resolveClass(description: ObjectStreamClass): Class[_] =
      try Class.forName(description.getName, false, workspace.classLoader)
      catch { case _: ClassNotFoundException => super.resolveClass(description) }

    override def resolveObject(part: AnyRef): AnyRef = part match {
      case source: NamedSource => sources.getOrElse(source.key, source)
      case handle: BaseShuffleHandle[_, _, _] => new RecordShuffle.Handle(handle, sources)
      case broadcast: AttachedBroadcast =>
        broadcast.fetch = () => values(broadcast.index).value.open(workspace)
        broadcast
      case function: SimplePythonFunction =>
        metPython = true
        // Spark keeps a daemon for each environment, so no worker serves two applications.
        val environment = new java.util.HashMap(function.envVars)
        environment.put("PYTHONPATH", workspace.pythonPath)
        // A script's functions bring one, but a notebook's don't, and each node would draw its own.
        environment.putIfAbsent("PYTHONHASHSEED", "0")
        function.copy(envVars = environment, pythonExec = workspace.python)
      case metric: SQLMetric => metric
      case accumulator: AccumulatorV2[_, _] =>
        accumulators += accumulator
        accumulator
      case _ => part
    }
  }
}

/** Stands for blocks whose whereabouts only the host knows. */
class NamedSource(val key: String) extends BlockSource {
  override def open(): InputStream =
    throw new IllegalStateException("an RDD read a partition that it does not depend on")
}

/** The value of one of an application's broadcasts. Each executor opens it once. */
final class PackedValue(bytes: Array[Byte]) extends Serializable {

  /** With the workspace, whose folder may hold the value. */
  @transient private var opened: (Workspace, Any) = _

  private[carpool] def open(workspace: Workspace): Any = synchronized {
    if (opened == null || opened._1 != workspace) {
      opened = workspace -> (Utils.deserialize[Any](bytes, workspace.classLoader) match {
        case PackedValue.Pickle(pickle) =>
          val file = Files.write(Files.createTempFile(workspace.folder, ".broadcast", ""), pickle)
          new PythonBroadcast(file.toString)
        case other => other
      })
    }
    opened._2
  }
}

private object PackedValue {
  final case class Pickle(bytes: Array[Byte])
}

private final class AttachedBroadcast(id: Long, val index: Int) extends Broadcast[Any](id) {
  @transient var fetch: () => Any = _
  @transient private lazy val fetched = fetch()

  override protected def getValue(): Any = fetched
  override protected def doUnpersist(blocking: Boolean): Unit = ()
  override protected def doDestroy(blocking: Boolean): Unit = ()
}
