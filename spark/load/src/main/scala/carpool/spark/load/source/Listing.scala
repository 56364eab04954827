package carpool.spark.load.source

import java.io.IOException
import java.nio.file.Files
import java.util.Locale

import scala.util.Using

import carpool.spark.commit.UnfinishedSaves
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, GlobPattern, LeaseRecoverable, LocalFileSystem, Path}
import org.apache.hadoop.fs.viewfs.ViewFileSystem
import org.apache.hadoop.hdfs.web.WebHdfsFileSystem
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.datasources.{DataSource, PartitionDirectory}
import org.apache.spark.sql.execution.streaming.sinks.{FileStreamSink, FileStreamSinkLog}
import org.apache.spark.sql.types.StructType

import carpool.metadata.common.UserError
import carpool.spark.hadoop.{FileSystems, FileVersion, LimitedCodec, ReadErrors}
import carpool.spark.load.source.FilePlace.{isKeyed, lineageOf}
import carpool.spark.tables.TableFormats

/**
 * A first look at a file, a folder or a glob, before Spark lists all of it.
 *
 * @param fileGlob which files' names count, if not all
 */
private[load] final class Listing(name: String, fileGlob: Option[String], conf: Configuration) {
  import Listing._

  private val path = FileSystems.explaining("open", name)(new Path(name))
  private val files = FileSystems.explaining("open", name)(path.getFileSystem(conf))

  /** A name with brackets is a glob only if nothing is called that. */
  private val isGlob = FileSystems.explaining("open", name)(!files.exists(path))
  for (lock <- UnfinishedSaves.lockAt(files, path))
    throw new UserError(
      s"a program's save to ${ReadErrors.shown(name)} is half done, as " +
        s"${ReadErrors.shown(lock.toString)} records; if that program has been killed, run it again first"
    )
  private val matches = FileSystems.explaining("open", name) {
    if (isGlob) expandGlob() else Seq(files.getFileStatus(path))
  }
  if (matches.isEmpty)
    throw new UserError(s"${ReadErrors.shown(name)} does not exist; check the path")
  FileSystems.explaining("open", name)(new TableFormats(files, isGlob).requirePlainFiles(matches))
  FileSystems.explaining("open", name)(requireRegularFiles())
  requireNoBlankCompressedFile()

  // Spark passes over such a file even if the path spells out its name.
  for (file <- matches.find(it => it.isFile && counts(it) && isHidden(it)))
    throw new UserError(
      s"${ReadErrors.shown(file.getPath.toString)} cannot be loaded, because its name starts " +
        "with . or _, or ends in ._COPYING_; rename it"
    )

  /** What Spark is to list. It must not expand the glob again, or it would find hidden folders. */
  def roots: Seq[Path] = matches.map(_.getPath)

  /** Whether the file is one of the source's. Spark's own listing has some hidden files too. */
  def has(file: Path): Boolean = namedPaths(file)

  private lazy val namedPaths = named.map(_.getPath).toSet

  /**
   * A streaming query's log names the files that it has committed. Any other may be a batch job's,
   * or the remains of a failed task. The log has whole paths, so a copy is compared by names.
   */
  def requireSameAsStreamLog(spark: SparkSession): Unit =
    for (folder <- matches if !isGlob && folder.isDirectory) {
      val log = new Path(folder.getPath, FileStreamSink.metadataDir)
      if (FileSystems.explaining("open", name)(files.exists(log))) {
        def looks(all: Seq[FileStatus]) =
          all.filter(counts).map(it => it.getPath.getName -> it.getLen).toSet
        val entries =
          new FileStreamSinkLog(FileStreamSinkLog.VERSION, spark, log.toString).allFiles()
        val (logged, there) = (looks(entries.toSeq.map(_.toFileStatus)), looks(named))
        val differences = (there -- logged).map(it => s"has ${it._1}, which is not in its log") ++
          (logged -- there).map(it => s"lacks ${it._1}, which is in its log")
        for (difference <- differences.minOption)
          throw new UserError(
            s"${ReadErrors.shown(name)} is the output of a streaming query, but $difference. To " +
              s"load all its files, copy them without ${log.getName}. For only those of the log, " +
              "load it when no batch is being written, or read it in a Spark program and store " +
              "it with saveAsTable"
          )
      }
    }

  def scope: SourceScope =
    SourceScope(files.makeQualified(path), isGlob, !isGlob && matches.head.isFile)

  def etags: Map[Path, String] =
    named.flatMap(file => FileVersion.etagOf(file).map(file.getPath -> _)).toMap

  /**
   * HDFS lists a file that is open for writing with an old length, often 0, so a load would take
   * only some of its rows. That lasts for up to an hour after its writer has died.
   */
  def requireClosedFiles(workers: Workers): Unit = workers.map(named.toIndexedSeq) { file =>
    FileSystems.explaining("open", file.getPath.toString) {
      val target = files match {
        case mounts: ViewFileSystem => mounts.resolvePath(file.getPath)
        case _ => file.getPath
      }
      val isOpen = target.getFileSystem(conf) match {
        case leased: LeaseRecoverable => !leased.isFileClosed(target)
        case web: WebHdfsFileSystem => isUnderConstruction(web, target)
        case _ => false
      }
      if (isOpen)
        throw new UserError(
          s"${ReadErrors.shown(file.getPath.toString)} is still open for writing, so its length " +
            "is not known. Load it once its writer has closed it. If that writer has died, run " +
            s"`hdfs debug recoverLease -path ${target.toUri.getPath}` first"
        )
    }
  }

  /** WebHDFS does not say whether a file is open, except by refusing to give its checksum. */
  private def isUnderConstruction(web: WebHdfsFileSystem, file: Path): Boolean =
    try {
      web.getFileChecksum(file)
      false
    } catch {
      case e: IOException if String.valueOf(e.getMessage).contains("under construction") => true
    }

  private val firstFile = named.find(_.getLen > 0).map(_.getPath)

  def hasOnlyEmptyFiles: Boolean = firstFile.isEmpty && named.nonEmpty

  /** By the files' names. Any file can be read as text, so that takes the word of all of them. */
  def format: String = {
    def endings(file: Path) = file.getName.toLowerCase(Locale.ROOT).split('.').toSeq.tail.reverse
    def formatOf(file: Path) = endings(file).take(2).collectFirst(FormatsByEnding)
    val all = named.filter(counts).map(_.getPath)
    val chosen = firstFile.flatMap(formatOf).getOrElse("parquet")
    def isOther(file: Path) = formatOf(file).fold {
      chosen == "text" && !endings(file).collectFirst(FormatsByEnding).contains(chosen)
    }(_ != chosen)
    for (other <- all.find(isOther))
      throw new UserError(
        s"${ReadErrors.shown(all.head.toString)} and ${ReadErrors.shown(other.toString)} do not " +
          "have the endings of one format. Choose the files with a glob, or as in --option " +
          "pathGlobFilter='*.csv', or give --format to read them all alike"
      )
    chosen
  }

  /**
   * The options by which Spark finds every file, and takes columns from the `key=value` folders.
   *
   * @param table the columns of the table that the rows are to join, if there is one
   */
  def folderOptions(table: Option[StructType]): Map[String, String] = {
    val base = baseFolder(table)
    val options =
      // Left to itself, Spark would silently skip the files in a plain folder.
      if (named.forall(file => keyedFolders(file.getPath, base).isEmpty)) {
        val inside = matches.filter(_.isDirectory).flatMap(childrenOf)
        Map("recursivefilelookup" -> inside.exists(_.isDirectory).toString)
      } else {
        // Or it would refuse partition folders that lie in several plain ones.
        Map("basepath" -> base.toString, "ignoreinvalidpartitionpaths" -> "true")
      }
    options + (DataSource.GLOB_PATHS_KEY -> "false")
  }

  /** Spark silently skips a file that lies beside partition folders. */
  def requireNoneMissed(found: Seq[PartitionDirectory], table: Option[StructType]): Unit =
    if (found.exists(_.values.numFields > 0)) {
      val (read, base) = (found.flatMap(_.files).map(_.getPath).toSet, baseFolder(table))
      val missed = named.filter(counts).map(_.getPath).filterNot(read)
      for (file <- missed.filter(keyedFolders(_, base).isEmpty).maxByOption(_.depth)) {
        val used = read.flatMap(lineageOf)
        refuseStray(lineageOf(file).takeWhile(!used(_)).last)
      }
    }

  /** Spark takes columns only from the innermost unbroken run of `key=value` folders. */
  def requireAllColumns(
      found: Seq[PartitionDirectory],
      columns: StructType,
      table: Option[StructType]
  ): Unit = {
    val base = baseFolder(table)
    for {
      file <- found.flatMap(_.files).distinctBy(_.getPath.getParent)
      folder <- keyedFolders(file.getPath, base)
      if !columns.exists(_.name.equalsIgnoreCase(keyOf(folder)))
    } throw new UserError(
      s"${ReadErrors.shown(folder.toString)} would give no column, because a plain folder lies " +
        "between it and the key=value folders in it; move those up, or give --option " +
        "recursiveFileLookup=true to take no columns from folders"
    )
  }

  /**
   * The folder below which `key=value` folders give columns. Those that the path ends in before any
   * wildcard do too, so one day's folder is read as it would be within its table. If there is a
   * table, they count only if they name its columns.
   */
  private def baseFolder(table: Option[StructType]): Path = {
    val start =
      if (isGlob) {
        val fixed = lineageOf(path).reverse.takeWhile(!_.getName.exists("*?[{".contains(_))).last
        lineageOf(matches.head.getPath.getParent).find(_.depth <= fixed.depth).get
      } else if (matches.head.isFile) matches.head.getPath.getParent
      else matches.head.getPath
    def isColumn(folder: Path) =
      isKeyed(folder) && table.forall(_.names.exists(keyOf(folder).equalsIgnoreCase))
    lineageOf(start).find(!isColumn(_)).get
  }

  private def keyedFolders(file: Path, base: Path): Seq[Path] =
    lineageOf(file.getParent).dropRight(base.depth + 1).filter(isKeyed)

  /** The matches, each once, without those in which a wildcard stands for a hidden name. */
  private def expandGlob(): Seq[FileStatus] = {
    val pattern = lineageOf(files.makeQualified(path)).map(_.getName)
    def isSpeltOut(name: String, part: String) =
      part.startsWith(name.take(1)) || part.split("[{,}]").contains(name)
    def isWanted(found: FileStatus) = {
      val names = lineageOf(found.getPath).map(_.getName)
      val hidden =
        names.indices.filter(level => isHidden(names(level), level > 0 || found.isDirectory))
      hidden.forall { level =>
        // Braces may hold slashes, and then no part of the pattern belongs to one level.
        if (names.size == pattern.size) isSpeltOut(names(level), pattern(level))
        else pattern.exists(_.split("[{,}]").contains(names(level)))
      }
    }
    val all = Option(files.globStatus(path)).toSeq.flatten.filter(isWanted)
    val paths = all.map(_.getPath).toSet
    all.distinctBy(_.getPath).filterNot(it => lineageOf(it.getPath).tail.exists(paths))
  }

  private def refuseStray(entry: Path): Unit = throw new UserError(
    s"${ReadErrors.shown(entry.toString)} lies beside key=value folders, so it has " +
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

  /** Even an empty text has some bytes once it is compressed. Spark would pass over such a file. */
  private def requireNoBlankCompressedFile(): Unit = {
    def isCompressed(file: FileStatus) = LimitedCodec.Endings.exists(file.getPath.getName.endsWith)
    for (file <- named.find(file => file.getLen == 0 && isCompressed(file)))
      throw new UserError(
        s"${ReadErrors.shown(file.getPath.toString)} has no bytes, but is named as a compressed " +
          "file, so it may have been cut short; copy it again, or delete it if it is meant to be empty"
      )
  }

  /** The files whose names count, in their order. */
  private lazy val named: Seq[FileStatus] = matches.flatMap(filesUnder).filter(isNamed)

  private def counts(file: FileStatus): Boolean = file.getLen > 0 && isNamed(file)

  private def isNamed(file: FileStatus): Boolean =
    fileGlob.forall(new GlobPattern(_).matches(file.getPath.getName))

  private def filesUnder(entry: FileStatus): Iterator[FileStatus] =
    if (entry.isFile) Iterator(entry) else childrenOf(entry).iterator.flatMap(filesUnder)

  private def childrenOf(folder: FileStatus): Seq[FileStatus] =
    FileSystems.explaining("open", folder.getPath.toString) {
      files
        .listStatus(folder.getPath)
        .toSeq
        .filterNot(isHidden)
        .sortBy(_.getPath.getName)
    }
}

private[load] object Listing {
  private val Descriptor = "/dev/stdin|/dev/fd/[0-9]+|/proc/self/fd/[0-9]+".r

  private val FormatsByEnding =
    Map("parquet" -> "parquet", "orc" -> "orc", "csv" -> "csv", "tsv" -> "csv") ++
      Seq("json", "jsonl", "ndjson").map(_ -> "json") ++ Seq("txt", "log").map(_ -> "text")

  def isHidden(entry: FileStatus): Boolean = isHidden(entry.getPath.getName, entry.isDirectory)

  /** A partition column may begin with `_`. `hdfs dfs -put` ends a name in `._COPYING_` at first. */
  def isHidden(name: String, isFolder: Boolean): Boolean = name.startsWith(".") ||
    name.startsWith("_") && !(isFolder && name.contains("=")) || name.endsWith("._COPYING_")

  private def keyOf(folder: Path): String = FolderNames.decode(folder.getName.takeWhile(_ != '='))
}
