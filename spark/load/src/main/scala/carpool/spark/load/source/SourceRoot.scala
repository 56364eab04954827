package carpool.spark.load.source

import java.io.IOException
import java.net.InetAddress
import java.nio.file.{Files, Path => LocalPath}

import scala.jdk.CollectionConverters._
import scala.util.Try

import org.apache.hadoop.fs.{FileSystem, LocalFileSystem, Path}

import carpool.metadata.catalog.LoadHistory
import carpool.metadata.catalog.LoadHistory.SeenFile
import carpool.spark.hadoop.FileSystems
import carpool.spark.load.source.LoadedFiles.hash

/**
 * The root of some of a source's files: see [[LoadHistory.Root]].
 *
 * @param real its path with all links resolved
 * @param host this machine's name, if the folder is a local one
 */
private[load] final case class SourceRoot(
    path: Path,
    real: String,
    names: Seq[Long],
    host: Option[String]
) {

  /** The stamp that 0.3.0 gave a file whose own stamp was that of another file of the same source. */
  def stampOfTwin(stamp: Long): Long = hash(s"$stamp $real")

  def record(files: Seq[SeenFile]): LoadHistory.Root =
    new LoadHistory.Root(
      names.map(Long.box).asJava,
      files.asJava,
      path.toString,
      host.orNull,
      false
    )
}

private[load] object SourceRoot {

  /**
   * A local folder is the same if its machine has the same name, or if it has the same inode, as a
   * share does wherever it is mounted. A link to it is another name for it.
   */
  def at(root: Path, files: FileSystem): SourceRoot =
    FileSystems.explaining("open", root.toString)(open(root, files))

  /** The same for a folder outside the source, which may be gone or closed to this user. */
  def ifThere(root: Path, files: FileSystem): Option[SourceRoot] =
    try Some(open(root, files))
    catch { case _: IOException => None }

  /** What can be said of a folder from its path alone. */
  def unopened(root: Path, files: FileSystem): SourceRoot = files match {
    case local: LocalFileSystem =>
      val name = onThisMachine(local.pathToFile(root).toPath)
      SourceRoot(root, root.toString, Seq(hash(name)), Some(hostName))
    case _ => SourceRoot(root, root.toString, Seq(hash(root.toString)), None)
  }

  private def open(root: Path, files: FileSystem): SourceRoot = {
    val (real, otherNames) = files match {
      case local: LocalFileSystem =>
        val real = local.pathToFile(root).toPath.toRealPath()
        val inode = Files.getAttribute(real, "unix:ino")
        (real.toString, Seq(onThisMachine(real), s"$inode $real"))
      case _ =>
        // One file system can have several URIs, so its root's own path is a name too.
        val real = files.resolvePath(root)
        val id = FileVersions.idOf(files.getFileStatus(root)).map(_ + " " + real.toUri.getPath)
        (real.toString, Seq(real.toString) ++ id)
    }
    val byPath = unopened(root, files)
    byPath.copy(real = real, names = (byPath.names ++ otherNames.map(hash)).distinct)
  }

  /** Tables store hashes of this text, with its two spaces. */
  private def onThisMachine(path: LocalPath) = s"$hostName  $path"

  private lazy val hostName = Try(Files.readString(LocalPath.of("/proc/sys/kernel/hostname")).trim)
    .getOrElse(InetAddress.getLocalHost.getHostName)
}
