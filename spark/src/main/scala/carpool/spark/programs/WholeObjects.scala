package carpool.spark.programs

import java.io._

import scala.reflect.ClassTag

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
    private val objects = new ObjectOutputStream(out) {
      enableReplaceObject(true)

      override def replaceObject(part: AnyRef): AnyRef =
        if (part != null && ObjectLayout.of(part.getClass).needsCopying(part)) new Copy(part)
        else part
    }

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
    }

    override def readObject[T: ClassTag](): T = objects.readObject().asInstanceOf[T]
    override def close(): Unit = objects.close()
  }

  private val Handles = FieldUtils.getField(classOf[ObjectInputStream], "handles", true)
  private val OwnHandle = FieldUtils.getField(classOf[ObjectInputStream], "passHandle", true)
  private val Entries = FieldUtils.getField(Handles.getType, "entries", true)

  /** Stands for an object in the stream. */
  private final class Copy(@transient private var original: AnyRef) extends Serializable {
    private def writeObject(out: ObjectOutputStream): Unit = {
      val layout = ObjectLayout.of(original.getClass)
      out.writeObject(original.getClass)
      out.writeBoolean(layout.singleton.exists(_ eq original))
      if (!layout.singleton.exists(_ eq original))
        layout.valuesOf(original).foreach(out.writeObject)
    }

    private def readObject(in: ObjectInputStream): Unit = {
      val handle = OwnHandle.getInt(in)
      val layout = ObjectLayout.of(in.readObject().asInstanceOf[Class[_]])
      // Whatever its fields lead to may refer back to it, and must then get it and not this stand-in.
      def announce(empty: AnyRef): Unit =
        Entries.get(Handles.get(in)).asInstanceOf[Array[AnyRef]](handle) = empty
      original =
        if (in.readBoolean()) layout.singleton.get else layout.make(() => in.readObject(), announce)
    }

    protected def readResolve(): AnyRef = original
  }
}
