package carpool.spark.program.compat

import java.lang.invoke.SerializedLambda
import java.nio.charset.StandardCharsets.US_ASCII

import com.google.common.primitives.Bytes

/**
 * Recognises the functions in which Spark wraps the argument of `foreach` or `foreachPartition`.
 * An action's call site is not enough: a program can set its own, PySpark leaves it out while
 * another thread is in an action, and a notebook sends its `foreach` as a `collect`.
 */
object ForeachFunctions {

  /** A pickled function includes its qualified name. */
  private val PythonNames =
    for (owner <- Seq("RDD", "DataFrame"); method <- Seq("foreach", "foreachPartition"))
      yield s"$owner.$method.<locals>.".getBytes(US_ASCII)

  def isInPickle(pickle: Array[Byte]): Boolean = PythonNames.exists(Bytes.indexOf(pickle, _) >= 0)

  def isOne(lambda: SerializedLambda): Boolean =
    lambda.getImplClass.startsWith("org/apache/spark/") &&
      lambda.getImplMethodName.startsWith("$anonfun$foreach")
}
