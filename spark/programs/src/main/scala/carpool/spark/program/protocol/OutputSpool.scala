package carpool.spark.program.protocol

import java.nio.ByteBuffer
import java.nio.channels.FileChannel
import java.nio.file.{Files, Path}
import java.nio.file.StandardOpenOption._

import scala.util.Using

import carpool.link.Digest
import carpool.spark.scratch.DamagedFileException

/** A program's standard output, in a temporary file that has no name. For one thread at a time. */
final class OutputSpool extends AutoCloseable {
  private val file =
    FileChannel.open(Files.createTempFile("printed", ""), READ, WRITE, DELETE_ON_CLOSE)
  private val hasher = Digest.hasher()
  private lazy val digest = hasher.finish()
  private var length = 0L

  def size: Long = length

  def append(bytes: Array[Byte]): Unit = {
    OutputSpool.writeAll(ByteBuffer.wrap(bytes), file)
    hasher.put(bytes, 0, bytes.length)
    length += bytes.length
  }

  /** Has `store` keep the bytes, which take no heap, and verifies what it has kept. */
  def storeWith[T](store: ByteBuffer => T)(digestOf: T => Digest): T = {
    def damage = new DamagedFileException("what the program printed has changed")
    if (file.size != length) throw damage
    val stored = store(file.map(FileChannel.MapMode.READ_ONLY, 0, length))
    if (digestOf(stored) != digest) throw damage
    stored
  }

  def copyTo(target: Path): Unit = storeWith { bytes =>
    Using.resource(FileChannel.open(target, CREATE, WRITE, TRUNCATE_EXISTING)) {
      OutputSpool.writeAll(bytes, _)
    }
  }(_ => Digest.of(target))

  /** A mapping would otherwise keep the disk's space until it is garbage. */
  override def close(): Unit = if (file.isOpen) Using.resource(file)(_.truncate(0))
}

private object OutputSpool {
  private def writeAll(bytes: ByteBuffer, to: FileChannel): Unit =
    while (bytes.hasRemaining) to.write(bytes)
}
