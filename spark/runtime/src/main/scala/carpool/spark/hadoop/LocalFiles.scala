package carpool.spark.hadoop

import java.io.{File, IOException}
import java.nio.file.{Files, Path => LocalPath}

import org.apache.hadoop.fs.{FSDataInputStream, FileStatus, LocalFileSystem, Path}

import carpool.metadata.common.UserError

/** Hadoop's local file system, less two of its habits. */
final class LocalFiles extends LocalFileSystem {

  @volatile private var root = Option.empty[LocalPath]

  /** From now on, only files that really are in this folder can be opened. */
  def confineTo(folder: LocalPath): Unit = root = Some(folder)

  override def open(file: Path, bufferSize: Int): FSDataInputStream = {
    val named = pathToFile(file).toPath
    for (folder <- root if Files.exists(named) && !named.toRealPath().startsWith(folder))
      throw LocalFiles.outsideTheSource(named, named.toRealPath())
    super.open(file, bufferSize)
  }

  /** Hadoop would take a colon in the name for the end of a URI's scheme. */
  override def getChecksumFile(file: Path): Path =
    new Path(file.getParent, s"./.${file.getName}.crc")

  /** Hadoop would silently leave out what it can't open, and a table would lack those rows. */
  override def listStatus(folder: Path): Array[FileStatus] = {
    val entries = Option(pathToFile(folder).listFiles).getOrElse(Array.empty[File])
    entries.find(entry => !entry.isHidden && !entry.exists).foreach { entry =>
      throw new IOException(s"$entry is a broken link, or its name is not UTF-8")
    }
    super.listStatus(folder)
  }
}

object LocalFiles {
  def outsideTheSource(link: LocalPath, target: LocalPath): UserError = new UserError(
    s"$link leads out of the source, to $target; remove the link, or give --follow-links"
  )
}
