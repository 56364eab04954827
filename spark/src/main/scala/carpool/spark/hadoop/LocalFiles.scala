package carpool.spark.hadoop

import java.io.{File, IOException}

import org.apache.hadoop.fs.{FileStatus, LocalFileSystem, Path}

/** Hadoop's local file system, less two of its habits. */
final class LocalFiles extends LocalFileSystem {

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
