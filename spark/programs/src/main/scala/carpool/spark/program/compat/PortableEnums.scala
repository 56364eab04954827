package carpool.spark.program.compat

import carpool.spark.patch.{BytecodePatch, Interception}

/**
 * Makes an enum constant hash by its name. Java's own hash code differs from one JVM to the next, and
 * so would that of every key that holds a constant: a record, a list, or a class of the program's.
 */
object PortableEnums {

  /** These are in no hash table yet, even if they are loaded. */
  private val Always = Seq("java.time.", "java.math.", "java.util.concurrent.TimeUnit")

  /** The JVM may bring hash tables of these ready-made, from its class archive. */
  private val Never = Seq("java.lang.module.", "java.lang.invoke.", "jdk.", "sun.")

  /** Call it first thing in `main`. Enums that are loaded by then keep their hash codes. */
  def install(): Unit = {
    // Making the change loads some enums too, so it is first made with no effect.
    hashByNameIf("kind == null")
    val earlier = Interception.loadedClasses.filter(_.isEnum).map(_.getName)
    val isLater = earlier.map(name => s"kind.hashCode() != ${name.hashCode}").mkString(" && ")
    hashByNameIf(s"$isLater && !(${startsWithAny(Never)}) || ${startsWithAny(Always)}")
  }

  private def startsWithAny(starts: Seq[String]) =
    starts.map(start => s"""kind.startsWith("$start")""").mkString(" || ")

  /** @param condition Java code, in which `kind` is the name of the enum */
  private def hashByNameIf(condition: String): Unit =
    Interception.change(BytecodePatch.EnumHashCode) {
      _.insertBefore(
        s"{ String kind = getDeclaringClass().getName(); if ($condition) return name().hashCode(); }"
      )
    }
}
