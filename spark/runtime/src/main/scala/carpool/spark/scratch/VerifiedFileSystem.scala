package carpool.spark.scratch

import java.io.{FileNotFoundException, RandomAccessFile}
import java.net.URI
import java.nio.file.{Files, Path}

import scala.jdk.CollectionConverters._

import carpool.shuffle.worker.storage.Folders
import org.apache.hadoop.fs.{Path => HadoopPath, _}
import org.apache.hadoop.fs.permission.FsPermission
import org.apache.hadoop.util.Progressable

/** Shows this process's [[VerifiedCopy]]s, and their folders, to Hadoop. It cannot write. */
final class VerifiedFileSystem extends FileSystem {
  import VerifiedFileSystem._

  override def getScheme: String = Scheme
  override def getUri: URI = URI.create(s"$Scheme:///")
  override def getWorkingDirectory: HadoopPath = pathOf(Path.of("/"))

  override def open(path: HadoopPath, bufferBytes: Int): FSDataInputStream = {
    val file = local(path)
    new FSDataInputStream(new Blocks(copyAt(file), new RandomAccessFile(file.toFile, "r")))
  }

  override def getFileStatus(path: HadoopPath): FileStatus = {
    val file = local(path)
    val isFolder = Files.isDirectory(file)
    val bytes = if (isFolder) 0 else copyAt(file).bytes
    new FileStatus(bytes, isFolder, 1, getDefaultBlockSize(path), 0, pathOf(file))
  }

  override def listStatus(path: HadoopPath): Array[FileStatus] =
    if (!Files.isDirectory(local(path))) Array(getFileStatus(path))
    else Folders.list(local(path)).asScala.map(file => getFileStatus(pathOf(file))).toArray

  override def create(
      path: HadoopPath,
      permission: FsPermission,
      overwrite: Boolean,
      bufferBytes: Int,
      replication: Short,
      blockBytes: Long,
      progress: Progressable
  ): FSDataOutputStream = readOnly

  override def append(path: HadoopPath, buffer: Int, progress: Progressable): FSDataOutputStream =
    readOnly

  override def rename(from: HadoopPath, to: HadoopPath): Boolean = readOnly
  override def delete(path: HadoopPath, recursive: Boolean): Boolean = readOnly
  override def mkdirs(path: HadoopPath, permission: FsPermission): Boolean = readOnly
  override def setWorkingDirectory(path: HadoopPath): Unit = readOnly
}

object VerifiedFileSystem {
  private val Scheme = "carpool-verified"

  def pathOf(file: Path): HadoopPath =
    new HadoopPath(new URI(Scheme, null, s"${file.toAbsolutePath}", null, null))

  private def local(path: HadoopPath) = Path.of(path.toUri.getPath).normalize

  private def copyAt(file: Path) =
    VerifiedCopy.at(file).getOrElse(throw new FileNotFoundException(s"$file"))

  private def readOnly = throw new UnsupportedOperationException(s"$Scheme is only for reading")

  private final class Blocks(copy: VerifiedCopy, file: RandomAccessFile) extends FSInputStream {
    import VerifiedCopy.BlockBytes

    private var position = 0L
    private var heldIndex = -1
    private var held = Array.emptyByteArray

    override def getPos: Long = position
    override def seek(target: Long): Unit = position = target
    override def seekToNewSource(target: Long): Boolean = false
    override def close(): Unit = file.close()

    override def read(): Int = {
      val one = new Array[Byte](1)
      if (read(one, 0, 1) < 0) -1 else one(0) & 0xff
    }

    override def read(target: Array[Byte], offset: Int, length: Int): Int =
      if (length == 0) 0
      else if (position >= copy.bytes) -1
      else {
        val (index, start) = ((position / BlockBytes).toInt, (position % BlockBytes).toInt)
        if (index != heldIndex) hold(index)
        val count = length.min(held.length - start)
        System.arraycopy(held, start, target, offset, count)
        position += count
        count
      }

    private def hold(index: Int): Unit = {
      val start = index.toLong * BlockBytes
      val block = new Array[Byte]((copy.bytes - start).min(BlockBytes.toLong).toInt)
      copy.requireLength(file.length)
      file.seek(start)
      file.readFully(block)
      copy.requireBlock(index, block)
      held = block
      heldIndex = index
    }
  }
}
