package carpool.spark.program.protocol

import java.io.IOException
import java.lang.ProcessBuilder.Redirect

import scala.jdk.CollectionConverters._

import org.apache.spark.SPARK_VERSION_SHORT

/** Asks whether this machine can run a PySpark job. */
object Interpreter {

  /** Another release of PySpark would fail later, in ways that don't point to the cause. */
  val Release: String = SPARK_VERSION_SHORT.take(SPARK_VERSION_SHORT.lastIndexOf('.') + 1)

  /** Blocks. */
  def hasPySpark(python: String, environment: Map[String, String] = Map.empty): Boolean =
    try {
      val probe = new ProcessBuilder(python, "-c", "import pyspark; print(pyspark.__version__)")
      probe.environment.putAll(environment.asJava)
      val printed = probe.redirectError(Redirect.DISCARD).start().getInputStream.readAllBytes()
      new String(printed).startsWith(Release)
    } catch { case _: IOException => false }
}
