package carpool.spark.task

import java.io.InputStream

import carpool.metadata.spec.StoredFile
import carpool.spark.columnar.BlockDecoder
import org.apache.spark.{InterruptibleIterator, TaskContext}
import org.apache.spark.scheduler.carpool.Tasks
import org.apache.spark.sql.types.StructType
import org.apache.spark.sql.vectorized.ColumnarBatch

/** Bytes that are opened in the task that reads them. As rows, they are columnar blocks end to end. */
trait BlockSource extends RowSource {
  def open(): InputStream

  /** Which partition's rows to take, if the blocks are those of a share of several. */
  def slot: Int = BlockDecoder.NO_SLOT

  final override def batches(
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Iterator[ColumnarBatch] =
    BlockSource.decode(open(), slot, stored, columns, task)
}

object BlockSource {
  private[task] def decode(
      in: InputStream,
      slot: Int,
      stored: StructType,
      columns: Array[Int],
      task: TaskContext
  ): Iterator[ColumnarBatch] = {
    val decoder = new BlockDecoder(stored, columns)
    task.addTaskCompletionListener[Unit] { _ =>
      decoder.close()
      in.close()
    }
    new InterruptibleIterator(task, decoder.batches(in, slot))
  }
}

final case class ChunkSource(file: StoredFile) extends BlockSource {
  override def open(): InputStream = {
    Option(TaskContext.get()).foreach(Tasks.countInput(_, file.bytes))
    LocalNode.current.chunk(file)
  }
}
