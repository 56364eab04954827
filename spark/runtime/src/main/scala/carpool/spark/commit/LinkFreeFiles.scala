package carpool.spark.commit

import java.io.IOException
import java.nio.channels.Channels
import java.nio.file._
import java.nio.file.LinkOption.NOFOLLOW_LINKS
import java.nio.file.StandardOpenOption.{CREATE, TRUNCATE_EXISTING, WRITE}
import java.nio.file.attribute.{BasicFileAttributeView, PosixFilePermissions}

import scala.jdk.CollectionConverters._
import scala.util.{Try, Using}

/**
 * Changes local files below `base` without following a symbolic link below it, not even one that
 * appears meanwhile. It opens each folder from the one above, and works in the open folders.
 * It never opens `base` itself, which we may be allowed to write but not to read.
 */
private final class LinkFreeFiles(base: Path) {
  import LinkFreeFiles._

  def move(from: Path, to: Path): Unit = at(from) { (source, name) =>
    at(to)(source.move(name, _, _))
  }

  def write(file: Path, content: Array[Byte]): Unit = at(file) { (folder, name) =>
    val options = Set[OpenOption](CREATE, TRUNCATE_EXISTING, WRITE, NOFOLLOW_LINKS)
    val channel = folder.newByteChannel(name, options.asJava, OnlyWeMayWrite)
    Using.resource(Channels.newOutputStream(channel))(_.write(content))
  }

  /** Deletes as much as it can of a file or a whole folder, and throws if any of it is left. */
  def delete(path: Path): Unit = unlessMissing(at(path)(deleteIn))

  /** Gives `body` an open folder, and the name that the path has for it. */
  private def at(path: Path)(body: (OpenFolder, Path) => Unit): Unit = Using.Manager { use =>
    val names = base.relativize(path).asScala.toSeq
    // An open folder takes an absolute name as it is, so any folder will do for the first step.
    val steps = base.resolve(names.head) +: names.tail
    val root = use(Files.newDirectoryStream(base.getRoot)).asInstanceOf[OpenFolder]
    body(steps.init.foldLeft(root)((folder, name) => use(open(folder, name))), steps.last)
  }.get
}

private object LinkFreeFiles {
  private type OpenFolder = SecureDirectoryStream[Path]

  private val OnlyWeMayWrite =
    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r--r--"))

  private def deleteIn(parent: OpenFolder, name: Path): Unit = unlessMissing {
    if (!isFolder(parent, name)) parent.deleteFile(name)
    else {
      val outcomes = Try(Using.resource(open(parent, name)) { folder =>
        val names =
          try folder.asScala.map(_.getFileName).toVector
          catch { case e: DirectoryIteratorException => throw e.getCause }
        names.map(child => Try(deleteIn(folder, child))).foreach(_.get)
      })
      try parent.deleteDirectory(name)
      catch { case e: IOException => outcomes.get; throw e }
    }
  }

  /** It looks first, because opening a pipe waits for a writer. */
  private def open(parent: OpenFolder, name: Path): OpenFolder =
    if (isFolder(parent, name)) parent.newDirectoryStream(name, NOFOLLOW_LINKS)
    else throw new NotDirectoryException(s"$name")

  private def isFolder(parent: OpenFolder, name: Path): Boolean = parent
    .getFileAttributeView(name, classOf[BasicFileAttributeView], NOFOLLOW_LINKS)
    .readAttributes
    .isDirectory

  private def unlessMissing(step: => Unit): Unit =
    try step
    catch { case _: NoSuchFileException | _: NotDirectoryException => () }
}
