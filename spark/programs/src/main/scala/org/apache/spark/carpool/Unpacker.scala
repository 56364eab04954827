package org.apache.spark.carpool

import java.io._
import java.nio.file.Files
import java.nio.file.StandardCopyOption.REPLACE_EXISTING

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.spark.program.protocol.{Request, Workspace}
import carpool.spark.task.{BlockSource, RowSource, RowsBroadcast}
import org.apache.spark.TaskContext
import org.apache.spark.api.python.{PythonBroadcast, SimplePythonFunction}
import org.apache.spark.broadcast.Broadcast
import org.apache.spark.shuffle.BaseShuffleHandle
import org.apache.spark.sql.execution.metric.SQLMetric
import org.apache.spark.util.{AccumulatorV2, Utils}

/** Opens what a [[Packer]] packed, in a task, and ties it to this node. For one input. */
final class Unpacker(
    workspace: Workspace,
    values: Map[String, Broadcast[PackedValue]],
    sources: Map[String, RowSource]
) {
  private val accumulators = mutable.Buffer.empty[AccumulatorV2[_, _]]
  private val metrics = mutable.Buffer.empty[SQLMetric]
  private var metPython = false

  def usesPython: Boolean = metPython

  def apply[T](packed: Array[Byte]): T = {
    // Accumulators enrol with the thread's task, and the driver would take their ids for its own.
    val task = TaskContext.get()
    TaskContext.unset()
    try
      workspace.classLoader.environment.within {
        new Objects(new ByteArrayInputStream(packed)).readObject().asInstanceOf[T]
      }
    finally TaskContext.setTaskContext(task)
  }

  /**
   * What was added to the accumulators that it unpacked, for [[Internals.accumulate]]. Every query has
   * SQL metrics, and Delta Lake counts changed rows in them. They go as an array of ids and values.
   */
  def updates: Option[Array[Byte]] = {
    val counted =
      metrics.filterNot(_.isZero).flatMap(metric => Seq(metric.id, metric.value)).toArray
    val all =
      accumulators.filterNot(_.isZero).toArray[AnyRef] ++ Option.when(counted.nonEmpty)(counted)
    Option.when(all.nonEmpty)(Utils.serialize(all))
  }

  private final class Objects(in: InputStream) extends ObjectInputStream(in) {
    enableResolveObject(true)

    override def resolveClass(description: ObjectStreamClass): Class[_] =
      try Class.forName(description.getName, false, workspace.classLoader)
      catch { case _: ClassNotFoundException => super.resolveClass(description) }

    override def resolveObject(part: AnyRef): AnyRef = part match {
      case source: NamedSource => sources.getOrElse(source.key, source)
      case _: InputsSources => new InputsSources(sources)
      case handle: BaseShuffleHandle[_, _, _] => new RecordShuffle.Handle(handle, sources)
      case broadcast: AttachedBroadcast =>
        broadcast.source = Some(AttachedBroadcast.among(values, workspace))
        broadcast
      case function: SimplePythonFunction =>
        metPython = true
        // Spark keeps a daemon for each environment, so no worker serves two applications.
        val environment = new java.util.HashMap(function.envVars)
        val folders = workspace.pythonPath +: Option(environment.get("PYTHONPATH")).toSeq
        environment.put("PYTHONPATH", folders.mkString(":"))
        // A script's functions bring one, but a notebook's don't, and each node would draw its own.
        environment.putIfAbsent("PYTHONHASHSEED", "0")
        environment.putIfAbsent("LC_ALL", "C.UTF-8")
        PythonZone.known(environment.get("TZ"))
        function.copy(envVars = environment, pythonExec = workspace.python)
      case metric: SQLMetric =>
        metrics += metric
        metric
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

/** Stands for all the blocks of the input that it is unpacked for. */
private final class InputsSources(val byKey: Map[String, RowSource]) extends Serializable

/** The value of one of an application's broadcasts. Each executor opens it once. */
final class PackedValue(stretches: Seq[BlockSource]) extends Serializable {

  /** With the workspace, whose folder may hold the value. */
  @transient private var opened: (Workspace, Any) = _

  private[carpool] def open(workspace: Workspace): Any = synchronized {
    if (opened == null || opened._1 != workspace) {
      val all = new SequenceInputStream(stretches.iterator.map(_.open()).asJavaEnumeration)
      opened = workspace -> Using.resource(all)(unpack(_, workspace))
    }
    opened._2
  }

  private def unpack(in: InputStream, workspace: Workspace): Any =
    if (in.read() == PackedValue.Pickle) {
      val file = Files.createTempFile(workspace.folder, ".broadcast", "")
      Files.copy(in, file, REPLACE_EXISTING)
      new PythonBroadcast(file.toString)
    } else {
      RowsBroadcast.requireSmall((stretches.size - 1L) * Request.StretchBytes)
      workspace.classLoader.environment.within(new ValueCodec().read[Any](in.readAllBytes()))
    }
}

object PackedValue {

  /** The first byte says which follows: Python's bytes, or an object of the JVM's. */
  private[carpool] val Pickle: Byte = 0
  private[carpool] val Serialised: Byte = 1

  private[carpool] def cut(kind: Byte, value: InputStream): Seq[Array[Byte]] =
    Using.resource(new SequenceInputStream(new ByteArrayInputStream(Array(kind)), value)) { in =>
      Iterator.continually(in.readNBytes(Request.StretchBytes)).takeWhile(_.nonEmpty).toVector
    }

  def enclosing(bytes: Array[Byte]): PackedValue =
    new PackedValue(Seq(() => new ByteArrayInputStream(bytes)))
}
