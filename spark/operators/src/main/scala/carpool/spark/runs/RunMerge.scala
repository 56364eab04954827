package carpool.spark.runs

import java.io.{ByteArrayInputStream, IOException, InputStream}
import java.nio.channels.ClosedByInterruptException
import java.nio.file.Path

import scala.collection.mutable
import scala.jdk.CollectionConverters._

import carpool.link.Digest
import carpool.shuffle.health.StageFailure
import carpool.shuffle.health.StageFailure.FailureKind
import carpool.spark.columnar.BlockDecoder
import carpool.spark.sort.{Batches, MergedPages, PageBuffer, PageSource, StableSorter}
import org.apache.spark.{InterruptibleIterator, TaskContext}
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/**
 * Reads some columns of one partition for one task. Its result is the stable sort of its inputs'
 * rows, end to end, whichever of them are sorted already. What it opens is closed when the task ends.
 *
 * @param bufferBytes how much it may read ahead
 */
private final class RunMerge(
    stored: StructType,
    wanted: Array[Int],
    sortedBy: Seq[Int],
    bufferBytes: Long,
    task: TaskContext
) {
  import RunMerge._

  private val opened = mutable.Buffer.empty[AutoCloseable]

  task.addTaskCompletionListener[Unit](_ => opened.foreach(_.close()))

  def of(inputs: Seq[Input]): Iterator[ColumnarBatch] = {
    val files = inputs.collect { case file: File => file -> open(file) }.toMap
    val runs = files.values.map(_.runs.size).sum
    val areAllRuns = inputs.forall(_.isInstanceOf[File])

    def streams(columns: Array[Int], decoder: () => BlockDecoder, runBytes: Long) =
      inputs.iterator.flatMap {
        case Pieces(open, slot) => Iterator(() => decoder().batches(closing(open()), slot))
        case file: File =>
          files(file).runs.map { run => () =>
            val (blocks, own) = (files(file).blocks(run, columns, runBytes), decoder())
            Iterator
              .unfold(())(_ => Option.when(blocks.hasNext)(checked(file)(blocks.next()) -> ()))
              .flatMap(block => own.batches(new ByteArrayInputStream(block)))
          }
      }
    def inTurn(columns: Array[Int]) = {
      val decoder = closing(new BlockDecoder(stored, columns))
      streams(columns, () => decoder, bufferBytes.min(MaxRunBufferBytes)).flatMap(_())
    }

    val batches =
      if (sortedBy.isEmpty || areAllRuns && runs <= 1) inTurn(wanted)
      else {
        val columns = wanted ++ sortedBy.filterNot(wanted.contains)
        val schema = StructType(columns.map(stored(_)))
        val order = RunCutter.order(schema, sortedBy.map(columns.indexOf(_)))
        val pages: PageSource =
          if (areAllRuns && runs <= (bufferBytes / BytesForEachRun).max(MinMergedRuns)) {
            val runBytes = (bufferBytes / runs).min(MaxRunBufferBytes)
            val all = streams(columns, () => closing(new BlockDecoder(stored, columns)), runBytes)
            new MergedPages(all.map(run => Batches.toPages(schema, run())).toSeq.asJava, order)
          } else {
            val buffer = new PageBuffer(schema)
            val sorter = new StableSorter(task, order, buffer)
            inTurn(columns).foreach { batch =>
              Tasks.throwIfStopped(task)
              buffer.add(batch)
              sorter.added()
            }
            sorter
          }
        closing(Batches.fromPages(StructType(schema.take(wanted.length)), pages))
      }
    new InterruptibleIterator(task, batches)
  }

  private def open(file: File): RunFile =
    closing(
      checked(file)(new RunFile(file.path, file.name, stored.size, Tasks.countInput(task, _)))
    )

  private def checked[T](file: File)(read: => T): T =
    try read
    catch {
      case e: IOException if !e.isInstanceOf[ClosedByInterruptException] =>
        RunPages.OfThisProcess.forget(file.path)
        file.onDamage()
        throw new StageFailure(FailureKind.INPUT, s"the runs in ${file.path} cannot be read: $e")
    }

  private def closing[T <: AutoCloseable](resource: T): T = {
    opened += resource
    resource
  }
}

private object RunMerge {

  /** Some of a partition's rows. */
  sealed trait Input

  /** @param onDamage makes sure that no other task tries to read it */
  final case class File(path: Path, name: Digest, onDamage: () => Unit) extends Input

  /** Blocks of a share, in which the rows are in no order. */
  final case class Pieces(open: () => InputStream, slot: Int) extends Input

  private val MaxRunBufferBytes = 4L << 20

  /**
   * A merge holds about a megabyte of each run, and may use four times the task's buffer. It leaves
   * more runs than that to a sort that can spill.
   */
  private val BytesForEachRun = 256L << 10
  private val MinMergedRuns = 64
}
