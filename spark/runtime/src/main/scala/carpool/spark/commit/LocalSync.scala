package carpool.spark.commit

import java.io.IOException
import java.nio.file.{AccessDeniedException, Files, NoSuchFileException, Path => LocalPath}
import java.nio.file.LinkOption.NOFOLLOW_LINKS

import scala.util.Try

import carpool.metadata.common.DurableFiles
import carpool.shuffle.worker.storage.Folders
import org.apache.hadoop.fs.{FileSystem, Path}

/**
 * Puts on the disk what Hadoop has written to a local or mounted folder, which Hadoop itself never
 * does. A path that has been removed meanwhile needs no sync, nor does one that we may not read.
 */
private[spark] object LocalSync {

  /** The local file behind a qualified path, if there is one. ViewFs may mount a local folder. */
  def fileOf(fs: => FileSystem, path: Path): Option[LocalPath] = path.toUri.getScheme match {
    case "file" => Some(LocalPath.of(path.toUri.getPath))
    case "viewfs" =>
      Try(fs.resolvePath(path)).toOption.filter(_.toUri.getScheme == "file").flatMap(fileOf(fs, _))
    case _ => None
  }

  /** A file with its checksum file, or a folder with all that is in it. */
  def tree(path: LocalPath): Unit = {
    contents(path)
    Some(path.resolveSibling(s".${path.getFileName}.crc")).filter(Files.exists(_)).foreach(contents)
  }

  /** The names in a folder and in those above it, any of which may be new. */
  def upwards(start: LocalPath): Unit =
    Iterator.iterate(start)(_.getParent).takeWhile(_ != null).foreach(folder)

  /** The names in a folder, unless its file system cannot sync a folder. */
  def folder(path: LocalPath): Unit =
    try DurableFiles.sync(path)
    catch {
      case _: NoSuchFileException | _: AccessDeniedException => ()
      case e: IOException if Unsupported.exists(s"${e.getMessage}".contains) => ()
    }

  private val Unsupported = Seq("Invalid argument", "not supported", "Read-only file system")

  private def contents(path: LocalPath): Unit =
    try
      if (Files.isDirectory(path, NOFOLLOW_LINKS)) {
        Folders.list(path).forEach(contents(_))
        folder(path)
      } else if (Files.isRegularFile(path)) DurableFiles.sync(path)
    catch { case _: NoSuchFileException | _: AccessDeniedException => () }
}
