package carpool.spark.program.protocol

import java.io.IOException
import java.nio.channels.FileChannel
import java.nio.file.LinkOption.NOFOLLOW_LINKS
import java.nio.file.StandardOpenOption.{CREATE, WRITE}
import java.nio.file.attribute.FileTime
import java.nio.file.{Files, Path}
import java.time.Instant

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.node.process.Jvm
import carpool.node.program.ProgramSupervisor
import carpool.shuffle.worker.storage.Folders

/**
 * Keeps the packed Python environments that were unpacked last, since a night's jobs ship the same
 * few. A job gets hard links, so it may add and delete files, and eviction takes nothing from it.
 * Every file is verified each time. Several processes may share a folder. See journal/spark-submit.md.
 */
private final class EnvironmentCache(folder: Path, minFreeBytes: Long = 8L << 30) {
  import EnvironmentCache._

  /** @param unpack makes `into` from the archive */
  def provide(archive: Digest, into: Path)(unpack: => Unit): Unit = {
    val entry = folder.resolve(archive.hex)
    val (tree, seal) = (entry.resolve("files"), entry.resolve("digest"))
    val isKept = inTurn {
      Files.setLastModifiedTime(entry, FileTime.from(Instant.now))
      Files.readString(seal) == link(tree, into)
    }
    if (!isKept) {
      Folders.delete(into)
      unpack
      inTurn {
        Folders.delete(entry)
        val hasRoom = folder.toFile.getUsableSpace > minFreeBytes
        val others = Folders.list(folder).asScala.filter(Files.isDirectory(_))
        others
          .sortBy(Files.getLastModifiedTime(_))
          .dropRight(if (hasRoom) MaxEntries - 1 else 0)
          .foreach(Folders.delete)
        if (hasRoom) Files.writeString(seal, link(into, tree))
        hasRoom
      }
    }
  }

  /** The cache is only an aid, so it gives false if its disk fails. */
  private def inTurn(body: => Boolean): Boolean = EnvironmentCache.synchronized {
    try {
      Files.createDirectories(folder)
      Using.resource(FileChannel.open(folder.resolve("lock"), CREATE, WRITE)) { lock =>
        lock.lock()
        body
      }
    } catch { case _: IOException | _: java.io.UncheckedIOException => false }
  }
}

private object EnvironmentCache {
  private val MaxEntries = 4

  /** In the folder for temporary files of this process, or of its parent if that outlives it. */
  def ofThisProcess: EnvironmentCache = {
    val temp = Path.of(sys.props("java.io.tmpdir"))
    val isChild =
      Seq(ProgramSupervisor.SPARE_PROPERTY, Jvm.PROGRAM_EXECUTOR_PROPERTY).exists(
        sys.props.contains
      )
    new EnvironmentCache((if (isChild) temp.getParent else temp).resolve("environments"))
  }

  /** Gives a digest of all that it has linked. */
  private def link(from: Path, to: Path): String = {
    val files = Using.resource(Files.walk(from))(_.sorted.toList.asScala)
    val lines = files.map { file =>
      val (name, copy) = (from.relativize(file), to.resolve(from.relativize(file)))
      val content =
        if (Files.isSymbolicLink(file))
          Files.readSymbolicLink(Files.copy(file, copy, NOFOLLOW_LINKS))
        else if (Files.isDirectory(file)) { Files.createDirectories(copy); "folder" }
        else s"${Digest.of(Files.createLink(copy, file))} ${Files.isExecutable(file)}"
      s"$name $content"
    }
    Digest.of(lines.mkString("\n").getBytes).hex
  }
}
