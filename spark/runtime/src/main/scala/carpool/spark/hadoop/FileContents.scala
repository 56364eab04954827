package carpool.spark.hadoop

import scala.collection.concurrent.TrieMap
import scala.util.Using

import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}

import carpool.link.Digest
import carpool.metadata.common.UserError

/** Takes the digests of files. It reads a file again unless that cannot have changed. Thread-safe. */
final class FileContents {
  import FileContents._

  private val known = TrieMap.empty[Path, Content]

  /** The file as it is now. Throws a `UserError` if it cannot be read, or changes meanwhile. */
  def of(path: Path, conf: Configuration): Content = {
    val (status, version) = look(path, conf)
    known.get(path).filter(_.version == version.hash).getOrElse {
      val content = Content(path, status, version.hash, read(path, conf))
      content.requireUnchanged(conf)
      if (version.isReliable) known(path) = content
      content
    }
  }
}

object FileContents {
  private val BufferBytes = 1 << 16

  final case class Content(path: Path, status: FileStatus, version: Long, digest: Digest) {
    def identity: String = s"$path $digest"

    def requireUnchanged(conf: Configuration): Unit =
      if (look(path, conf)._2.hash != version)
        throw new UserError(s"$path changed while it was read")
  }

  private def look(path: Path, conf: Configuration) = FileSystems.explaining("open", s"$path") {
    val files = path.getFileSystem(conf)
    val status = files.getFileStatus(path)
    status -> FileVersion.of(files, status)
  }

  private def read(path: Path, conf: Configuration) = FileSystems.explaining("read", s"$path") {
    Using.resource(path.getFileSystem(conf).open(path)) { in =>
      val (hasher, buffer) = (Digest.hasher, new Array[Byte](BufferBytes))
      Iterator.continually(in.read(buffer)).takeWhile(_ >= 0).foreach(hasher.put(buffer, 0, _))
      hasher.finish
    }
  }
}
