package carpool.spark.commit

import java.io.{FileNotFoundException, IOException}
import java.nio.file.attribute.BasicFileAttributes
import java.nio.file.{Files, NoSuchFileException, NotDirectoryException, Path => LocalPath}
import java.nio.file.LinkOption.NOFOLLOW_LINKS

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.fs._
import org.apache.hadoop.fs.viewfs.ViewFileSystem
import org.apache.hadoop.security.UserGroupInformation

/**
 * The calls by which a commit uses a Hadoop file system. Checksum files are listed and moved like
 * any others. A local folder is reached directly, because Hadoop's calls are not atomic there.
 *
 * Whoever may write in a save's folder could put a link there that leads to our other files. So a
 * call that changes files takes a `base`, and follows no symbolic link below it.
 *
 * @param onCall runs as a call begins, so that a watcher can tell a long commit from one that hangs
 */
final class CommitFiles(fileSystem: FileSystem, onCall: () => Unit = () => ()) {
  import CommitFiles._

  val fs: FileSystem = fileSystem match {
    case checksummed: ChecksumFileSystem => checksummed.getRawFileSystem
    case other => other
  }

  /**
   * Whether a folder there is renamed in one step. An object store copies and deletes each file
   * instead, and any file system that is not known to do better is treated as one.
   */
  def hasAtomicRename(existing: Path): Boolean = fs match {
    case _: RawLocalFileSystem => true
    case filter: FilterFileSystem =>
      new CommitFiles(filter.getRawFileSystem).hasAtomicRename(existing)
    case mounts: ViewFileSystem => AtomicSchemes(mounts.resolvePath(existing).toUri.getScheme)
    case _ => AtomicSchemes(fs.getUri.getScheme)
  }

  def exists(path: Path): Boolean = local(path).fold(fs.exists(path)) { file =>
    try { Files.getLastModifiedTime(file, NOFOLLOW_LINKS); true }
    catch { case e: IOException if isMissing(e, file) => false }
  }

  /** By name. Empty if the path is missing or is a file. */
  def list(folder: Path): Seq[Entry] = (local(folder) match {
    case Some(directory) =>
      try
        // Java opens a path to list it, and opening a pipe waits for a writer.
        if (Files.readAttributes(directory, classOf[BasicFileAttributes]).isOther) Nil
        else
          Using
            .resource(Files.list(directory))(_.iterator.asScala.toVector)
            .map(it => Entry(s"${it.getFileName}", !Files.isDirectory(it))(() => Files.size(it)))
      catch { case e: IOException if isMissing(e, directory) => Nil }
    case None =>
      try
        fs.listStatus(folder)
          .toSeq
          .filter(_.getPath.depth > folder.depth)
          .map(status => Entry(status.getPath.getName, status.isFile)(() => status.getLen))
      catch { case _: FileNotFoundException => Nil }
  }).sortBy(_.name)

  /** The files below a folder, relative to it, without those in Carpool's hidden folders. */
  def filesIn(folder: Path): Iterator[String] = entriesIn(folder).map(_._1)

  /** The lengths of [[filesIn]] a folder that no longer changes. */
  def lengthsIn(folder: Path): Map[String, Long] =
    entriesIn(folder).map { case (path, file) => path -> file.length() }.toMap

  private def entriesIn(folder: Path): Iterator[(String, Entry)] =
    list(folder).iterator.filterNot(_.isHiddenFolder).flatMap { entry =>
      if (entry.isFile) Iterator(entry.name -> entry)
      else
        entriesIn(below(folder, entry.name)).map { case (path, file) =>
          s"${entry.name}/$path" -> file
        }
    }

  def isFolder(path: Path): Boolean =
    try local(path).fold(fs.getFileStatus(path).isDirectory)(Files.isDirectory(_))
    catch { case _: FileNotFoundException => false }

  def isLink(path: Path): Boolean = local(path).exists(Files.isSymbolicLink)

  /** A symbolic link among the folders that lead from `base` to `path`. */
  def linkBetween(base: Path, path: Path): Option[Path] =
    Iterator.iterate(path.getParent)(_.getParent).takeWhile(_.depth > base.depth).find(isLink)

  /** The same for all the paths that lead to one folder. */
  def identityOf(folder: Path): AnyRef = local(folder).fold[AnyRef](folder)(_.toRealPath())

  /** A mount or an object store may give our files another owner, so in doubt it makes a file to see. */
  def isAnotherUsers(base: Path, path: Path): Boolean =
    try {
      val owner = ownerOf(path)
      val probe = below(path.getParent, s"${HiddenPrefix}probe-${CommitLock.randomId()}")
      def ownerOfANewFile =
        try { write(base, probe, Array.emptyByteArray); ownerOf(probe) }
        finally delete(base, probe)
      owner != UserGroupInformation.getCurrentUser.getShortUserName && owner != ownerOfANewFile
    } catch { case _: FileNotFoundException | _: NoSuchFileException => false }

  private def ownerOf(path: Path): String =
    local(path).fold(fs.getFileStatus(path).getOwner)(Files.getOwner(_, NOFOLLOW_LINKS).getName)

  /** A common folder is one with the sticky bit, in which nobody can remove another's files. */
  def isAnotherUsersInACommonFolder(path: Path): Boolean =
    try
      local(path) match {
        case Some(file) =>
          (Files.getAttribute(file.getParent, "unix:mode").asInstanceOf[Int] & StickyBit) != 0 &&
          Files.getOwner(file) != Files.getOwner(LocalPath.of("/proc/self"))
        case None =>
          fs.getFileStatus(path.getParent).getPermission.getStickyBit &&
          fs.getFileStatus(path).getOwner != UserGroupInformation.getCurrentUser.getShortUserName
      }
    catch { case _: FileNotFoundException | _: NoSuchFileException => false }

  def makeFolder(folder: Path): Unit =
    if (!fs.mkdirs(folder)) throw new IOException(s"could not make $folder")

  /** Makes any folders above it too. It throws if the file is a symbolic link. */
  def write(base: Path, file: Path, content: Array[Byte]): Unit = local(file) match {
    case Some(target) =>
      fs.mkdirs(file.getParent)
      within(base).write(target, content)
    case None =>
      Using.resource(fs.create(file, true)) { out =>
        out.write(content)
        if (content.nonEmpty && out.hasCapability(StreamCapabilities.HSYNC)) out.hsync()
      }
  }

  def read(file: Path): Array[Byte] = Using.resource(fs.open(file))(_.readAllBytes)

  /**
   * Throws if `from` or the parent of `to` is missing. A plain Hadoop rename would not do: locally
   * it falls back to a copy that makes the parent, and on HDFS it moves into a folder that exists.
   */
  def move(base: Path, from: Path, to: Path): Unit = (local(from), local(to)) match {
    case (Some(source), Some(destination)) => within(base).move(source, destination)
    case _ => FileUtil.rename(fs, from, to, Options.Rename.NONE)
  }

  def delete(base: Path, path: Path): Unit = local(path) match {
    case Some(file) => within(base).delete(file)
    case None =>
      if (!fs.delete(path, true) && exists(path)) throw new IOException(s"could not delete $path")
  }

  def deleteIfEmpty(folder: Path): Unit =
    try local(folder).fold(fs.delete(folder, false))(Files.deleteIfExists)
    catch { case _: IOException => () }

  def syncTree(path: Path): Unit = LocalSync.fileOf(fs, path).foreach(LocalSync.tree)
  def syncFolder(folder: Path): Unit = LocalSync.fileOf(fs, folder).foreach(LocalSync.folder)
  def syncUpwards(folder: Path): Unit = LocalSync.fileOf(fs, folder).foreach(LocalSync.upwards)

  private def within(base: Path) = new LinkFreeFiles(LocalPath.of(base.toUri.getPath))

  /** Each call that lists, moves or deletes files begins here. */
  private def local(path: Path): Option[LocalPath] = {
    onCall()
    Some(fs).collect { case raw: RawLocalFileSystem => raw.pathToFile(path).toPath }
  }
}

object CommitFiles {

  /** Begins the name of every folder that a write needs for itself. */
  val HiddenPrefix = ".carpool-"

  private val AtomicSchemes = Set("file", "hdfs", "webhdfs", "swebhdfs")
  private val StickyBit = 1 << 9

  final case class Entry(name: String, isFile: Boolean)(val length: () => Long) {
    def isHiddenFolder: Boolean = !isFile && name.startsWith(HiddenPrefix)
  }

  /** Unlike Hadoop's constructor, it does not take a colon for the end of a URI's scheme. */
  def below(folder: Path, relative: String): Path =
    if (relative.isEmpty) folder else new Path(folder, new Path(null, null, relative))

  /** Any other failure must not pass for a missing file: recovery decides by what is missing. */
  private def isMissing(failure: IOException, path: LocalPath): Boolean = failure match {
    case _: NoSuchFileException | _: NotDirectoryException => true
    case _ => path.getParent != null && Files.isRegularFile(path.getParent)
  }
}
