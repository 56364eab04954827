package carpool.spark.programs

import java.io.{FileNotFoundException, IOException}
import java.nio.channels.Channels
import java.nio.file.attribute.{BasicFileAttributes, PosixFilePermissions}
import java.nio.file.{Files, NoSuchFileException, NotDirectoryException, Path => LocalPath}
import java.nio.file.{OpenOption, SecureDirectoryStream}
import java.nio.file.LinkOption.NOFOLLOW_LINKS
import java.nio.file.StandardCopyOption.ATOMIC_MOVE
import java.nio.file.StandardOpenOption.{CREATE, TRUNCATE_EXISTING, WRITE}

import scala.jdk.CollectionConverters._
import scala.util.Using

import org.apache.hadoop.fs._
import org.apache.hadoop.security.UserGroupInformation

/**
 * The calls by which a commit uses a Hadoop file system. Checksum files are listed and moved like
 * any others. A local folder is reached directly, because Hadoop's calls are not atomic there.
 */
private final class CommitFiles(fileSystem: FileSystem) {
  import CommitFiles._

  val fs: FileSystem = fileSystem match {
    case checksummed: ChecksumFileSystem => checksummed.getRawFileSystem
    case other => other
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
            .map(file => Entry(s"${file.getFileName}", !Files.isDirectory(file)))
      catch { case e: IOException if isMissing(e, directory) => Nil }
    case None =>
      try
        fs.listStatus(folder)
          .toSeq
          .filter(_.getPath.depth > folder.depth)
          .map(status => Entry(status.getPath.getName, status.isFile))
      catch { case _: FileNotFoundException => Nil }
  }).sortBy(_.name)

  /** The files below a folder, relative to it, without those in Carpool's hidden folders. */
  def filesIn(folder: Path): Iterator[String] =
    list(folder).iterator.filterNot(_.name.startsWith(HiddenPrefix)).flatMap { entry =>
      if (entry.isFile) Iterator(entry.name)
      else filesIn(below(folder, entry.name)).map(name => s"${entry.name}/$name")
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
  def isAnotherUsers(path: Path): Boolean =
    try {
      val owner = ownerOf(path)
      val probe = below(path.getParent, s"${HiddenPrefix}probe-${CommitLock.randomId()}")
      def ownerOfANewFile =
        try { write(probe, Array.emptyByteArray); ownerOf(probe) }
        finally delete(probe)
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
  def write(file: Path, content: Array[Byte]): Unit = local(file) match {
    case Some(target) =>
      fs.mkdirs(file.getParent)
      val options = Set[OpenOption](CREATE, TRUNCATE_EXISTING, WRITE, NOFOLLOW_LINKS)
      val channel = Files.newByteChannel(target, options.asJava, OnlyWeMayWrite)
      Using.resource(Channels.newOutputStream(channel))(_.write(content))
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
  def move(from: Path, to: Path): Unit = (local(from), local(to)) match {
    case (Some(source), Some(destination)) => Files.move(source, destination, ATOMIC_MOVE)
    case _ => FileUtil.rename(fs, from, to, Options.Rename.NONE)
  }

  /**
   * A [[move]] that follows no symbolic link below `base`, not even one that appears while it runs.
   * It opens each folder from the one above, and renames between the open folders.
   */
  def moveWithin(base: Path, from: Path, to: Path): Unit = (local(from), local(to)) match {
    case (Some(source), Some(destination)) =>
      Using.Manager { use =>
        val top = LocalPath.of(base.toUri.getPath)
        val opened = use(Files.newDirectoryStream(top)).asInstanceOf[OpenFolder]
        def folderOf(file: LocalPath) =
          top.relativize(file).asScala.toSeq.init.foldLeft(opened) { (folder, name) =>
            use(folder.newDirectoryStream(name, NOFOLLOW_LINKS))
          }
        folderOf(source).move(source.getFileName, folderOf(destination), destination.getFileName)
      }.get
    case _ => move(from, to)
  }

  def delete(path: Path): Unit =
    if (!fs.delete(path, true) && exists(path)) throw new IOException(s"could not delete $path")

  def deleteIfEmpty(folder: Path): Unit =
    try local(folder).fold(fs.delete(folder, false))(Files.deleteIfExists)
    catch { case _: IOException => () }

  def syncTree(path: Path): Unit = LocalSync.fileOf(fs, path).foreach(LocalSync.tree)
  def syncFolder(folder: Path): Unit = LocalSync.fileOf(fs, folder).foreach(LocalSync.folder)
  def syncUpwards(folder: Path): Unit = LocalSync.fileOf(fs, folder).foreach(LocalSync.upwards)

  private def local(path: Path): Option[LocalPath] =
    Some(fs).collect { case raw: RawLocalFileSystem => raw.pathToFile(path).toPath }
}

private object CommitFiles {

  /** Begins the name of every folder that a write needs for itself. */
  val HiddenPrefix = ".carpool-"

  private type OpenFolder = SecureDirectoryStream[LocalPath]

  private val StickyBit = 1 << 9
  private val OnlyWeMayWrite =
    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r--r--"))

  final case class Entry(name: String, isFile: Boolean)

  /** Unlike Hadoop's constructor, it does not take a colon for the end of a URI's scheme. */
  def below(folder: Path, relative: String): Path =
    if (relative.isEmpty) folder else new Path(folder, new Path(null, null, relative))

  /** Any other failure must not pass for a missing file: recovery decides by what is missing. */
  private def isMissing(failure: IOException, path: LocalPath): Boolean = failure match {
    case _: NoSuchFileException | _: NotDirectoryException => true
    case _ => path.getParent != null && Files.isRegularFile(path.getParent)
  }
}
