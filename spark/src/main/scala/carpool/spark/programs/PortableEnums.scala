package carpool.spark.programs

/**
 * Makes an enum constant hash by its name. Java's own hash code differs from one JVM to the next, and
 * so would that of every key that holds a constant: a record, a list, or a class of the program's.
 */
object PortableEnums {

  /** The JDK's other enums are left alone, since it may already have them in hash tables. */
  private val OfTheJdk = Seq("java.time.", "java.math.", "java.util.concurrent.TimeUnit")

  /** Call it first thing in `main`. Enums that are loaded by then keep their hash codes. */
  def install(): Unit = {
    val earlier = Interception.loadedClasses.filter(c => c.isEnum && c.getClassLoader != null)
    val isLater = "kind.getClassLoader() != null" +:
      earlier.map(kind => s"kind.getName().hashCode() != ${kind.getName.hashCode}")
    val isPortable =
      isLater.mkString(" && ") +: OfTheJdk.map(start => s"""kind.getName().startsWith("$start")""")
    Interception.change(classOf[Enum[_]]) {
      _.getDeclaredMethod("hashCode").insertBefore(
        s"{ Class kind = getDeclaringClass(); if (${isPortable.mkString(" || ")}) return name().hashCode(); }"
      )
    }
  }
}
