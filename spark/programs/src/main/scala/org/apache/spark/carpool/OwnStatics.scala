package org.apache.spark.carpool

import java.util.concurrent.ConcurrentHashMap
import java.util.function.{Predicate, UnaryOperator}
import java.util.Properties

import javassist.expr.{ExprEditor, FieldAccess}

import carpool.spark.patch.BytecodePatch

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

  /** For a process that runs tasks. The JVM must have the agent of `Interception`. */
  def install(): Unit = {
    separate(BytecodePatch.DefaultTimeZone, Seq("defaultTimeZone"))
    separate(
      BytecodePatch.DefaultLocale,
      Seq("defaultLocale", "defaultDisplayLocale", "defaultFormatLocale")
    )
    ownCopy(BytecodePatch.SystemProperties, "props") { (_, shared) =>
      val own = shared.asInstanceOf[Properties].clone().asInstanceOf[Properties]
      own.setProperty("user.dir", OwnFolder.orNull().getPath)
      own
    }
  }

  /** `apply` stands in for a read of the field. `test` takes a write, unless it is the pool's own. */
  private[carpool] final class Field(name: String, copy: Option[Copy])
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

  private[carpool] def ownCopy(patch: BytecodePatch, name: String)(copy: Copy): Unit =
    separate(patch, Seq(name), Map(name -> copy))

  /** For all the patch's fields. The class is initialised first, so that no program does that. */
  private[carpool] def separateAll(patch: BytecodePatch, copies: Map[String, Copy]): Unit = {
    Class.forName(patch.className)
    separate(patch, patch.fields, copies)
  }

  /** @param copies by name. Any other field starts with the executor's value. */
  private[carpool] def separate(
      patch: BytecodePatch,
      names: Seq[String],
      copies: Map[String, Copy] = Map.empty
  ): Unit = {
    val bridge = new JdkBridge(
      patch.className.filter(_.isLetterOrDigit),
      names.map(name => name -> new Field(s"${patch.className}.$name", copies.get(name)))
    )
    bridge.change(patch)(_.instrument(new ExprEditor {
      override def edit(use: FieldAccess): Unit = if (names.contains(use.getFieldName)) {
        def as(interface: String) = bridge.as(interface, use.getFieldName)
        use.replace(
          if (use.isReader) s"$$_ = ($$r) ${as("Function")}.apply(($$w) $$proceed());"
          else s"if (!${as("Predicate")}.test(($$w) $$1)) $$proceed($$$$);"
        )
      }
    }))
  }
}
