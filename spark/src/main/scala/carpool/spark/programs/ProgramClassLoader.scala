package carpool.spark.programs

import java.net.{URL, URLClassLoader}
import java.nio.charset.StandardCharsets.ISO_8859_1

import scala.util.Using

import org.apache.spark.carpool.{ProgramEnvironment, SettingsRegistry}

/** Loads one program's classes, and notices those that declare Spark settings: see [[SettingsTurns]]. */
final class ProgramClassLoader(
    path: Seq[URL],
    parent: ClassLoader,
    taskSettings: Seq[(String, String)]
) extends URLClassLoader(path.toArray, parent) {

  val environment = new ProgramEnvironment(taskSettings, this)

  /**
   * None until it loads such a class, and then the settings that were taken out of the registry when
   * its last turn ended. Guarded by [[SettingsTurns]].
   */
  private[programs] var settings = Option.empty[SettingsRegistry.Entries]

  override protected def findClass(name: String): Class[_] = {
    if (declaresSettings(name)) SettingsTurns.beforeDeclaring(this)
    super.findClass(name)
  }

  /** A class file names every class whose methods it calls, and only this one declares a setting. */
  private def declaresSettings(name: String): Boolean =
    Option(getResourceAsStream(name.replace('.', '/') + ".class")).exists { stream =>
      val classFile = new String(Using.resource(stream)(_.readAllBytes()), ISO_8859_1)
      classFile.contains("org/apache/spark/internal/config/ConfigBuilder")
    }
}
