package carpool.spark.process

import java.util.{Map => JavaMap}

import org.apache.commons.lang3.reflect.FieldUtils

/**
 * Changes what `System.getenv` gives in this JVM, and what a `ProcessBuilder` starts from. It is for a
 * process that was started before its job was known. Java has no method for it.
 */
object OwnVariables {

  /** Closing the result brings back the earlier values. */
  def add(variables: Map[String, String]): AutoCloseable = {
    // The map that System.getenv gives is a view of this one.
    val own = FieldUtils.readField(System.getenv, "m", true).asInstanceOf[JavaMap[String, String]]
    val earlier = variables.map { case (name, value) => name -> Option(own.put(name, value)) }
    () => for ((name, value) <- earlier) value.fold(own.remove(name))(own.put(name, _))
  }
}
