package carpool.spark.load

import java.nio.file.Files
import java.util.Locale

import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, GlobPattern, LocalFileSystem, Path}
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.unescapePathName
import org.apache.spark.sql.execution.datasources.{DataSource, PartitionDirectory}
import org.apache.spark.sql.types.StructType

import carpool.pool.UserError
import carpool.spark.hadoop.FileSystems
import carpool.spark.tables.TableFormats

/**
 * A first look at a file, a folder or a glob, before Spark lists all of it.
 *
 * @param fileGlob which files' names count, if not all
 */
private final class Listing(name: String, fileGlob: Option[String], conf: Configuration) {
  import Listing._

  private val path = FileSystems.explaining("open", name)(new Path(name))
  private val files = FileSystems.explaining("open", name)(path.getFileSystem(conf))

  /** A name with brackets is a glob only if nothing is called that. */
  private val isGlob = FileSystems.explaining("open", name)(!files.exists(path))
  private val matches = FileSystems.explaining("open", name) {
    if (isGlob) Option(files.globStatus(path)).toSeq.flatten else Seq(files.getFileStatus(path))
  }
  if (matches.isEmpty)
    throw new UserError(s"${ReadErrors.shown(name)} does not exist; check the path")
  FileSystems.explaining("open", name)(new TableFormats(files, isGlob).requirePlainFiles(matches))
  FileSystems.explaining("open", name)(requireRegularFiles())

  private val firstFile = named.find(_.getLen > 0).map(_.getPath)

  def hasOnlyEmptyFiles: Boolean = firstFile.isEmpty && named.nonEmpty

  /** By the first file's name. */
  def format: String = {
    val endings =
      firstFile.toSeq.flatMap(_.getName.toLowerCase(Locale.ROOT).split('.').tail)
    endings.reverse.take(2).collectFirst(FormatsByEnding).getOrElse("parquet")
  }

  /**
   * The options by which Spark finds every file, and takes columns from the `key=value` folders
   * that the path itself ends in: so one day's folder is read as it would be within its table.
   *
   * @param table if there is one, only folders that name its columns count
   */
  def folderOptions(table: Option[StructType]): Map[String, String] = {
    def isColumn(folder: Path) = folder.getName.contains("=") && table.forall { columns =>
      columns.names.exists(unescapePathName(folder.getName.takeWhile(_ != '=')).equalsIgnoreCase)
    }
    val folder = if (matches.forall(_.isFile)) path.getParent else path
    val base = Iterator.iterate(folder)(_.getParent).find(!isColumn(_)).get
    val globbing = Map(DataSource.GLOB_PATHS_KEY -> isGlob.toString)
    if (base != folder && !(isGlob && new GlobPattern(base.toString).hasWildcard)) {
      globbing + ("basepath" -> base.toString)
    } else {
      // Left to itself, Spark would silently skip the files in a plain folder.
      val inside = matches.filter(_.isDirectory).flatMap(childrenOf)
      val (keyed, plain) = inside.filter(_.isDirectory).partition(_.getPath.getName.contains("="))
      if (keyed.nonEmpty) plain.find(filesUnder(_).nonEmpty).foreach(refuseStray)
      globbing + ("recursivefilelookup" -> (keyed.isEmpty && plain.nonEmpty).toString)
    }
  }

  /** Spark silently skips a file that lies beside partition folders. */
  def requireNoneMissed(found: Seq[PartitionDirectory]): Unit = {
    val read = found.flatMap(_.files).map(_.getPath).toSet
    val beside = matches.filter(_.isDirectory).flatMap(childrenOf).filter(_.isFile)
    if (found.exists(_.values.numFields > 0))
      beside.find(file => counts(file) && !read(file.getPath)).foreach(refuseStray)
  }

  private def refuseStray(entry: FileStatus): Unit = throw new UserError(
    s"${ReadErrors.shown(entry.getPath.toString)} lies beside key=value folders, so it has " +
      "no value for their column; move it into one, or name only them, as in 'PATH/*=*'"
  )

  /** A pipe or a device has the length 0, and Spark would pass over it as an empty file. */
  private def requireRegularFiles(): Unit = files match {
    case local: LocalFileSystem =>
      def isEmptyFile(file: FileStatus) = {
        val place = local.pathToFile(file.getPath).toPath
        Files.isRegularFile(place) && Using.resource(Files.newInputStream(place))(_.read() < 0)
      }
      // The loader is a process of its own, in which such a name means another file.
      def isDescriptor(file: FileStatus) = Descriptor.matches(file.getPath.toUri.getPath)
      for (file <- named.find(file => isDescriptor(file) || file.getLen == 0 && !isEmptyFile(file)))
        throw new UserError(
          s"${ReadErrors.shown(file.getPath.toString)} is not a regular file, and a load reads " +
            "each file more than once; write what it gives to a file, and load that"
        )
    case _ =>
  }

  /** The files whose names count, in their order. Folders are listed only as far as it is read. */
  private def named: Iterator[FileStatus] = matches.iterator.flatMap(filesUnder).filter(isNamed)

  private def counts(file: FileStatus): Boolean = file.getLen > 0 && isNamed(file)

  private def isNamed(file: FileStatus): Boolean =
    fileGlob.forall(new GlobPattern(_).matches(file.getPath.getName))

  private def filesUnder(entry: FileStatus): Iterator[FileStatus] =
    if (entry.isFile) Iterator(entry) else childrenOf(entry).iterator.flatMap(filesUnder)

  private def childrenOf(folder: FileStatus): Seq[FileStatus] =
    FileSystems.explaining("open", folder.getPath.toString) {
      files.listStatus(folder.getPath).toSeq.filterNot(isHidden).sortBy(_.getPath.getName)
    }
}

private object Listing {
  private val Descriptor = "/dev/stdin|/dev/fd/[0-9]+|/proc/self/fd/[0-9]+".r

  private val FormatsByEnding = Map("parquet" -> "parquet", "csv" -> "csv", "tsv" -> "csv") ++
    Seq("json", "jsonl", "ndjson").map(_ -> "json") ++ Seq("txt", "log").map(_ -> "text")

  private def isHidden(entry: FileStatus): Boolean = {
    val name = entry.getPath.getName
    name.startsWith(".") || name.startsWith("_") && !name.contains("=")
  }
}
