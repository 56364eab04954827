package carpool.spark.program.compat

/**
 * A value that holds for one thread while it runs a block. Unlike Scala's `DynamicVariable` it is not
 * inherited, since a library's pool may start a thread in that block and keep it for other work.
 */
final class ThreadScope[A](initial: A) {
  private val current = ThreadLocal.withInitial[A](() => initial)

  def value: A = current.get

  def withValue[T](value: A)(body: => T): T = {
    val outer = current.get
    current.set(value)
    try body
    finally current.set(outer)
  }
}
