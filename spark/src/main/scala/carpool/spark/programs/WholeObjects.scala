package carpool.spark.programs

import java.io._
import java.lang.reflect.Proxy
import java.nio.charset.Charset

import scala.annotation.nowarn
import scala.reflect.ClassTag

import carpool.pool.UserError
import org.apache.commons.lang3.ClassUtils
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.spark.serializer.{DeserializationStream, SerializationStream}

/**
 * Streams for objects that Spark would keep in memory, and that must come back with all their fields.
 * They are Java's serialisation, except for the objects of which that would lose something or which
 * it would refuse: those are copied field by field. See [[ObjectLayout]].
 */
object WholeObjects {
  def writer(out: OutputStream): SerializationStream = new SerializationStream {
    private val objects = new Output(out, new Trial)

    override def writeObject[T: ClassTag](record: T): SerializationStream = {
      objects.writeObject(record)
      this
    }
    override def flush(): Unit = objects.flush()
    override def close(): Unit = objects.close()
  }

  /** It finds classes with the thread's class loader. */
  def reader(in: InputStream): DeserializationStream = new DeserializationStream {
    private val loader = Thread.currentThread.getContextClassLoader
    private val objects = new ObjectInputStream(in) {
      override def resolveClass(description: ObjectStreamClass): Class[_] =
        ClassUtils.getClass(loader, description.getName, false)

      @nowarn("cat=deprecation")
      override def resolveProxyClass(interfaces: Array[String]): Class[_] =
        Proxy.getProxyClass(loader, interfaces.map(Class.forName(_, false, loader)): _*)
    }

    override def readObject[T: ClassTag](): T = objects.readObject().asInstanceOf[T]
    override def close(): Unit = objects.close()
  }

  private val Handles = FieldUtils.getField(classOf[ObjectInputStream], "handles", true)
  private val OwnHandle = FieldUtils.getField(classOf[ObjectInputStream], "passHandle", true)
  private val Entries = FieldUtils.getField(Handles.getType, "entries", true)

  private final class Output(out: OutputStream, canCopy: AnyRef => Boolean)
      extends ObjectOutputStream(out) {
    enableReplaceObject(true)

    override def replaceObject(part: AnyRef): AnyRef = part match {
      case null => null
      case charset: Charset => new NamedCharset(charset.name)
      case _ =>
        val layout = ObjectLayout.of(part.getClass)
        layout.constantHolding(part) match {
          case Some(field) => new Constant(field.getDeclaringClass, field.getName)
          case None => if (layout.needsCopying(part, canCopy)) new Copy(part, canCopy) else part
        }
    }
  }

  /** Finds whether an object can be copied whole, by writing it to nowhere. */
  private final class Trial extends (AnyRef => Boolean) {
    private def fresh = new Output(OutputStream.nullOutputStream, _ => true)

    /** It remembers what it has written, so shared parts are tried once. */
    private var nowhere = fresh

    override def apply(part: AnyRef): Boolean =
      try { nowhere.writeObject(part); true }
      catch { case _: UserError => nowhere = fresh; false }
  }

  private final class NamedCharset(name: String) extends Serializable {
    protected def readResolve(): AnyRef = Charset.forName(name)
  }

  private final class Constant(owner: Class[_], field: String) extends Serializable {
    protected def readResolve(): AnyRef = FieldUtils.readDeclaredStaticField(owner, field, true)
  }

  /** Stands for an object in the stream. */
  private final class Copy(
      @transient private var original: AnyRef,
      @transient private val canCopy: AnyRef => Boolean
  ) extends Serializable {
    private def writeObject(out: ObjectOutputStream): Unit = {
      out.writeObject(original.getClass)
      ObjectLayout.of(original.getClass).valuesOf(original, canCopy).foreach(out.writeObject)
    }

    private def readObject(in: ObjectInputStream): Unit = {
      val handle = OwnHandle.getInt(in)
      val layout = ObjectLayout.of(in.readObject().asInstanceOf[Class[_]])
      // Whatever its fields lead to may refer back to it, and must then get it and not this stand-in.
      def announce(empty: AnyRef): Unit =
        Entries.get(Handles.get(in)).asInstanceOf[Array[AnyRef]](handle) = empty
      original = layout.make(() => in.readObject(), announce)
    }

    protected def readResolve(): AnyRef = original
  }
}
