package org.apache.spark.carpool

import java.io.ByteArrayInputStream
import java.lang.invoke.MethodHandles
import java.util.concurrent.ConcurrentHashMap
import java.util.function.{Predicate, UnaryOperator}
import java.util.Properties

import carpool.spark.program.compat.{BytecodePatch, Interception}
import javassist.expr.{ExprEditor, FieldAccess}
import javassist.{ClassPool, CtField}

/** One program's values of the static fields that it does not share, by their names. Thread-safe. */
final class OwnStatics {
  private val values = new ConcurrentHashMap[String, Option[AnyRef]]
}

/**
 * Gives each program in a shared executor its own default time zone, default locale and
 * system properties, as it has on a Spark cluster. Each of these is a static field. The
 * methods that use such a field are changed to read and write the current program's value of it.
 */
object OwnStatics {

  /** Makes a program's first value from its class loader and the executor's value. */
  private[carpool] type Copy = (ClassLoader, AnyRef) => AnyRef

  /** Finding the program may itself read a system property or the locale. */
  private val isSearching = new ThreadLocal[Boolean]

  /** For a process that runs tasks. The JVM must have the agent of [[Interception]]. */
  def install(): Unit = {
    separate(BytecodePatch.DefaultTimeZone, Seq("defaultTimeZone"))
    separate(
      BytecodePatch.DefaultLocale,
      Seq("defaultLocale", "defaultDisplayLocale", "defaultFormatLocale")
    )
    separate(
      BytecodePatch.SystemProperties,
      Seq("props"),
      Some((_, shared) => shared.asInstanceOf[Properties].clone())
    )
  }

  /** `apply` stands in for a read of the field. `test` takes a write, unless it is the pool's own. */
  private final class Field(name: String, copy: Option[Copy])
      extends UnaryOperator[AnyRef]
      with Predicate[AnyRef] {
    @volatile private var mayDiffer = copy.nonEmpty

    /** Loading a class or linking a lambda may read a property, so this method does neither. */
    override def apply(shared: AnyRef): AnyRef = (if (mayDiffer) program else None) match {
      case None => shared
      case Some(own) =>
        val values = own.statics.values
        if (!values.containsKey(name))
          values.putIfAbsent(
            name,
            Option(if (copy.isEmpty) shared else copy.get(own.loader, shared))
          )
        values.get(name).orNull
    }

    override def test(value: AnyRef): Boolean = program.exists { own =>
      own.statics.values.put(name, Option(value))
      mayDiffer = true
      true
    }
  }

  private def program: Option[ProgramEnvironment] =
    if (isSearching.get) None
    else {
      isSearching.set(true)
      try ProgramEnvironment.current
      finally isSearching.set(false)
    }

  private[carpool] def separate(
      patch: BytecodePatch,
      names: Seq[String],
      copy: Option[Copy] = None
  ): Unit = {
    val holder = s"java.lang.Carpool${patch.owner.getSimpleName.stripSuffix("$")}"
    val classFile = defineHolder(holder, names.map(name => name -> new Field(name, copy)))
    Interception.change(patch) { method =>
      method.getDeclaringClass.getClassPool.makeClassIfNew(new ByteArrayInputStream(classFile))
      method.instrument(new ExprEditor {
        override def edit(use: FieldAccess): Unit = if (names.contains(use.getFieldName)) {
          def as(kind: String) = s"((java.util.function.$kind) $holder.${use.getFieldName})"
          use.replace(
            if (use.isReader) s"$$_ = ($$r) ${as("Function")}.apply($$proceed());"
            else s"if (!${as("Predicate")}.test($$1)) $$proceed($$$$);"
          )
        }
      })
    }
  }

  /**
   * The JDK's classes cannot name ours, so this adds a class to the JDK whose static fields hold our
   * objects. Returns its class file.
   */
  private def defineHolder(className: String, fields: Seq[(String, Field)]): Array[Byte] = {
    val code = new ClassPool(true).makeClass(className)
    for ((name, _) <- fields) code.addField(CtField.make(s"public static Object $name;", code))
    val classFile = code.toBytecode
    val holder =
      MethodHandles.privateLookupIn(classOf[System], MethodHandles.lookup).defineClass(classFile)
    for ((name, field) <- fields) holder.getField(name).set(null, field)
    classFile
  }
}
