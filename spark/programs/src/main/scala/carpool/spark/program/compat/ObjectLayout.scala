package carpool.spark.program.compat

import java.io.{Externalizable, ObjectInputStream, ObjectOutput, ObjectOutputStream}
import java.lang.reflect.{Array => Arrays, Field, Modifier}
import java.nio.Buffer

import scala.util.Try

import carpool.metadata.common.UserError
import org.objenesis.ObjenesisStd

/** The fields of one class, and whether Java's serialisation keeps them all. Thread-safe. */
private final class ObjectLayout(kind: Class[_]) {
  import ObjectLayout._

  private val levels =
    Iterator.iterate[Class[_]](kind)(_.getSuperclass).takeWhile(_ != null).toVector

  private lazy val fields: Seq[Field] =
    if (kind.isRecord) kind.getRecordComponents.toSeq.map(c => kind.getDeclaredField(c.getName))
    else levels.flatMap(fieldsOf).filterNot(isComputedAgain)

  /** The classes of Java, Scala and Spark look after their own transient fields. */
  private val ownLevels = programsLevels(kind)

  private val mayBeHashTable = Collections.exists(_.isAssignableFrom(kind)) &&
    ownLevels
      .flatMap(fieldsOf)
      .exists(field => classOf[Array[AnyRef]].isAssignableFrom(field.getType))

  /**
   * A hash table that writes itself is trusted to keep its members. A copy of its fields would have
   * them in the slots of their old hash codes, which may have come from addresses.
   */
  private val doubtedLevels =
    if (mayBeHashTable) ownLevels.takeWhile(!writesItself(_)) else ownLevels

  private val transients =
    doubtedLevels.flatMap(fieldsOf).filter(isTransient).filterNot(isComputedAgain).map { field =>
      field.setAccessible(true)
      field -> Arrays.get(Arrays.newInstance(field.getType, 1), 0)
    }

  private val isAlwaysCopied = !isSerializable(kind) || ownLevels.nonEmpty && (
    doubtedLevels.exists(writesItself) || doubtedLevels == ownLevels && (
      classOf[Externalizable].isAssignableFrom(kind) ||
        levels.exists(level => !isSerializable(level) && fieldsOf(level).nonEmpty && !isJdk(level))
    )
  )

  /** The class has its own code to make again what Java's serialisation leaves out. */
  private val restoresItself = isSerializable(kind) && ownLevels.exists { level =>
    declares(level, "readObject", classOf[ObjectInputStream]) ||
    declares(level, "readResolve") || writesItself(level)
  }

  private lazy val madeOnFirstUse: Set[Field] =
    ownLevels.flatMap(fieldsOf).filter(isTransient).filter(FirstUse.makes).toSet

  private val isEnum = classOf[Enum[_]].isAssignableFrom(kind)

  /** The fields in which the class keeps instances of itself, as a Scala `object` does. */
  private lazy val constants: Seq[Field] =
    if (isEnum || kind.isArray) Nil
    else if (ownLevels.isEmpty && isSerializable(kind))
      kind.getFields.toSeq.filter { it =>
        isJdk(kind) && it.getType == kind && Modifier.isStatic(it.getModifiers) &&
        Modifier.isFinal(it.getModifiers) && it.trySetAccessible()
      }
    else
      (if (ownLevels.isEmpty) Seq(kind) else ownLevels).flatMap(_.getDeclaredFields).filter { it =>
        Modifier.isStatic(it.getModifiers) && Modifier.isFinal(it.getModifiers) &&
        it.getType.isAssignableFrom(kind) && (isImmutable || it.getName == "MODULE$") &&
        it.trySetAccessible()
      }

  /** Another process has the same constant, but not the changes that a task has made to it. */
  lazy val isImmutable: Boolean =
    levels.flatMap(fieldsOf).forall(it => Modifier.isFinal(it.getModifiers))

  /** The program may compare such an object with `==`, so a copy would not do. */
  def constantHolding(value: AnyRef): Option[Field] = constants.find(_.get(null) eq value)

  /** Whether `equals` looks at more than the object's identity. */
  lazy val isComparedByValue: Boolean =
    kind.isArray || kind.getMethod("equals", classOf[Object]).getDeclaringClass != classOf[Object]

  /** The values of the fields that the program's classes declare, apart from Scala's lazy values. */
  def stateOf(value: AnyRef): Seq[Any] = stateFields.map(_.get(value))

  private lazy val stateFields =
    ownLevels.flatMap(fieldsOf).filter(field => !isLazy(field) && field.trySetAccessible())

  /** @param canCopy whether an object can be copied with all that it leads to */
  def needsCopying(value: AnyRef, canCopy: AnyRef => Boolean): Boolean = !isEnum && (
    isAlwaysCopied || transients.exists { case (field, zero) =>
      !java.util.Objects.equals(zero, field.get(value))
    }
  ) && (!restoresItself || canCopy(value))

  /** Throws if the object means nothing outside this process. */
  def valuesOf(value: AnyRef, canCopy: AnyRef => Boolean): Seq[AnyRef] = value match {
    case buffer: Buffer if buffer.isDirect => throw refusal
    case _ =>
      opened.map { field =>
        val part = field.get(value)
        if (madeOnFirstUse(field) && !canCopy(part)) null else part
      }
  }

  /** Makes an object of the values that [[valuesOf]] gave. `announce` gets it before its fields do. */
  def make(next: () => AnyRef, announce: AnyRef => Unit): AnyRef =
    if (kind.isRecord) {
      val constructor = kind.getDeclaredConstructor(fields.map(_.getType): _*)
      constructor.setAccessible(true)
      constructor.newInstance(fields.map(_ => next()): _*).asInstanceOf[AnyRef]
    } else {
      val made = instantiator.newInstance().asInstanceOf[AnyRef]
      announce(made)
      opened.foreach(_.set(made, next()))
      resolver.fold(made)(_.invoke(made))
    }

  private lazy val instantiator = new ObjenesisStd(false).getInstantiatorOf(kind)

  /** It may give the one instance that the program compares with. */
  private lazy val resolver = Try(kind.getDeclaredMethod("readResolve")).toOption
    .filter(method => isSerializable(kind) && method.trySetAccessible())

  private lazy val opened: Seq[Field] = {
    val isOfTheProcess = kind.isHidden || levels.exists { level =>
      isJdk(level) && fieldsOf(level).nonEmpty && !PlainJdkClass.matches(level.getName)
    }
    if (isOfTheProcess || !fields.forall(_.trySetAccessible())) throw refusal
    fields
  }

  private def refusal = new UserError(
    s"the RDD cannot be cached, since its objects hold a ${kind.getName}, which cannot be copied " +
      "to a disk. Keep that in a static field, or persist the RDD at a level that serialises " +
      "and so leaves out transient fields, such as MEMORY_ONLY_SER"
  )
}

private object ObjectLayout {
  def of(kind: Class[_]): ObjectLayout = layouts.get(kind)

  def isPrograms(kind: Class[_]): Boolean = !SystemLoaders(kind.getClassLoader)

  /** The class and its superclasses, as far as they are the program's. */
  def programsLevels(kind: Class[_]): Seq[Class[_]] =
    Iterator.iterate[Class[_]](kind)(_.getSuperclass).takeWhile(_ != null).filter(isPrograms).toSeq

  private val layouts = new ClassValue[ObjectLayout] {
    override def computeValue(kind: Class[_]) = new ObjectLayout(kind)
  }

  private val SystemLoaders: Set[ClassLoader] =
    Iterator.iterate(getClass.getClassLoader)(_.getParent).takeWhile(_ != null).toSet + null

  /** The JDK's other classes may stand for threads, files, or memory outside the heap. */
  private val PlainJdkClass =
    """java\.util\.(?!Timer|Scanner|ServiceLoader)[^.]+|java\.nio\.(Heap)?[A-Za-z]*BufferR?|java\.io\.ByteArray.*""".r

  private val Collections = Seq(classOf[java.util.Collection[_]], classOf[java.util.Map[_, _]])

  private def writesItself(level: Class[_]) =
    declares(level, "writeObject", classOf[ObjectOutputStream]) ||
      classOf[Externalizable].isAssignableFrom(level) &&
      declares(level, "writeExternal", classOf[ObjectOutput])

  private def isJdk(level: Class[_]) = level.getModule.isNamed

  private def isSerializable(level: Class[_]) = classOf[Serializable].isAssignableFrom(level)

  private def isTransient(field: Field) = Modifier.isTransient(field.getModifiers)

  private def fieldsOf(level: Class[_]): Seq[Field] =
    level.getDeclaredFields.toSeq
      .filterNot(f => Modifier.isStatic(f.getModifiers))
      .sortBy(_.getName)

  private def declares(level: Class[_], method: String, parameters: Class[_]*) =
    Try(level.getDeclaredMethod(method, parameters: _*)).isSuccess

  private def isComputedAgain(field: Field) = isTransient(field) && isLazy(field)

  /** Scala's `lazy val`, and the flags that say whether it has been computed. */
  private def isLazy(field: Field) =
    field.getName.startsWith("bitmap$") ||
      declares(field.getDeclaringClass, field.getName.split("\\$\\$").last + "$lzycompute") ||
      declares(field.getDeclaringClass, field.getName + "$lzycompute")
}
