package carpool.spark.load.source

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
 */
private[load] final case class SourceRoot(path: Path, real: String, names: Seq[Long]) {

  /** The stamp that 0.3.0 gave a file whose own stamp was that of another file of the same source. */
  def stampOfTwin(stamp: Long): Long = hash(s"$stamp $real")

  def record(files: Seq[SeenFile]): LoadHistory.Root =
    new LoadHistory.Root(names.map(Long.box).asJava, files.asJava, path.toString)
}

private[load] object SourceRoot {

  /**
   * A local folder is the same if its machine has the same name, or if it has the same inode, as a
   * share does wherever it is mounted. A link to it is another name for it.
   */
  def at(root: Path, files: FileSystem, shard: Option[Int]): SourceRoot =
    FileSystems.explaining("open", root.toString) {
      val (real, otherNames) = files match {
        case local: LocalFileSystem =>
          val real = local.pathToFile(root).toPath.toRealPath()
          val inode = Files.getAttribute(real, "unix:ino")
          (real.toString, Seq(onThisMachine(real, shard), s"$inode $real"))
        case _ =>
          // One file system can have several URIs, so its root's own path is a name too.
          val real = files.resolvePath(root)
          val id = FileVersions.idOf(files.getFileStatus(root)).map(_ + " " + real.toUri.getPath)
          (real.toString, Seq(real.toString) ++ id)
      }
      SourceRoot(root, real, (nameOf(root, files, shard) +: otherNames).distinct.map(hash))
    }

  /** The path of a recorded root, if it was seen from this machine and in this file system. */
  def reachable(root: LoadHistory.Root, files: FileSystem, shard: Option[Int]): Option[Path] =
    Option(root.path)
      .flatMap(path => Try(files.makeQualified(new Path(path))).toOption)
      .filter(path => root.names.contains(hash(nameOf(path, files, shard))))

  private def nameOf(root: Path, files: FileSystem, shard: Option[Int]) = files match {
    case local: LocalFileSystem => onThisMachine(local.pathToFile(root).toPath, shard)
    case _ => root.toString
  }

  private def onThisMachine(path: LocalPath, shard: Option[Int]) =
    s"$hostName ${shard.mkString} $path"

  private lazy val hostName = Try(Files.readString(LocalPath.of("/proc/sys/kernel/hostname")).trim)
    .getOrElse(InetAddress.getLocalHost.getHostName)
}
