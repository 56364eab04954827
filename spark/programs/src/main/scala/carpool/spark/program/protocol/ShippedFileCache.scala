package carpool.spark.program.protocol

import java.io.{ByteArrayInputStream, IOException}
import java.nio.channels.FileChannel
import java.nio.file.StandardOpenOption.{CREATE, WRITE}
import java.nio.file.attribute.FileTime
import java.nio.file.{Files, Path}
import java.time.{Duration, Instant}

import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.shuffle.worker.storage.Folders
import carpool.metadata.spec.StoredFile
import carpool.spark.task.BlockSource

/**
 * Keeps the large files that programs ship, such as Iceberg's jar, so that each crosses the link
 * once to a node, and not once for each job. Several processes may share a folder.
 * Every copy is verified as it is read. See journal/starting-programs.md.
 */
final class ShippedFileCache(folder: Path, maxBytes: Long = ShippedFileCache.MaxBytes) {
  import ShippedFileCache._

  def source(file: StoredFile, origin: BlockSource): BlockSource =
    if (file.bytes < MinFileBytes || file.bytes > maxBytes) origin
    else () => new ByteArrayInputStream(read(file, origin))

  private def read(file: StoredFile, origin: BlockSource): Array[Byte] = {
    val copy = folder.resolve(file.digest.hex)
    def kept = orNone(Files.readAllBytes(copy)).filter(Digest.of(_) == file.digest)
    lazy val fetched = Using.resource(origin.open())(_.readAllBytes())
    val bytes = kept.getOrElse {
      // Programs that start together take turns, so that only the first fetches it.
      orNone(inTurn(kept.getOrElse { keep(copy, fetched); fetched })).getOrElse(fetched)
    }
    orNone(Files.setLastModifiedTime(copy, FileTime.from(Instant.now)))
    bytes
  }

  /** A process holds a file's lock for all its threads, so those take turns first. */
  private def inTurn[T](body: => T): T = ShippedFileCache.synchronized {
    Files.createDirectories(folder)
    Using.resource(FileChannel.open(folder.resolve(LockName), CREATE, WRITE)) { lock =>
      lock.lock()
      body
    }
  }

  /** Evicts the files that were used longest ago. It leaves a disk that is nearly full alone. */
  private def keep(copy: Path, bytes: Array[Byte]): Unit = {
    val others = Folders.list(folder).asScala.filter(it => it != copy && !it.endsWith(LockName))
    val oldest = Instant.now.minus(MaxIdle)
    var room = maxBytes - bytes.length
    for (other <- others.sortBy(Files.getLastModifiedTime(_)).reverse) {
      room -= Files.size(other)
      if (room < 0 || Files.getLastModifiedTime(other).toInstant.isBefore(oldest))
        Files.delete(other)
    }
    if (folder.toFile.getUsableSpace > 4 * maxBytes) Files.write(copy, bytes)
  }
}

object ShippedFileCache {

  /** A library may come in many small jars, as Delta Lake does. */
  private val MinFileBytes = 256L << 10
  private val MaxBytes = 512L << 20
  private val MaxIdle = Duration.ofDays(8)
  private val FolderName = "shipped-files"
  private val LockName = "lock"

  def ofThisNode: ShippedFileCache =
    new ShippedFileCache(folderFor(Path.of(sys.props("java.io.tmpdir")).toAbsolutePath))

  /**
   * A node's executors and programs have their temporary folders within its scratch folder, and share
   * one cache there. Any other process, such as the reference, has its own.
   */
  private[protocol] def folderFor(temp: Path): Path = Iterator
    .iterate(temp)(_.getParent)
    .takeWhile(_ != null)
    .take(3)
    .find { it =>
      it.endsWith("scratch") && Seq("blobs", "logs").map(it.resolveSibling).exists(Files.exists(_))
    }
    .getOrElse(temp)
    .resolve(FolderName)

  /** The cache is only an aid, so its disk's failures are misses. */
  private def orNone[T](step: => T): Option[T] =
    try Some(step)
    catch { case _: IOException => None }
}
