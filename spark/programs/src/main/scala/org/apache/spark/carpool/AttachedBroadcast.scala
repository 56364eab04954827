package org.apache.spark.carpool

import java.io.{ObjectInputStream, ObjectOutputStream}
import java.util.WeakHashMap

import scala.collection.concurrent.TrieMap
import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.metadata.common.UserError
import carpool.spark.program.protocol.Workspace
import com.esotericsoftware.kryo.io.{Input, Output}
import com.esotericsoftware.kryo.{Kryo, KryoSerializable}
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.TaskContext
import org.apache.spark.broadcast.{Broadcast, TorrentBroadcast}

/**
 * Stands for one of a program's broadcasts in its tasks, and in any record that they put it in.
 *
 * @param key names the value, so it means the same in every stage and in every try
 */
private final class AttachedBroadcast(number: Long, private var key: String)
    extends Broadcast[Any](number)
    with KryoSerializable {
  import AttachedBroadcast._

  /** That of the task which read it. None in the program's own process. */
  @transient var source: Option[Source] = None

  @transient private lazy val fetched: Any = source
    .flatMap(_(key))
    .orElse(sourceOfThisTask.flatMap(_(key)))
    .orElse(original(key).map(_.value))
    .getOrElse(throw new UserError(s"a record holds $this, which the program no longer has"))

  override protected def getValue(): Any = fetched
  override protected def doUnpersist(blocking: Boolean): Unit = ()
  override protected def doDestroy(blocking: Boolean): Unit = ()

  private def writeObject(out: ObjectOutputStream): Unit = {
    noteWritten(key)
    out.defaultWriteObject()
  }

  private def readObject(in: ObjectInputStream): Unit = {
    in.defaultReadObject()
    source = sourceOfThisTask
  }

  override def write(kryo: Kryo, out: Output): Unit = {
    noteWritten(key)
    out.writeLong(id)
    out.writeString(key)
  }

  /** Kryo has run no constructor. */
  override def read(kryo: Kryo, in: Input): Unit = {
    FieldUtils.writeField(this, "id", in.readLong(), true)
    FieldUtils.writeField(this, "_isValid", true, true)
    key = in.readString()
    source = sourceOfThisTask
  }
}

object AttachedBroadcast {

  /** Gives the value that has a key. */
  private[carpool] type Source = String => Option[Any]

  /** By the attempt's id. */
  private val ofTask = TrieMap.empty[Long, Source]

  /** In the program's own process, the keys of the broadcasts that it has sent. */
  private val sent = new WeakHashMap[TorrentBroadcast[_], String]

  private val written = new ThreadLocal[mutable.Set[String]]

  def keyOf(stretches: Seq[Digest]): String = stretches.map(_.hex).mkString

  /** Until the task ends, the records that it reads find their broadcasts among these. */
  def offer(
      values: Map[String, Broadcast[PackedValue]],
      workspace: Workspace,
      task: TaskContext
  ): Unit = {
    val id = task.taskAttemptId()
    val before = ofTask.put(id, among(values, workspace))
    task.addTaskCompletionListener[Unit](_ => ofTask.updateWith(id)(_ => before))
  }

  private[carpool] def among(
      values: Map[String, Broadcast[PackedValue]],
      workspace: Workspace
  ): Source = values.get(_).map(_.value.open(workspace))

  private[carpool] def noteSent(broadcast: TorrentBroadcast[_], key: String): Unit =
    sent.synchronized(sent.put(broadcast, key))

  private[carpool] def original(key: String): Option[TorrentBroadcast[_]] = sent.synchronized {
    sent.asScala.collectFirst { case (broadcast, `key`) if broadcast.isValid => broadcast }
  }

  /** Adds to `keys` those of the stand-ins that `body` serialises, with Java's serializer or Kryo. */
  private[carpool] def watching[T](keys: mutable.Set[String])(body: => T): T = {
    val before = written.get
    written.set(keys)
    try body
    finally written.set(before)
  }

  private def noteWritten(key: String): Unit = Option(written.get).foreach(_ += key)

  private def sourceOfThisTask: Option[Source] =
    Option(TaskContext.get()).flatMap(task => ofTask.get(task.taskAttemptId()))
}
