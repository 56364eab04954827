package carpool.spark.hadoop

import java.nio.file.Files
import java.nio.file.attribute.FileTime

import org.apache.hadoop.fs.{EtagSource, FileStatus, FileSystem, LocalFileSystem}
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus

import carpool.link.Digest

/**
 * All that a file system says of a file's content without reading it.
 *
 * @param isReliable whether any later change to the content will give another hash. A size and a
 *   time alone do not promise that, and nor does a clock that may not have ticked since the last change.
 * @param isMarked whether it has more than a size and a time
 */
private[spark] final case class FileVersion(hash: Long, isReliable: Boolean, isMarked: Boolean)

private[spark] object FileVersion {

  /** Some file systems keep times in whole seconds. */
  private val TickMillis = 2000

  def etagOf(status: FileStatus): Option[String] =
    Some(status)
      .collect { case stored: EtagSource => stored.getEtag }
      .flatMap(Option(_))
      .filter(_.nonEmpty)

  def of(files: FileSystem, status: FileStatus): FileVersion = {
    val etag = etagOf(status)
    val (mark, isReliable) = (files, status) match {
      // The time of the last change to the inode is one that no tool can set back.
      case (local: LocalFileSystem, _) =>
        val facts = Files.readAttributes(local.pathToFile(status.getPath).toPath, "unix:ino,ctime")
        val changed = facts.get("ctime").asInstanceOf[FileTime]
        s"$changed ${facts.get("ino")}" -> (System.currentTimeMillis - changed.toMillis > TickMillis)
      case _ if etag.nonEmpty => etag.get -> true
      case (_, hdfs: HdfsFileStatus) => hdfs.getFileId.toString -> true
      case _ => "" -> false
    }
    // An object store may list a time in milliseconds, and give it in whole seconds on HEAD.
    val timeMillis = status.getModificationTime
    val hasher = Digest.hasher
      .putLong(status.getLen)
      .putLong(if (etag.isEmpty) timeMillis else timeMillis / 1000 * 1000)
    FileVersion(hasher.putString(mark).finish.low, isReliable, mark.nonEmpty)
  }
}
