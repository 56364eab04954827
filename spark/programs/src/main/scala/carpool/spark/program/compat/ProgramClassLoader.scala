package carpool.spark.program.compat

import java.net.{URL, URLClassLoader}
import java.nio.charset.StandardCharsets.ISO_8859_1
import java.nio.file.Path

import scala.util.Using

import org.apache.spark.carpool.ProgramEnvironment

/** Loads one program's classes, or the libraries that several share. */
final class ProgramClassLoader(
    path: Seq[URL],
    parent: ClassLoader,
    taskSettings: Seq[(String, String)],
    folder: Path
) extends URLClassLoader(path.toArray, parent) {

  val environment = new ProgramEnvironment(taskSettings, this, folder)

  val fileSystems = new OwnFileSystems

  private[compat] val constants = new Constants

  private val staticVariables = new StaticVariables

  /** Whether its classes may hold state that another JVM would lack. */
  def hasStaticVariables: Boolean = staticVariables.exist

  def add(jar: Path): Unit = addURL(jar.toUri.toURL)

  /**
   * MLlib uses Spark Connect's part of it if that exists. Here it does, but cannot see MLlib's jars,
   * which only a job brings.
   */
  override protected def loadClass(name: String, resolve: Boolean): Class[_] =
    if (name.startsWith("org.apache.spark.sql.connect.ml.")) throw new ClassNotFoundException(name)
    else super.loadClass(name, resolve)

  override protected def findClass(name: String): Class[_] = {
    // A class file names its own methods.
    val classFile = Option(getResourceAsStream(name.replace('.', '/') + ".class"))
      .fold(Array.emptyByteArray)(Using.resource(_)(_.readAllBytes()))
    val found = super.findClass(name)
    if (new String(classFile, ISO_8859_1).contains("<clinit>")) constants.watch(found)
    staticVariables.watch(found, classFile)
    found
  }
}

object ProgramClassLoader {

  /** That of the program for which this thread is working. */
  def current: Option[ClassLoader] = ProgramEnvironment.current.map(_.loader)
}
