package carpool.spark.program.compat

import java.io._
import java.lang.reflect.Proxy
import java.nio.charset.Charset

import scala.annotation.nowarn
import scala.reflect.ClassTag
import scala.util.{Try, Using}

import carpool.metadata.common.UserError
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
    private val constants = Thread.currentThread.getContextClassLoader match {
      case program: ProgramClassLoader => program.constants
      case _ => new Constants
    }
    private val objects = new Output(out, new Trial(constants), constants)

    override def writeObject[T: ClassTag](record: T): SerializationStream = {
      constants.refresh()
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
      enableResolveObject(true)

      /** Java has one box for each small number, so `==` on them works. */
      override def resolveObject(part: AnyRef): AnyRef = part match {
        case box: Integer => Integer.valueOf(box.intValue)
        case box: java.lang.Long => java.lang.Long.valueOf(box.longValue)
        case box: java.lang.Short => java.lang.Short.valueOf(box.shortValue)
        case box: java.lang.Byte => java.lang.Byte.valueOf(box.byteValue)
        case box: Character => Character.valueOf(box.charValue)
        case _ => part
      }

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

  private final class Output(out: OutputStream, canCopy: AnyRef => Boolean, constants: Constants)
      extends ObjectOutputStream(out) {
    enableReplaceObject(true)

    override def replaceObject(part: AnyRef): AnyRef = part match {
      case null => null
      case charset: Charset => new NamedCharset(charset.name)
      case text: String =>
        // Interning the text itself would make it the one that it is compared with.
        val copy = new String(text)
        if (copy.intern() eq text) new Literal(copy.toCharArray) else text
      case _ =>
        val layout = ObjectLayout.of(part.getClass)
        layout
          .constantHolding(part)
          .map(field => new OwnConstant(field.getDeclaringClass, field.getName))
          .orElse(constants.holding(part).flatMap(referenceTo))
          .getOrElse(if (layout.needsCopying(part, canCopy)) new Copy(part, canCopy) else part)
    }
  }

  /** Each batch of records has its own copy of a constant, with all that this leads to. */
  private val MaxBytesOfConstant = 4096

  /** None for a large value, which is written like any other object. Its copy is equal to it. */
  private def referenceTo(constant: Constant): Option[AnyRef] = {
    val layout = ObjectLayout.of(constant.value.getClass)
    val copy =
      if (layout.isComparedByValue || layout.isImmutable) toBytes(constant, MaxBytesOfConstant)
      else None
    Option.when(copy.nonEmpty || !layout.isComparedByValue) {
      val state = Option.when(!layout.isComparedByValue)(constant.noteState())
      new SharedConstant(constant.owner, constant.path, state, copy)
    }
  }

  private[compat] def fromBytes(bytes: Array[Byte]): AnyRef =
    reader(new ByteArrayInputStream(bytes)).readObject[AnyRef]()

  private[compat] def toBytes(constant: Constant, maxBytes: Int): Option[Array[Byte]] = {
    val bytes = new ByteArrayOutputStream {
      override def write(more: Array[Byte], from: Int, length: Int): Unit =
        if (size + length > maxBytes) throw new IOException("too large")
        else super.write(more, from, length)
    }
    val none = new Constants
    Try(Using.resource(new Output(bytes, new Trial(none), none))(_.writeObject(constant.value)))
      .map(_ => bytes.toByteArray)
      .toOption
  }

  /** Finds whether an object can be copied whole, by writing it to nowhere. */
  private final class Trial(constants: Constants) extends (AnyRef => Boolean) {
    private def fresh = new Output(OutputStream.nullOutputStream, _ => true, constants)

    /** It remembers what it has written, so shared parts are tried once. */
    private var nowhere = fresh

    override def apply(part: AnyRef): Boolean =
      try { nowhere.writeObject(part); true }
      catch { case _: UserError => nowhere = fresh; false }
  }

  private final class NamedCharset(name: String) extends Serializable {
    protected def readResolve(): AnyRef = Charset.forName(name)
  }

  private final class Literal(text: Array[Char]) extends Serializable {
    protected def readResolve(): AnyRef = new String(text).intern()
  }

  /**
   * Stands for a [[Constant]]. The reader's own takes its place only if that has the same state, for
   * the tasks or the surroundings of two processes may have made theirs differ.
   *
   * @param state none if `equals` can tell
   */
  private final class SharedConstant(
      owner: Class[_],
      path: String,
      state: Option[Long],
      copy: Option[Array[Byte]]
  ) extends Serializable {
    protected def readResolve(): AnyRef = {
      lazy val copied = copy.map(fromBytes)
      def isTheSame(own: Constant) =
        state.fold(copied.exists(java.util.Objects.deepEquals(_, own.value)))(own.hasHad)
      def fetched = state.flatMap(RemoteConstants.copyOf(owner.getName, path, _))
      val own = Constants.of(owner).get(path).filter(isTheSame).map(_.value)
      own.orElse(copied).orElse(fetched).getOrElse {
        throw new UserError(
          s"a cached object refers to ${owner.getName}.$path, which has another state on the node " +
            "that reads the cache. Let the objects hold the values that they need of it, or " +
            "persist the RDD at a level that serialises, such as MEMORY_ONLY_SER"
        )
      }
    }
  }

  private final class OwnConstant(owner: Class[_], field: String) extends Serializable {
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
