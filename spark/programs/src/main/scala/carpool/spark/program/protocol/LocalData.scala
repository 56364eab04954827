package carpool.spark.program.protocol

import java.io.{IOException, RandomAccessFile}
import java.nio.file.Files

import scala.collection.mutable

import carpool.link.Digest
import carpool.metadata.common.UserError

/** Bytes that a host keeps for a stage's tasks. A task gets the bytes, wherever they are kept. */
sealed trait HeldBytes extends Serializable {
  def get: Array[Byte]
}

/**
 * Keeps the code and the inputs of one program's stages, which hold its local data. A program must
 * not be able to exhaust the memory of a driver that runs other jobs too, so whatever exceeds
 * `memoryBytes` goes to a temporary file. Thread-safe.
 */
private[spark] final class LocalData(memoryBytes: Long) extends AutoCloseable {
  import LocalData._

  /** Stages with one id share one run, which may be bound to the bytes of any of them. */
  private final class Entry {
    var users = 0
    var bytesInMemory = 0L
    val files = mutable.Buffer.empty[RandomAccessFile]
  }

  private val entries = mutable.Map.empty[Digest, Entry]
  private var usedBytes = 0L

  /** Keeps the parts until the stage has been released as often as it was held. */
  def hold(stage: Digest, parts: IndexedSeq[Array[Byte]]): IndexedSeq[HeldBytes] = synchronized {
    val entry = entries.getOrElse(stage, new Entry)
    val bytes = parts.map(_.length.toLong).sum
    val held = if (usedBytes + bytes <= memoryBytes) {
      usedBytes += bytes
      entry.bytesInMemory += bytes
      parts.map(new InMemory(_))
    } else spill(parts, entry)
    entry.users += 1
    entries(stage) = entry
    held
  }

  def release(stage: Digest): Unit = synchronized {
    for (entry <- entries.get(stage)) {
      entry.users -= 1
      if (entry.users == 0) discard(stage)
    }
  }

  override def close(): Unit = synchronized(entries.keys.toSeq.foreach(discard))

  private def discard(stage: Digest): Unit = for (entry <- entries.remove(stage)) {
    usedBytes -= entry.bytesInMemory
    entry.files.foreach(file => file.synchronized(file.close()))
  }

  /** The file has no name once it is open, so no crash leaves it behind. */
  private def spill(parts: IndexedSeq[Array[Byte]], entry: Entry): IndexedSeq[HeldBytes] = {
    var opened = Option.empty[RandomAccessFile]
    try {
      val path = Files.createTempFile("local-data", null)
      try opened = Some(new RandomAccessFile(path.toFile, "rw"))
      finally Files.delete(path)
      val file = opened.get
      val held = parts.map { part =>
        val offset = file.getFilePointer
        file.write(part)
        new InFile(file, offset, part.length, Digest.of(part))
      }
      entry.files += file
      held
    } catch {
      case e: IOException =>
        opened.foreach(_.close())
        throw new UserError(
          s"the driver's disk cannot keep the program's local data ($e): put that in a table"
        )
    }
  }
}

private object LocalData {
  private final class InMemory(val get: Array[Byte]) extends HeldBytes

  private final class InFile(file: RandomAccessFile, offset: Long, length: Int, digest: Digest)
      extends HeldBytes {
    override def get: Array[Byte] = {
      val bytes = new Array[Byte](length)
      file.synchronized {
        file.seek(offset)
        file.readFully(bytes)
      }
      if (Digest.of(bytes) != digest)
        throw new IOException("the program's local data was damaged on the driver's disk")
      bytes
    }

    /** Java's serialization calls this. */
    protected def writeReplace(): AnyRef = new InMemory(get)
  }
}
