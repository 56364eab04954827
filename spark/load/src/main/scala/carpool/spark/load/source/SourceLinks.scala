package carpool.spark.load.source

import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{Path => HadoopPath}

import carpool.metadata.common.UserError
import carpool.spark.hadoop.{FileSystems, LocalFiles}

/**
 * Keeps a load from following symbolic links out of its source. Whoever can write to a folder of
 * logs could otherwise have any file that the loading user can read put in a table. The path that
 * the user names may itself be a link, and links within the source are followed.
 */
private[load] object SourceLinks {

  /**
   * From then on, this process opens no local file outside the source through Hadoop.
   *
   * @param part the one folder in the source that is about to be read, if not all of it is
   */
  def confineTo(source: String, conf: Configuration, part: Option[String] = None): Unit =
    FileSystems.explaining("open", source) {
      val path = new HadoopPath(source)
      path.getFileSystem(conf) match {
        case files: LocalFiles => confine(files, path, part.map(new HadoopPath(_)))
        case _ =>
      }
    }

  def confine(files: LocalFiles, path: HadoopPath, part: Option[HadoopPath] = None): Unit = {
    def local(each: HadoopPath) = files.pathToFile(each).toPath
    // For a glob, that is the last folder before its first wildcard.
    val named = Iterator.iterate(local(path))(_.getParent).find(Files.exists(_)).get
    val root = named.toRealPath()
    // A link that is called `*.csv` is not one that the user has named.
    val plain = Iterator.iterate(named)(_.getParent).find(!hasWildcard(_)).get
    if (!root.startsWith(plain.toRealPath())) throw LocalFiles.outsideTheSource(named, root)
    val matches =
      if (named == local(path)) Seq(part.fold(named)(local))
      else Option(files.globStatus(path)).toSeq.flatten.map(found => local(found.getPath))
    matches.foreach(check(_, root, Set.empty))
    // A link may still be made between this look and the reading.
    files.confineTo(root)
  }

  private def check(entry: Path, root: Path, above: Set[Path]): Unit = if (Files.exists(entry)) {
    val real = entry.toRealPath()
    if (!real.startsWith(root)) throw LocalFiles.outsideTheSource(entry, real)
    if (above(real)) throw new UserError(s"$entry is a link to a folder that it is in; remove it")
    if (Files.isDirectory(entry)) {
      val children = Using.resource(Files.list(entry))(_.toList.asScala)
      children.filterNot(isHidden).foreach(check(_, root, above + real))
    }
  }

  private def hasWildcard(path: Path): Boolean = path.toString.exists("*?[{".contains(_))

  private def isHidden(entry: Path): Boolean =
    Listing.isHidden(entry.getFileName.toString, Files.isDirectory(entry))
}
