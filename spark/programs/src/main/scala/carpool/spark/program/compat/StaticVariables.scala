package carpool.spark.program.compat

import java.lang.reflect.{Field, Modifier}
import java.util.concurrent.ConcurrentHashMap

import scala.collection.immutable
import scala.jdk.CollectionConverters._
import scala.util.Try

import carpool.spark.common.KnownLibraries
import org.apache.xbean.asm9.{ClassReader, Handle, Opcodes}
import org.apache.xbean.asm9.tree.{ClassNode, InvokeDynamicInsnNode, MethodInsnNode}

/**
 * Tells whether the classes of one loader may hold state that another JVM would lack. They hold none
 * if every static field of those that are initialised is final, and has a value that cannot change.
 * See journal/bugs/lost-driver-resets-static-fields.md. Thread-safe.
 */
private final class StaticVariables {
  private val unread = ConcurrentHashMap.newKeySet[Class[_]]
  @volatile private var hasFound = false

  /** A library is known by its jar, since a job's classes may be in one of Spark's packages. */
  def watch(loaded: Class[_], classFile: Array[Byte]): Unit = if (!hasFound) {
    val source = Option(loaded.getProtectionDomain.getCodeSource).fold("")(_.getLocation.getPath)
    if (!KnownLibraries.haveJar(source.substring(source.lastIndexOf('/') + 1))) {
      unread.add(loaded)
      if (StaticVariables.setsFieldsOfTheJvm(classFile)) hasFound = true
    }
  }

  def exist: Boolean = {
    unread.forEach { owner =>
      if (!hasFound && Constants.isInitialised(owner)) {
        if (StaticVariables.existIn(owner)) hasFound = true
        unread.remove(owner)
      }
    }
    hasFound
  }
}

private object StaticVariables {
  private val MaxDepth = 4

  /** Their own static fields cannot be listed, so the calls that set them are looked for. */
  private val SharedClass = "(java|javax|org/apache/(spark|hadoop))/.*".r
  private val Setter =
    "(set|add|insert|remove|clear|install|login|(de|un)?register)([A-Z].*)?|getProperties".r

  /** Their methods of such names change only their arguments. */
  private val Stateless =
    "java/(nio/file/Files|util/(Arrays|Collections)|lang/((Strict)?Math|reflect/Array))".r

  /** Whether a task could call a static setter of the JDK, Spark or Hadoop. None runs `main`. */
  def setsFieldsOfTheJvm(classFile: Array[Byte]): Boolean = Try {
    def isSetter(owner: String, name: String) =
      SharedClass.matches(owner) && Setter.matches(name) && !Stateless.matches(owner) ||
        owner == "scala/sys/package$" && name == "props"
    val code = new ClassNode
    new ClassReader(classFile).accept(code, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES)
    code.methods.asScala.exists { method =>
      method.instructions.asScala.exists {
        case call: MethodInsnNode =>
          val isStatic = call.getOpcode == Opcodes.INVOKESTATIC || call.owner.endsWith("$")
          isStatic && method.name != "main" && isSetter(call.owner, call.name)
        case lambda: InvokeDynamicInsnNode =>
          lambda.bsmArgs.exists {
            case it: Handle =>
              it.getTag == Opcodes.H_INVOKESTATIC && isSetter(it.getOwner, it.getName)
            case _ => false
          }
        case _ => false
      }
    }
  }.getOrElse(true)

  /** Their state, if they have any, decides no row. */
  private val FixedTypes = Seq(
    classOf[java.math.BigDecimal],
    classOf[java.math.BigInteger],
    classOf[java.nio.charset.Charset],
    classOf[java.time.format.DateTimeFormatter],
    classOf[java.time.temporal.TemporalAccessor],
    classOf[java.time.temporal.TemporalAmount],
    classOf[java.time.ZoneId],
    classOf[java.util.Locale],
    classOf[java.util.logging.Logger],
    classOf[java.util.regex.Pattern],
    classOf[org.apache.logging.log4j.Logger],
    classOf[org.apache.spark.sql.types.DataType],
    classOf[org.slf4j.Logger],
    classOf[scala.util.matching.Regex],
    classOf[BigDecimal],
    classOf[BigInt]
  )

  /** For a class that is initialised. A field whose own class is missing may hold anything. */
  def existIn(owner: Class[_]): Boolean =
    try !owner.getDeclaredFields.filter(Constants.isStatic).forall(isConstant(_, null, MaxDepth))
    catch { case _: LinkageError => true }

  /** The compilers' own fields are an enum's members, switch tables, and marks of lazy values. */
  private def isConstant(field: Field, holder: AnyRef, depth: Int): Boolean = {
    val isFinal = Modifier.isFinal(field.getModifiers)
    field.isSynthetic && Constants.isStatic(field) || field.getName.startsWith("bitmap$") ||
    field.getType == classOf[org.slf4j.Logger] ||
    isFinal && field.trySetAccessible() && isFixed(field.get(holder), depth)
  }

  private def isFixed(value: Any, depth: Int): Boolean = {
    def allAre(parts: Iterator[Any]) = depth > 0 && parts.forall(isFixed(_, depth - 1))
    value match {
      case null => true
      case own: AnyRef if ObjectLayout.isPrograms(own.getClass) =>
        val levels = ObjectLayout.programsLevels(own.getClass)
        val fields = levels.flatMap(_.getDeclaredFields).filterNot(Constants.isStatic)
        StatelessRoots(levels.last.getSuperclass) && depth > 0 &&
        fields.forall(isConstant(_, own, depth - 1))
      case _ if Constants.isPlain(value) || FixedTypes.exists(_.isInstance(value)) => true
      case all: java.util.Collection[_] => isOfAFactory(all) && allAre(all.iterator.asScala)
      case all: java.util.Map[_, _] => isOfAFactory(all) && allAre(all.asScala.iterator)
      case all @ (_: List[_] | _: Vector[_] | _: immutable.Set[_] | _: immutable.Map[_, _]) =>
        allAre(all.asInstanceOf[Iterable[Any]].iterator)
      case option: Option[_] => allAre(option.iterator)
      case (first, second) => isFixed(first, depth) && isFixed(second, depth)
      case _ => false
    }
  }

  private val StatelessRoots = Set[Class[_]](classOf[AnyRef], classOf[Enum[_]], classOf[Record])

  /** As from `List.of`. An unmodifiable view may be of a collection that changes. */
  private def isOfAFactory(collection: AnyRef) =
    collection.getClass.getName.startsWith("java.util.ImmutableCollections$")
}
