package carpool.spark.program.compat

import java.net.{URL, URLClassLoader}
import java.nio.charset.StandardCharsets.ISO_8859_1
import java.nio.file.Path

import scala.util.Using

import org.apache.spark.carpool.{ProgramEnvironment, SettingsRegistry}

/** Loads one program's classes, and notices those that declare Spark settings: see [[SettingsTurns]]. */
final class ProgramClassLoader(
    path: Seq[URL],
    parent: ClassLoader,
    taskSettings: Seq[(String, String)],
    folder: Path
) extends URLClassLoader(path.toArray, parent) {

  val environment = new ProgramEnvironment(taskSettings, this, folder)

  val fileSystems = new OwnFileSystems(this)

  /**
   * None until it loads such a class, and then the settings that were taken out of the registry when
   * its last turn ended. Guarded by [[SettingsTurns]].
   */
  private[compat] var settings = Option.empty[SettingsRegistry.Entries]

  private[compat] val constants = new Constants

  def add(jar: Path): Unit = addURL(jar.toUri.toURL)

  override protected def findClass(name: String): Class[_] = {
    // A class file names its own methods, and every class whose methods it calls.
    val classFile = Option(getResourceAsStream(name.replace('.', '/') + ".class")).fold("") {
      stream => new String(Using.resource(stream)(_.readAllBytes()), ISO_8859_1)
    }
    // Only this class declares a setting.
    if (classFile.contains("org/apache/spark/internal/config/ConfigBuilder"))
      SettingsTurns.beforeDeclaring(this)
    val found = super.findClass(name)
    if (classFile.contains("<clinit>")) constants.watch(found)
    found
  }
}

object ProgramClassLoader {

  /** That of the program for which this thread is working. */
  def current: Option[ClassLoader] = ProgramEnvironment.current.map(_.loader)
}
