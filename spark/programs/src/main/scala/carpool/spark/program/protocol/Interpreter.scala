package carpool.spark.program.protocol

import java.io.IOException
import java.lang.ProcessBuilder.Redirect

import scala.jdk.CollectionConverters._

import org.apache.spark.SPARK_VERSION_SHORT

/** Asks whether this machine can run a PySpark job. */
object Interpreter {

  /** Another release of PySpark would fail later, in ways that don't point to the cause. */
  val Release: String = SPARK_VERSION_SHORT.take(SPARK_VERSION_SHORT.lastIndexOf('.') + 1)

  /** It reads PySpark's version without importing the package, which takes half a second. */
  private val Probe =
    """import importlib.machinery as m, importlib.util as u, py4j
      |version = m.PathFinder.find_spec("pyspark.version", u.find_spec("pyspark").submodule_search_locations)
      |names = {}
      |exec(version.loader.get_code("pyspark.version"), names)
      |print(names["__version__"])""".stripMargin

  /** Blocks. */
  def hasPySpark(python: String, environment: Map[String, String] = Map.empty): Boolean =
    try {
      val probe = new ProcessBuilder(python, "-c", Probe)
      probe.environment.putAll(environment.asJava)
      val printed = probe.redirectError(Redirect.DISCARD).start().getInputStream.readAllBytes()
      new String(printed).startsWith(Release)
    } catch { case _: IOException => false }
}
