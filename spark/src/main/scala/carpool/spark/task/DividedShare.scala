package carpool.spark.task

import java.io.{
  ByteArrayInputStream,
  IOException,
  InputStream,
  RandomAccessFile,
  SequenceInputStream
}
import java.nio.file.{Files, Path}
import java.util.concurrent.locks.ReentrantLock

import scala.collection.mutable
import scala.jdk.CollectionConverters._
import scala.util.Using

import carpool.link.Digest
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.Blame
import carpool.shuffle.worker.Folders
import carpool.spark.columnar.{BlockRuns, ShareDivider}
import org.apache.spark.sql.types.StructType

/**
 * A share that is divided into a file for each of its partitions, so that each reducer need not read
 * all of it. The tasks that want it divide it together: each takes the next run of blocks from one
 * stream, so the share is read once and in order. Thread-safe.
 *
 * @param folder does not exist yet
 */
private final class DividedShare(
    folder: Path,
    schema: StructType,
    partitions: Int,
    openShare: () => InputStream,
    runBytes: Int = DividedShare.RunBytes
) {
  import DividedShare._

  /** Guards the stream, which is slow to read. The object's own monitor guards the rest. */
  private val reading = new ReentrantLock
  private var stream = Option.empty[(InputStream, BlockRuns)]
  private var runsTaken = 0
  private var isAllTaken = false

  private val fileBytes = new Array[Long](partitions)
  private val extentsByRun = mutable.TreeMap.empty[Int, IndexedSeq[Extent]]
  @volatile private var discarded = false

  def isDiscarded: Boolean = discarded

  /**
   * Helps to divide the share, and returns true once all of it is divided. It returns false if the
   * share was discarded first. Any failure discards it, since a run may then be lost.
   *
   * @param check is called between runs, and may throw to leave the rest to other tasks
   */
  def divide(check: () => Unit): Boolean = {
    while (!discarded && { check(); orDiscard(divideNextRun()) }) {}
    synchronized {
      while (!discarded && extentsByRun.size < runsTaken) wait()
      !discarded
    }
  }

  /** The partition's blocks, once [[divide]] has returned true. Each extent is verified. */
  def open(slot: Int): InputStream = {
    val extents = synchronized(extentsByRun.values.map(_(slot)).toVector).filter(_.length > 0)
    val streams = extents.iterator.map(extent => new ByteArrayInputStream(read(slot, extent)))
    // Closing a SequenceInputStream would read all that is left.
    new SequenceInputStream(streams.asJavaEnumeration) { override def close(): Unit = () }
  }

  /** Deletes the files. Tasks that are reading them fail, and are run again. */
  def discard(): Unit = {
    synchronized {
      discarded = true
      notifyAll()
    }
    whileReading(closeStream())
    // What cannot be deleted now goes when the node's scratch folder is next swept.
    try synchronized(Folders.delete(folder))
    catch { case _: IOException => }
  }

  private def divideNextRun(): Boolean = takeRun().exists { case (number, run) =>
    val divided = ShareDivider.divide(schema, partitions, run).asScala.toIndexedSeq
    val extents = divided.zipWithIndex.map { case (blocks, slot) => append(slot, blocks) }
    synchronized {
      extentsByRun(number) = extents
      notifyAll()
    }
    true
  }

  private def takeRun(): Option[(Int, Array[Byte])] = whileReading {
    if (isAllTaken || discarded) None
    else {
      if (stream.isEmpty) {
        Files.createDirectories(folder)
        val in = openShare()
        stream = Some(in -> new BlockRuns(in, schema.size))
      }
      // A read that fails leaves the stream at an unknown place, so no other task may go on with it.
      val run = orDiscard(stream.get._2.next(runBytes))
      isAllTaken = run.isEmpty
      if (isAllTaken) closeStream()
      Option.when(run.nonEmpty)(synchronized { runsTaken += 1; runsTaken } -> run)
    }
  }

  private def closeStream(): Unit = {
    stream.foreach(_._1.close())
    stream = None
  }

  private def append(slot: Int, blocks: Array[Byte]): Extent = {
    val (file, offset) = synchronized {
      if (discarded) throw new IOException("the divided share was discarded")
      fileBytes(slot) += blocks.length
      new RandomAccessFile(fileOf(slot), "rw") -> (fileBytes(slot) - blocks.length)
    }
    Using.resource(file) { _ =>
      file.seek(offset)
      file.write(blocks)
    }
    Extent(offset, blocks.length, Digest.of(blocks))
  }

  private def read(slot: Int, extent: Extent): Array[Byte] =
    try
      Using.resource(new RandomAccessFile(fileOf(slot), "r")) { file =>
        val blocks = new Array[Byte](extent.length)
        file.seek(extent.offset)
        file.readFully(blocks)
        if (Digest.of(blocks) != extent.digest) throw new IOException("its bytes have changed")
        blocks
      }
    catch {
      case e: IOException =>
        discard()
        throw new StageFailure(Blame.INPUT, s"a partition's file in $folder cannot be read: $e")
    }

  private def fileOf(slot: Int) = folder.resolve(slot.toString).toFile

  private def orDiscard[T](step: => T): T =
    try step
    catch {
      case failure: Throwable =>
        discard()
        throw failure
    }

  private def whileReading[T](step: => T): T = {
    reading.lock()
    try step
    finally reading.unlock()
  }
}

private object DividedShare {

  /** Enough rows to fill a large block for each of 16 partitions. */
  private val RunBytes = 8 << 20

  /** Where one run's rows for a partition lie in that partition's file. */
  private final case class Extent(offset: Long, length: Int, digest: Digest)
}
