package carpool.spark.submit

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.control.NonFatal

import carpool.metadata.common.UserError
import carpool.spark.hadoop.FileSystems
import carpool.spark.process.CommandMain
import carpool.spark.security.Kerberos
import org.apache.spark.SparkConf
import org.apache.spark.carpool.Dependencies
import org.apache.spark.carpool.core.Internals

/**
 * `FOLDER KEY=VALUE... -- SOURCE...`: fetches what spark-submit names. A source is a URI, a pattern,
 * or `packages:/` for `--packages`. FOLDER/N.list gets the local paths of the Nth.
 */
object FetchMain {
  def main(args: Array[String]): Unit = CommandMain.run {
    System.setOut(System.err) // Ivy prints there, and the standard output is the program's.
    val folder = Path.of(args.head)
    val (settings, sources) = args.toSeq.tail.span(_ != "--")
    val conf = new SparkConf(false).setAll(settings.map(_.split("=", 2)).map(it => it(0) -> it(1)))
    logIn(conf)
    val dependencies = new Dependencies(conf, FileSystems.Settings)
    for ((source, index) <- sources.tail.zipWithIndex) {
      val paths =
        if (source == "packages:/") packagesOf(dependencies)
        else FileSystems.explaining("fetch", source)(dependencies.download(source, folder))
      Files.write(folder.resolve(s"$index.list"), paths.asJava)
    }
  }

  /** As in Spark, a keytab prevails over the shell's ticket, which may be another principal's. */
  private def logIn(conf: SparkConf): Unit =
    for (keytab <- conf.getOption("spark.kerberos.keytab")) {
      val hadoop = Internals.hadoopSettingsOf(conf)
      if (Kerberos.isAskedForBy(hadoop)) {
        Kerberos.configure(hadoop)
        Kerberos.logInWithKeytab(conf.get("spark.kerberos.principal"), keytab)
      }
    }

  private def packagesOf(dependencies: Dependencies): Seq[String] =
    try dependencies.packages()
    catch {
      case NonFatal(e) => throw new UserError(s"cannot fetch --packages: ${e.getMessage}", e)
    }
}
