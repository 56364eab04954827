package carpool.spark.load.source

import java.io.FileNotFoundException
import java.nio.file.NoSuchFileException
import java.util.concurrent.ConcurrentHashMap

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus
import org.apache.spark.sql.execution.datasources.PartitionedFile

import carpool.metadata.common.UserError
import carpool.spark.hadoop.{FileSystems, FileVersion, ReadErrors}

/**
 * Holds each file of a source to one version. A load opens a file by its name many times, and would
 * otherwise mix the rows of two versions if the file were replaced meanwhile. Thread-safe.
 *
 * @param hasListedTimes false if the files' times come from a log, and not from their file system
 * @param listedEtags those of an object store's listing. They are compared in place of times, which
 *   such a store may give more precisely in a listing than for one object.
 */
private[load] final class FileVersions(
    conf: Configuration,
    hasListedTimes: Boolean,
    listedEtags: Map[Path, String] = Map.empty
) {
  private val first = new ConcurrentHashMap[Path, Long]

  /**
   * A hash of all that the file system says of the file's content without reading it.
   *
   * @throws UserError unless the file is as it was listed, and as the first call found it
   */
  def of(file: PartitionedFile): Long = FileSystems.explaining("open", file.toPath.toString) {
    val path = file.toPath
    val files = path.getFileSystem(conf)
    try {
      val status = files.getFileStatus(path)
      val version = FileVersion.of(files, status).hash
      if (!isAsListed(file, status) || first.computeIfAbsent(path, _ => version) != version)
        throw changed(path)
      version
    } catch { case _: FileNotFoundException | _: NoSuchFileException => throw changed(path) }
  }

  /** Returns what `read` gives, provided that the file had the same version before and after it. */
  def reading[T](file: PartitionedFile)(read: => T): T = {
    of(file)
    // A change is also the better explanation of a failure to read.
    try read
    finally of(file)
  }

  private def isAsListed(file: PartitionedFile, now: FileStatus): Boolean = {
    // Stores differ in whether they put an ETag in quotes.
    def bare(etag: String) = etag.stripPrefix("\"").stripSuffix("\"")
    val isSameVersion = (FileVersion.etagOf(now), listedEtags.get(file.toPath)) match {
      case (Some(etag), Some(listed)) => bare(etag) == bare(listed)
      case _ if !hasListedTimes => true
      case (Some(_), None) => (now.getModificationTime - file.modificationTime).abs < 1000
      case (None, _) => now.getModificationTime == file.modificationTime
    }
    isSameVersion && now.getLen == file.fileSize
  }

  private def changed(file: Path) =
    new UserError(s"${ReadErrors.shown(file.toString)} changed while it was read; load it again")
}

private[load] object FileVersions {

  /** What an inode is to a local file, where the file system has such a thing. */
  def idOf(status: FileStatus): Option[String] =
    Some(status).collect { case hdfs: HdfsFileStatus => hdfs.getFileId.toString }
}
