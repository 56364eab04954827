package carpool.spark.task

import java.io.{ByteArrayInputStream, IOException, InputStream, SequenceInputStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.locks.ReentrantLock

import scala.jdk.CollectionConverters._

import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.shuffle.worker.storage.Folders
import carpool.spark.columnar.{BlockRuns, ColumnSplit, ShareDivider}
import org.apache.spark.sql.types.StructType

/**
 * A share that is divided into [[ColumnFiles]] for each of its partitions, so that each reducer need not read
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

  /** Guards the stream, which is slow to read. The object's own monitor guards the rest. */
  private val reading = new ReentrantLock
  private var stream = Option.empty[(InputStream, BlockRuns)]
  private var runsTaken = 0
  private var isAllTaken = false

  private val split = new ColumnSplit(schema.size)
  private val files = IndexedSeq.tabulate(partitions)(new ColumnFiles(folder, _, split))
  private var runsWritten = 0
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
      while (!discarded && runsWritten < runsTaken) wait()
      !discarded
    }
  }

  /**
   * The partition's blocks, once [[divide]] has returned true. They are verified, and only these
   * columns of them can be decoded.
   *
   * @param onRead is told how many bytes each read of the files gave
   */
  def open(slot: Int, columns: Array[Int], onRead: Long => Unit): InputStream = {
    val own = files(slot)
    val reader = new own.Reader(columns)
    def read() =
      try reader.next()
      catch {
        case e: IOException =>
          discard()
          throw new StageFailure(
            FailureKind.INPUT,
            s"a partition's file in $folder cannot be read: $e"
          )
      }
    val streams = Iterator
      .unfold(())(_ => Option.when(reader.hasNext)(read() -> ()))
      .tapEach(blocks => onRead(blocks.length))
      .map(new ByteArrayInputStream(_))
    // Closing a SequenceInputStream would read all that is left.
    new SequenceInputStream(streams.asJavaEnumeration) {
      override def close(): Unit = reader.close()
    }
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
    val partsBySlot = for {
      (blocks, slot) <- ShareDivider.divide(schema, partitions, run).asScala.zipWithIndex
      if blocks.nonEmpty
    } yield slot -> split.split(blocks)
    synchronized {
      // Runs are written in their order, so that every file is read from its start to its end.
      while (!discarded && runsWritten < number - 1) wait()
      if (!discarded) {
        for ((slot, parts) <- partsBySlot) files(slot).append(parts)
        runsWritten += 1
        notifyAll()
      }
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
}
