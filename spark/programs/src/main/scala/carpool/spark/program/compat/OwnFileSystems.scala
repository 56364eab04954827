package carpool.spark.program.compat

import java.util.concurrent.atomic.AtomicLong

import scala.util.Try

import carpool.spark.patch.{BytecodePatch, Interception}
import com.google.common.collect.MapMaker
import org.apache.commons.lang3.reflect.FieldUtils
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileSystem, FilterFileSystem}
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem

/** The file systems that one program's tasks have opened in this process. Thread-safe. */
final class OwnFileSystems {

  /** Hadoop's own numbers, for file systems that it does not share, are positive. */
  private val number = OwnFileSystems.numbers.decrementAndGet()

  /** Hadoop's cache holds each of them until it is closed. */
  private val opened = java.util.Collections.newSetFromMap(
    new MapMaker().weakKeys.makeMap[FileSystem, java.lang.Boolean]()
  )

  /**
   * It may be long since the program ended, and a later job may have written to the paths that were
   * given to `deleteOnExit`. So those are left as they are.
   */
  def close(): Unit = opened.forEach(fs => Try { cancelDeletions(fs); fs.close() })

  /** Hadoop has no list of them. S3A keeps its own, in a second field of the same name. */
  private def cancelDeletions(fs: FileSystem): Unit = {
    for (field <- FieldUtils.getAllFields(fs.getClass) if field.getName == "deleteOnExit")
      FieldUtils.readField(field, fs, true) match {
        case paths: java.util.Collection[_] => paths.synchronized(paths.clear())
        case _ =>
      }
    Some(fs)
      .collect { case it: FilterFileSystem => Option(it.getRawFileSystem) }
      .flatten
      .foreach(cancelDeletions)
  }
}

/**
 * Hadoop keeps one file system for each scheme and authority in a JVM, with the address and the
 * credentials of whoever asked first. This adds the program to that key. A program is known by the
 * class loader of its Hadoop settings, which holds on any thread, or else by its task.
 */
object OwnFileSystems {
  private val Self = getClass.getName.stripSuffix("$")
  private val numbers = new AtomicLong

  /** For a process that runs tasks. The JVM must have the agent of [[Interception]]. */
  lazy val inTasks: Unit = {
    // Several programs may open one bucket, and Hadoop would refuse the name of its metrics twice.
    DefaultMetricsSystem.setMiniClusterMode(true)
    Interception.change(BytecodePatch.FileSystemCache) { method =>
      method.getName match {
        case "get" =>
          val key = s"new ${BytecodePatch.FileSystemCache.className}$$Key($$1, $$2, number)"
          method.insertBefore(
            s"{ long number = $Self.numberOf($$2); " +
              s"if (number != 0L) return $Self.noted($$2, getInternal($$1, $$2, $key)); }"
          )
        case _ => method.insertAfter(s"$Self.noted($$2, $$_);")
      }
    }
  }

  /** For the intercepted method. It is 0 for the pool's own work. */
  def numberOf(settings: Configuration): Long = of(settings).fold(0L)(_.number)

  /** For the intercepted method. */
  def noted(settings: Configuration, fs: FileSystem): FileSystem = {
    of(settings).foreach(_.opened.add(fs))
    fs
  }

  private def of(settings: Configuration): Option[OwnFileSystems] =
    (Iterator(settings.getClassLoader) ++ ProgramClassLoader.current).collectFirst {
      case loader: ProgramClassLoader => loader.fileSystems
    }
}
