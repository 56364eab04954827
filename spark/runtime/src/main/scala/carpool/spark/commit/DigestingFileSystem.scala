package carpool.spark.commit

import java.io.{FileNotFoundException, OutputStream}
import java.net.URI
import java.util.UUID

import scala.collection.concurrent.TrieMap

import carpool.link.Digest
import org.apache.hadoop.fs._
import org.apache.hadoop.fs.permission.FsPermission
import org.apache.hadoop.util.Progressable

/**
 * Passes on what Spark's writers write, and takes its digest on the way. Reading the file back from
 * an object store would put it on the link a second time. It also hides the real file system from
 * Parquet's writer, which on HDFS would pad its row groups, and so differ from the reference.
 */
final class DigestingFileSystem extends FileSystem {
  import DigestingFileSystem._

  override def getScheme: String = Scheme
  override def getUri: URI = URI.create(s"$Scheme:///")
  override def getWorkingDirectory: Path = new Path(getUri)

  override def getDefaultBlockSize(path: Path): Long = {
    val file = fileAt(path)
    file.fs.getDefaultBlockSize(file.path)
  }

  override def create(
      path: Path,
      permission: FsPermission,
      overwrite: Boolean,
      bufferBytes: Int,
      replication: Short,
      blockBytes: Long,
      progress: Progressable
  ): FSDataOutputStream = {
    val file = fileAt(path)
    val copies = file.replicas.getOrElse(file.fs.getDefaultReplication(file.path))
    val out = file.fs.create(file.path, overwrite, bufferBytes, copies, blockBytes)
    new FSDataOutputStream(new Digesting(out, file), null)
  }

  override def getFileStatus(path: Path): FileStatus =
    new FileStatus(fileAt(path).bytes, false, 1, getDefaultBlockSize(path), 0, path)

  override def open(path: Path, bufferBytes: Int): FSDataInputStream = unsupported
  override def listStatus(path: Path): Array[FileStatus] = unsupported
  override def append(path: Path, buffer: Int, progress: Progressable): FSDataOutputStream =
    unsupported
  override def rename(from: Path, to: Path): Boolean = unsupported
  override def delete(path: Path, recursive: Boolean): Boolean = unsupported
  override def mkdirs(path: Path, permission: FsPermission): Boolean = unsupported
  override def setWorkingDirectory(path: Path): Unit = unsupported
}

object DigestingFileSystem {
  private val Scheme = "carpool-digesting"
  private val files = TrieMap.empty[String, File]

  /** A file that one thread is about to write through its [[alias]]. Close it to forget it. */
  final class File(val fs: FileSystem, val path: Path, val replicas: Option[Short])
      extends AutoCloseable {
    private val id = s"${UUID.randomUUID}"
    private[DigestingFileSystem] val hasher = Digest.hasher()
    private[DigestingFileSystem] var count = 0L
    private[DigestingFileSystem] var isComplete = false
    files(id) = this

    def alias: String = s"$Scheme:/$id/${path.getName}"

    def bytes: Long = count

    def digest: Digest = {
      require(isComplete, s"the writer has not closed $path")
      hasher.finish()
    }

    override def close(): Unit = files -= id
  }

  private def fileAt(alias: Path): File =
    files.getOrElse(alias.getParent.getName, throw new FileNotFoundException(s"$alias"))

  private def unsupported =
    throw new UnsupportedOperationException(s"$Scheme can only create files")

  private final class Digesting(out: OutputStream, file: File) extends OutputStream {
    override def write(byte: Int): Unit = write(Array(byte.toByte), 0, 1)

    override def write(bytes: Array[Byte], offset: Int, length: Int): Unit = {
      file.hasher.put(bytes, offset, length)
      file.count += length
      out.write(bytes, offset, length)
    }

    override def flush(): Unit = out.flush()

    override def close(): Unit = {
      out.close()
      file.isComplete = true
    }
  }
}
