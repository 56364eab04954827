package org.apache.spark.carpool

import java.io.{ByteArrayOutputStream, ObjectOutputStream, OutputStream}
import java.nio.ByteBuffer

import scala.util.{Try, Using}

import carpool.metadata.common.UserError
import com.esotericsoftware.kryo.{Kryo, Serializer => KryoClassSerializer}
import com.esotericsoftware.kryo.io.{Input, Output}
import org.apache.spark.{SparkConf, SparkEnv}
import org.apache.spark.broadcast.{Broadcast, TorrentBroadcast}
import org.apache.spark.serializer.{JavaSerializer, KryoSerializer}
import org.apache.spark.util.Utils

/**
 * Writes and reads the values that Spark gives to the program's `spark.serializer`: results,
 * broadcasts and the records of `parallelize`. A broadcast within such a value travels with it, since
 * its id means something else to the pool. For one thread.
 */
final class ValueCodec {
  private val serializer = SparkEnv.get.serializer
  private val loader = Utils.getContextOrSparkClassLoader

  private lazy val kryo = ValueCodec.newKryo(serializer.asInstanceOf[KryoSerializer])

  def write(value: Any): Array[Byte] = {
    val bytes = new ByteArrayOutputStream
    serializer match {
      case _: JavaSerializer => Using.resource(new ValueCodec.Objects(bytes))(_.writeObject(value))
      case _: KryoSerializer =>
        Using.resource(new Output(bytes))(kryo.writeClassAndObject(_, value))
      case other => Using.resource(other.newInstance().serializeStream(bytes))(_.writeObject(value))
    }
    bytes.toByteArray
  }

  /** For a value that the program's own process has made. */
  def writeLocal(value: Any): Array[Byte] = serializer match {
    case _: JavaSerializer | _: KryoSerializer => write(value)
    case _ if !ValueCodec.holdsBroadcast(value) => write(value)
    case other =>
      throw new UserError(
        s"with ${other.getClass.getName}, a broadcast cannot be inside another or among the " +
          "records of parallelize: put its value there, or use Java's serializer or Kryo"
      )
  }

  def read[T](bytes: Array[Byte]): T = (serializer match {
    case _: KryoSerializer =>
      kryo.setClassLoader(loader)
      kryo.readClassAndObject(new Input(bytes))
    case other => other.newInstance().deserialize[Any](ByteBuffer.wrap(bytes), loader)
  }).asInstanceOf[T]
}

private object ValueCodec {
  private final class Objects(out: OutputStream) extends ObjectOutputStream(out) {
    enableReplaceObject(true)

    override def replaceObject(part: AnyRef): AnyRef = part match {
      case broadcast: TorrentBroadcast[_] => enclose(broadcast)
      case _ => part
    }
  }

  private def newKryo(serializer: KryoSerializer, onBroadcast: () => Unit = () => ()): Kryo = {
    val kryo = serializer.newKryo()
    // Some results hold classes of ours, which the program cannot have registered.
    kryo.setRegistrationRequired(false)
    val enclosing = new KryoClassSerializer[Broadcast[_]] {
      override def write(kryo: Kryo, out: Output, broadcast: Broadcast[_]): Unit = {
        onBroadcast()
        kryo.writeClassAndObject(out, enclose(broadcast))
      }
      override def read(kryo: Kryo, in: Input, kind: Class[Broadcast[_]]): Broadcast[_] =
        kryo.readClassAndObject(in).asInstanceOf[Broadcast[_]]
    }
    kryo.register(classOf[TorrentBroadcast[_]], enclosing)
    kryo
  }

  /** Another serializer cannot be told about broadcasts, so Kryo looks for them as far as it can. */
  private def holdsBroadcast(value: Any): Boolean = {
    var isFound = false
    val kryo = newKryo(new KryoSerializer(new SparkConf(false)), () => isFound = true)
    Try(kryo.writeClassAndObject(new Output(OutputStream.nullOutputStream), value))
    isFound
  }

  private def enclose(broadcast: Broadcast[_]) =
    new EnclosedBroadcast(broadcast.id, Option.when(broadcast.isValid)(broadcast.value))
}

/** @param contents none if the broadcast had been destroyed */
private final class EnclosedBroadcast(id: Long, contents: Option[Any]) extends Broadcast[Any](id) {
  override protected def getValue(): Any =
    contents.getOrElse(throw new IllegalStateException(s"$this was used after it was destroyed"))

  override protected def doUnpersist(blocking: Boolean): Unit = ()
  override protected def doDestroy(blocking: Boolean): Unit = ()
}
