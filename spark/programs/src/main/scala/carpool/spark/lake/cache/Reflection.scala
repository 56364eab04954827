package carpool.spark.lake.cache

import java.lang.reflect.{InvocationTargetException, Method}

import scala.collection.concurrent.TrieMap

import carpool.metadata.common.UserError

/** The user ships the jars of a table format, so its classes are known only by name. */
private[cache] object Reflection {
  private val methods = new ClassValue[TrieMap[(String, Seq[Class[_]]), Method]] {
    override def computeValue(owner: Class[_]) = TrieMap.empty
  }

  implicit final class Calls(private val target: AnyRef) extends AnyVal {
    def is(className: String): Boolean = target.getClass.getName == className

    /** Calls a public method, and throws what that throws. */
    def call(name: String, arguments: AnyRef*): AnyRef = {
      val kinds: Seq[Class[_]] = arguments.map(_.getClass)
      val method =
        methods
          .get(target.getClass)
          .getOrElseUpdate((name, kinds), find(target.getClass, name, kinds))
      try method.invoke(target, arguments: _*)
      catch { case thrown: InvocationTargetException => throw thrown.getCause }
    }

    def get[T](name: String): T = call(name).asInstanceOf[T]

    def long(name: String): Long = get[Number](name).longValue
  }

  private def find(owner: Class[_], name: String, kinds: Seq[Class[_]]): Method = {
    val method = owner.getMethods
      .find { it =>
        it.getName == name && it.getParameterTypes.toSeq.corresponds(kinds) { (wanted, given) =>
          wanted.isPrimitive || wanted.isAssignableFrom(given)
        }
      }
      .getOrElse(throw new UserError(s"this version of its library has no ${owner.getName}.$name"))
    method.setAccessible(true)
    method
  }
}
