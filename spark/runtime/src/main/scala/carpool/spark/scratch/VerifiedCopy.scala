package carpool.spark.scratch

import java.io.{InputStream, OutputStream}
import java.nio.file.{Files, Path}

import scala.collection.concurrent.TrieMap
import scala.collection.mutable
import scala.util.Using

import carpool.link.Digest
import org.apache.hadoop.fs.{Path => HadoopPath}

/**
 * A local copy of a file, for a reader of Spark's that must seek in it. The checksums of its blocks
 * stay in memory until it is closed, and [[VerifiedFileSystem]] compares each block that it reads.
 */
final class VerifiedCopy private (file: Path, val bytes: Long, checksums: Array[Long])
    extends AutoCloseable {
  import VerifiedCopy._

  copies(file) = this

  /** Whoever reads it by this name gets no byte that the disk has changed. */
  def path: HadoopPath = VerifiedFileSystem.pathOf(file)

  private[scratch] def requireLength(found: Long): Unit = if (found != bytes) throw damage(file)

  private[scratch] def requireBlock(index: Int, block: Array[Byte]): Unit =
    if (Digest.of(block).low != checksums(index)) throw damage(file)

  /** Deletes the file. */
  override def close(): Unit = {
    copies.remove(file)
    Files.deleteIfExists(file)
  }
}

object VerifiedCopy {
  private[scratch] val BlockBytes = 64 << 10

  private val copies = TrieMap.empty[Path, VerifiedCopy]

  /** Writes the copy, from a stream that is itself verified. */
  def write(file: Path, source: InputStream): VerifiedCopy =
    Using.resource(Files.newOutputStream(file))(out => scan(file, source, out, None))

  /** Takes over a file that is already there, and should have that digest. */
  def adopt(file: Path, digest: Digest): VerifiedCopy = Using.resource(Files.newInputStream(file)) {
    scan(file, _, OutputStream.nullOutputStream(), Some(digest))
  }

  private[scratch] def at(file: Path): Option[VerifiedCopy] = copies.get(file)

  private def scan(file: Path, in: InputStream, out: OutputStream, digest: Option[Digest]) = {
    val (whole, checksums) = (Digest.hasher(), mutable.ArrayBuilder.make[Long])
    val block = new Array[Byte](BlockBytes)
    var bytes = 0L
    for (length <- Iterator.continually(in.readNBytes(block, 0, BlockBytes)).takeWhile(_ > 0)) {
      if (digest.nonEmpty) whole.put(block, 0, length)
      checksums += Digest.of(block, 0, length).low
      out.write(block, 0, length)
      bytes += length
    }
    if (digest.exists(_ != whole.finish())) throw damage(file)
    new VerifiedCopy(file.toAbsolutePath.normalize, bytes, checksums.result())
  }

  private def damage(file: Path) = new DamagedFileException(s"$file has changed")
}
