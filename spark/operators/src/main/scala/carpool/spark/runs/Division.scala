package carpool.spark.runs

import java.io.{IOException, InputStream}
import java.nio.file.{Files, Path}
import java.util.concurrent.locks.ReentrantLock

import scala.util.Using

import carpool.link.Digest
import carpool.shuffle.worker.storage.Folders
import carpool.spark.columnar.BlockCutter
import org.apache.spark.TaskContext
import org.apache.spark.scheduler.carpool.Tasks

/**
 * Divides the blocks of one share and one slice into a [[RunFile]] for each partition. The tasks that
 * want the runs make them together. Each takes the next range of blocks from one stream, as much as
 * it has memory to sort, so the share is read once and in order. Thread-safe.
 *
 * @param folder does not exist yet
 * @param names of the files, one for each of the cutter's outputs
 * @param openBlocks gives the stream and its length
 * @param onFinished is told each file's output, path, digest and rows, before any task reads it
 */
private final class Division(
    folder: Path,
    names: IndexedSeq[Digest],
    fields: Int,
    cutter: RunCutter,
    openBlocks: () => (InputStream, Long),
    onFinished: (Int, Path, Digest, Long) => Unit = (_, _, _, _) => (),
    maxRunBytes: Long = Division.MaxRunBytes
) {
  import Division._

  /** Guards the stream, which is slow to read. The object's own monitor guards the rest. */
  private val reading = new ReentrantLock
  private var stream = Option.empty[(InputStream, BlockCutter)]
  private var isOpened = false
  @volatile private var bytesLeft = 0L
  @volatile private var isAllTaken = false

  /** How much memory a byte of blocks has needed lately. */
  @volatile private var expansion = RangeCopies + FirstExpansion * cutter.partOfRows

  private val files = names.indices.map(it => new RunFileWriter(pathOf(it), names(it)))
  private var rangesTaken = 0
  private var rangesWritten = 0
  private var rowsDecoded = 0L
  private var isFinished = false
  @volatile private var discarded = false

  def isDiscarded: Boolean = discarded

  def pathOf(output: Int): Path = folder.resolve(s"$output")

  def nameOf(output: Int): Digest = names(output)

  /**
   * Returns once no blocks are left to take. A task that is stopped leaves the rest to others. Any
   * other failure discards the division, since rows may then be lost.
   */
  def help(task: TaskContext): Unit =
    while (!discarded && !isAllTaken) {
      Tasks.throwIfStopped(task)
      open()
      val wantedBytes = (bytesLeft * expansion).min(maxRunBytes.toDouble).toLong
      Using.resource(new RunMemory(task, wantedBytes)) { memory =>
        orDiscard(divideNextRange(memory.bytes.min(maxRunBytes)))
      }
    }

  /** Call it after [[help]]. Returns true once the files are whole, and false if it was discarded. */
  def await(): Boolean = synchronized {
    while (!discarded && !isFinished) wait()
    !discarded
  }

  /** Deletes the files. Tasks that have opened them read on. */
  def discard(): Unit = {
    synchronized {
      discarded = true
      notifyAll()
    }
    whileReading(closeStream())
    // What cannot be deleted now goes when the node's scratch folder is next swept.
    try Folders.delete(folder)
    catch { case _: IOException => }
  }

  private def divideNextRange(memoryBytes: Long): Unit =
    for ((number, blocks) <- takeRange((memoryBytes / expansion).min(MaxRangeBytes).toInt.max(1))) {
      var runs = 0
      val decoded = cutter.cut(blocks, memoryBytes) { (output, run) =>
        files(output).append(number -> runs, run)
        runs += 1
      }
      if (blocks.nonEmpty)
        expansion = Slack * (RangeCopies + decoded.bytes.toDouble / blocks.length)
      if (isLastToEnd(decoded.rows)) finish()
    }

  private def open(): Unit = whileReading {
    if (!isOpened && !discarded) orDiscard {
      Files.createDirectories(folder)
      val (in, length) = openBlocks()
      stream = Some(in -> new BlockCutter(in, fields))
      bytesLeft = length
      isOpened = true
    }
  }

  /** A share without rows has one range, which is empty. */
  private def takeRange(minBytes: Int): Option[(Int, Array[Byte])] = whileReading {
    stream.filterNot(_ => discarded).map { case (_, ranges) =>
      // A read that fails leaves the stream at an unknown place, so no other task may go on with it.
      orDiscard {
        val blocks = ranges.next(minBytes)
        if (blocks.isEmpty && bytesLeft > 0) throw new IOException("the share ends early")
        bytesLeft -= blocks.length
        if (bytesLeft <= 0) closeStream()
        synchronized {
          rangesTaken += 1
          isAllTaken = bytesLeft <= 0
          rangesTaken -> blocks
        }
      }
    }
  }

  private def isLastToEnd(rows: Long): Boolean = synchronized {
    rowsDecoded += rows
    rangesWritten += 1
    isAllTaken && rangesWritten == rangesTaken
  }

  private def finish(): Unit = {
    val (sent, written) = (synchronized(rowsDecoded), files.map(_.rows).sum)
    if (written != sent && !discarded)
      throw new IllegalStateException(s"the runs of a share have $written of its $sent rows")
    for ((file, output) <- files.zipWithIndex if !discarded)
      onFinished(output, file.path, file.finish(), file.rows)
    synchronized {
      isFinished = true
      notifyAll()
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

private object Division {

  /** A longer run would save the merge little, and keep other tasks from helping. */
  private val MaxRunBytes = 1L << 30
  private val MaxRangeBytes = (128 << 20).toDouble

  /** Rows in memory take about eight times their blocks. */
  private val FirstExpansion = 10.0

  /** The range itself, and its rows once they are encoded again. */
  private val RangeCopies = 2

  /** A range that turns out too large leaves a second, short run. */
  private val Slack = 1.1
}
